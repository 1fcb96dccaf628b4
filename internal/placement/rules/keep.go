package rules

import (
	"container/heap"
	"fmt"
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// leastSpareReads must be expected of a second copy in a site. One that is never read costs a write, even on an empty disk.
	leastSpareReads = 1
	// seekPrior is reads that are assumed to have passed through a piece, so that one seek to it doesn't make it a start.
	seekPrior = 4
	// recheckedPerBid is how many copies are appraised afresh each time that one must go.
	recheckedPerBid = 16
	// rentKeeps lets the rent remember the last few dozen bids.
	rentKeeps = 0.97
	// siteBytesPerSecond is gigabit Ethernet. It only weighs second copies against first ones, so it need not be measured.
	siteBytesPerSecond = 125e6
)

// trip is what a read of a piece would take if this box had no copy.
func (t *Table) trip(e *entry) Trip {
	if !e.lead {
		return Trip{Delay: t.Links.Site + wire(e.bytes, siteBytesPerSecond)}
	}
	return t.tripOut(e)
}

// tripOut is what it would take if the site had none.
func (t *Table) tripOut(e *entry) Trip {
	rtt := time.Duration(e.floorMs) * time.Millisecond
	// Counting on a neighbour's copy is what makes sites keep different parts of the long tail.
	if near, ok := t.nearby(e.piece()); ok {
		rtt = min(rtt, near)
	}
	speed := t.Links.UplinkBytesPerSecond
	return Trip{Delay: t.Links.Site + rtt + wire(e.bytes, speed), Uplink: true, UplinkBytesPerSecond: speed}
}

func wire(bytes int32, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) / max(1, bytesPerSecond) * float64(time.Second))
}

// An appraisal is what to expect of a piece.
type appraisal struct {
	trip Trip
	// reads are expected in all, and chance is that of at least one that waits on it.
	reads, chance float64
	// soon is the chance of one within the time that a guess is given to pay.
	soon float64
}

func (t *Table) appraise(e *entry) (Worth, appraisal) {
	a := appraisal{trip: t.trip(e)}
	start := 1.0
	if e.index > 0 && !e.tiled {
		start = float64(e.starts / (max(e.starts, e.reads) + seekPrior))
	}
	ahead := t.outlook(e)
	hinted, hintRate := t.hints.outlook(t, e)
	a.reads = ahead.reads
	a.chance = 1 - (1-hinted)*math.Exp(-ahead.reads*start)
	a.soon = 1 - (1-hinted)*math.Exp(-ahead.soon*start)
	saved := Cost(ahead.rate) * a.trip.saved(int64(e.bytes), start)
	if hintRate > 0 {
		a.trip = t.tripOut(e) // a box that isn't its lead can't tell that the site has it
		saved += Cost(hintRate) * a.trip.saved(int64(e.bytes), 1)
	}
	if t.isExpected(e) {
		return expectedWorth, a
	}
	return Worth(float64(saved) / float64(max(e.bytes, object.BlockBytes))), a
}

// Wants is the clone rule, for bytes that have just passed through: they are kept if there is room, or if they are worth more
// than the copies that must make way. It returns their Worth, to be bid with Outbid.
func (t *Table) Wants(p object.Piece, chunks object.ChunkSet, uplink bool) (Worth, bool) {
	e := t.find(p)
	if e == nil {
		return 0, false
	}
	// Whichever box brought a piece into the site has the site's copy, even if it only stood in for the lead.
	e.lead = uplink
	if uplink && (e.awaited || !t.isExpected(e)) { // an operator's fill earns no guesses
		t.need((chunks &^ e.unread).Bytes(int64(e.bytes)))
		if e.awaited {
			t.account.waited(t.trip(e).Delay)
		}
	}
	return t.wants(e)
}

// StillWants is Wants for bytes that the box has had in memory since they passed through, so that none have moved.
// If the box stands in for their lead, a fetch would have made them the site's copy, and so does this.
func (t *Table) StillWants(p object.Piece, standsIn bool) (Worth, bool) {
	e := t.find(p)
	if e == nil {
		return 0, false
	}
	e.lead = e.lead || standsIn && !e.floorInSite
	return t.wants(e)
}

func (t *Table) wants(e *entry) (Worth, bool) {
	e.awaited = false
	worth, a := t.appraise(e)
	return worth, e.lead || t.isExpected(e) || e.unread != 0 || a.reads >= leastSpareReads && worth >= rentMargin*t.rent
}

