package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
)

// A name that is read says something of others: those in its folder, and those that are a usual step away.

const (
	// maxBurst bounds the reads that are looked at in each placement.BurstTime, so a busy box learns from a sample.
	maxBurst = 32
	// maxListedPerBurst bounds the names that they may have listed.
	maxListedPerBurst = 256
	// A box that has guessed nothing for guessMemory is only learning, which can wait. It gathers reads for learningTime, and so seldom wakes.
	guessMemory  = 10 * time.Second
	learningTime = 8 * placement.BurstTime
)

// A burst is the names that have just been read. It is guarded by the engine's lock.
type burst struct {
	reads []nameRead
	// over rings when length has passed since the first.
	over   *time.Timer
	length time.Duration
}

type nameRead struct {
	name     object.Name
	byClient bool
}

func newBurst() burst { return burst{over: time.NewTimer(math.MaxInt64), length: placement.BurstTime} }

func (b *burst) add(name object.Name, r placement.Reading) {
	if len(b.reads) == maxBurst || r.Piece.Index != 0 || r.Start == 0 || r.ByNeighbour {
		return
	}
	b.reads = append(b.reads, nameRead{name: name, byClient: r.ByClient})
	if len(b.reads) == 1 {
		b.over.Reset(b.length)
	}
}

// followNames acts on each burst until ctx ends.
func (e *Engine) followNames(ctx context.Context) {
	steps := placement.NewSteps()
	var listing *placement.Listing
	mates := -1
	guessedAt := e.now()
	for {
		select {
		case <-e.burst.over.C:
		case <-ctx.Done():
			return
		}
		e.mu.Lock()
		reads := e.burst.reads
		e.burst.reads = nil
		isWorthListing := e.table.IsWorthListing()
		e.burst.length = placement.BurstTime
		if e.now()-guessedAt >= guessMemory {
			e.burst.length = learningTime
		}
		e.mu.Unlock()
		if e.Overloaded() {
			continue
		}
		if e.guess(steps, reads) {
			guessedAt = e.now()
		}
		if now := len(e.Catalog.Roster().In(e.self.Site)); now != mates { // so it leads other names
			listing = placement.NewListing(e.Catalog.Names)
			mates = now
		}
		if isWorthListing {
			e.list(listing, reads)
		}
	}
}

func (e *Engine) list(listing *placement.Listing, reads []nameRead) {
	var names []object.Name
	for i := 0; i < len(reads) && len(names) < maxListedPerBurst; i++ {
		names = append(names, listing.Read(reads[i].name)...)
	}
	for _, name := range names {
		if e.Scent.IsLead(name, 0) { // most are site-mates', whose records need not be read
			e.addCandidate(e.likeliest(name))
		}
	}
}

// likeliest is the record of the bytes that most readers of a name will get. It has no size if there are none.
func (e *Engine) likeliest(name object.Name) object.Record {
	rec, _ := e.Catalog.Before(name, math.MaxUint64) // not Newest, whose cache is for the names that are being read
	if rec.IsLarge() {
		return object.Record{} // nobody guesses at a download of that size
	}
	if variant := cmp.Or(rec.Variant(object.Brotli), rec.Variant(object.Plain)); variant != rec.Version {
		rec, _ = e.Catalog.Lookup(variant)
	}
	return rec
}

// A guess is a placement.Guess as it goes to the site-mate that leads it. A message is a row of these, big-endian.
type guess struct {
	Version  object.Version
	Strength float32
}

// guess tells the leads of the names that this box's clients are likely to read next, and reports whether there were any.
func (e *Engine) guess(steps *placement.Steps, reads []nameRead) bool {
	var names []object.Name
	for _, read := range reads {
		if read.byClient {
			names = append(names, read.name)
		}
	}
	byLead := map[roster.Box][]guess{}
	for _, g := range steps.Read(names, e.now()) {
		if rec := e.likeliest(g.Name); rec.Size > 0 && !e.Cache.Has(rec, 0) && !e.Orders.Covers(&rec) {
			lead := e.Scent.Leads(rec.Name, 0)[0].Box
			byLead[lead] = append(byLead[lead], guess{Version: rec.Version, Strength: g.Strength})
		}
	}
	for lead, guesses := range byLead {
		if lead == e.self.Box {
			e.takeGuesses(guesses)
			continue
		}
		if !e.Net.Budget().Take(budget.Guess, budget.Cost{Messages: 1}) {
			break
		}
		body, _ := binary.Append(nil, binary.BigEndian, guesses) // they have a fixed size
		e.Net.Send(lead, peer.Message{Kind: peer.KindGuesses, Body: body})
	}
	return len(byLead) > 0
}

func (e *Engine) serveGuesses(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	if from.Site != e.self.Site {
		return nil, object.Refuse(object.Forbidden, "take guesses from %s: it is not in this site", from.Box)
	}
	guesses := make([]guess, min(len(m.Body)/binary.Size(guess{}), placement.MaxGuesses))
	_, err := binary.Decode(m.Body, binary.BigEndian, guesses)
	e.takeGuesses(guesses)
	return nil, err
}

func (e *Engine) takeGuesses(guesses []guess) {
	for _, g := range guesses {
		if rec, _ := e.Catalog.Lookup(g.Version); rec.FileBytes() > 0 {
			e.guessed(rec, object.Span{Length: rec.Size}.Start(), placement.NextName, float64(g.Strength))
		}
	}
}