// Outbid is the dissolve rule for a full disk: it names the poorest copy, if that is worth less than the bid.
func (t *Table) Outbid(bid Worth) (p object.Piece, ok bool) {
	// A copy's worth falls without the heap being told, so a few are reckoned again for each one that goes.
	for i := 0; i < recheckedPerBid && len(t.copies) > 0; i++ {
		t.reappraise(&t.entries[t.copies[t.random.IntN(len(t.copies))]])
	}
	// Reads raise a copy's worth without the heap being told, so whichever is on top is reckoned again until it stays there.
	for len(t.copies) > 0 {
		e := &t.entries[t.copies[0]]
		t.reappraise(e)
		if e.slot == 0 && t.isExpected(e) {
			return p, false // so are all the others, and that says nothing of the rent
		} else if e.slot == 0 {
			// The poorest at any moment may be a dead segment, so the rent is the most that has lately been too little.
			t.rent = max(min(e.worth, bid), t.rent*rentKeeps)
			return e.piece(), e.worth < bid
		}
	}
	return p, false
}

// Poorest names the copy that makes way next for a floor copy or the ledger, if any is left. Those don't bid, and nothing
// is reckoned for them: worths come partly from gossip, and may change which copy goes, but never whether one does.
func (t *Table) Poorest() (object.Piece, bool) {
	if len(t.copies) == 0 {
		return object.Piece{}, false
	}
	return t.entries[t.copies[0]].piece(), true
}

func (t *Table) reappraise(e *entry) {
	e.worth, _ = t.appraise(e)
	heap.Fix(byWorth{t}, int(e.slot))
}

// A Copy is what other sites may be told of a piece.
type Copy struct {
	Piece   object.Piece
	LeadKey object.LeadKey
	Held    object.ChunkSet
	// ForSite is whether it is the site's copy. A second one is no news to them.
	ForSite bool
	// Prefetched is whether it has yet to be read.
	Prefetched bool
}

func (e *entry) copy() Copy {
	return Copy{
		Piece:      e.piece(),
		LeadKey:    e.leadKey,
		Held:       e.held,
		ForSite:    e.lead,
		Prefetched: e.unread != 0,
	}
}

// AnyCopy draws one of the copies at random.
func (t *Table) AnyCopy() (Copy, bool) {
	if len(t.copies) == 0 {
		return Copy{}, false
	}
	return t.entries[t.copies[t.random.IntN(len(t.copies))]].copy(), true
}

// Hold notes which of a piece's chunks are now on the disk.
func (t *Table) Hold(p object.Piece, held object.ChunkSet) Copy {
	place, ok := t.places[p.Key()]
	if !ok {
		return Copy{}
	}
	e := &t.entries[place]
	had := e.held
	e.held = held
	switch {
	case had == 0 && held != 0:
		e.worth, _ = t.appraise(e)
		heap.Push(byWorth{t}, place)
	case had != 0 && held == 0:
		e.unread = 0
		heap.Remove(byWorth{t}, int(e.slot))
	}
	return e.copy()
}

// Explain says why a piece is worth what it is.
func (t *Table) Explain(p object.Piece, now time.Duration) string {
	e := t.find(p)
	if e == nil {
		return ""
	}
	_, a := t.appraise(e)
	past := fmt.Sprintf("%.0f recent reads here, the last %s ago", e.reads, (now - e.active).Round(time.Second))
	if e.unread != 0 {
		past = fmt.Sprintf("prefetched, with a %.0f%% chance of a read", 100*a.chance)
	}
	return fmt.Sprintf("%s; %.1f more are expected, and each would wait %d ms without it", past, a.reads, a.trip.Delay.Milliseconds())
}

type byWorth struct{ t *Table }

func (h byWorth) at(i int) *entry    { return &h.t.entries[h.t.copies[i]] }
func (h byWorth) Len() int           { return len(h.t.copies) }
func (h byWorth) Less(i, j int) bool { return h.at(i).worth < h.at(j).worth }

func (h byWorth) Swap(i, j int) {
	h.t.copies[i], h.t.copies[j] = h.t.copies[j], h.t.copies[i]
	h.at(i).slot = int32(i)
	h.at(j).slot = int32(j)
}

func (h byWorth) Push(place any) {
	h.t.copies = append(h.t.copies, place.(int32))
	h.at(h.Len() - 1).slot = int32(h.Len() - 1)
}

func (h byWorth) Pop() any {
	h.t.copies = h.t.copies[:h.Len()-1]
	return nil
}
