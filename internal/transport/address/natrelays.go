package address

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A NAT relay is visited in every other round. That keeps the NAT's mapping, and shows a change of public address.
	visitEvery   = 3 * roundTime / 2
	visitTimeout = 2 * time.Second
	// A listed NAT relay is replaced once it has been lost for lostAfter. Spares stand in until then.
	lostAfter = time.Minute
	// A box reviews its choice of NAT relays after leastReviewPause, and up to reviewPausePerBox more for each hidden box.
	// So however many lose a NAT relay at once, new ones cost the ledger about one entry a second.
	leastReviewPause  = 4 * time.Second
	reviewPausePerBox = 2 * time.Second
)

// natRelays is what a box knows of its own.
type natRelays struct {
	// chosen are for the roster, and connected are those that now serve, spares included. connected is replaced, never modified.
	chosen    [2]roster.Box
	chosenMs  [2]int
	connected []roster.Box
	visits    map[roster.Box]visit
	// seenAt is the latest news of this box's public address.
	seenAt   string
	reviewAt time.Time
	// cutOffAt is when this box last had no news from the ledger. A NAT relay's silence until then is not held against it.
	cutOffAt time.Time
}

// A visit is the last one to a box.
type visit struct {
	at time.Time
	// lostAt is when the box last began to fail or refuse. It is zero if it has since answered.
	lostAt time.Time
	seenAt string
}

// tendNATRelays keeps a hidden box connected to its first two NAT relays that answer.
func (t *Tracker) tendNATRelays(ctx context.Context) {
	h := &t.natRelays
	if !t.isHidden() {
		t.Net.Hide(false, nil)
		h.chosen = [2]roster.Box{}
		h.chosenMs = [2]int{}
		h.reviewAt = time.Time{}
		if t.Place.Local != "" { // a port forward may stop working with no change on this host
			t.visitInTurn(ctx, peer.Passing, 1)
		}
		return
	}
	if current, _ := t.Register.Listable(); !current {
		h.cutOffAt = time.Now()
	} else if t.verdict.reached && !time.Now().Before(h.reviewAt) {
		t.review(ctx)
	}
	tried, connected := t.visitInTurn(ctx, peer.Staying, len(h.chosen))
	h.connected = connected
	t.Net.Hide(true, tried) // the mesh dials the lost ones again, at its own pace
}

// visitInTurn goes down the list of this box's NAT relays until so many have answered.
func (t *Tracker) visitInTurn(ctx context.Context, purpose peer.Visit, wanted int) (tried, answered []roster.Box) {
	h := &t.natRelays
	for _, natRelay := range t.Register.Roster().NATRelays(t.self.Box, h.chosen) {
		if len(answered) == wanted {
			break
		}
		if purpose == peer.Passing && natRelay.Site == t.self.Site {
			continue
		}
		tried = append(tried, natRelay.Box)
		link := t.Net.Link(natRelay.Box)
		last := h.visits[natRelay.Box]
		switch {
		case link.Suspect:
			t.noteVisit(natRelay.Box, "", false)
		case !link.Warm || !last.lostAt.IsZero() || time.Since(last.at) >= visitEvery:
			t.visit(ctx, natRelay.Box, purpose)
		}
		if h.visits[natRelay.Box].lostAt.IsZero() {
			answered = append(answered, natRelay.Box)
		}
	}
	maps.DeleteFunc(h.visits, func(box roster.Box, _ visit) bool { return !slices.Contains(tried, box) })
	return tried, answered
}

func (t *Tracker) visit(ctx context.Context, box roster.Box, purpose peer.Visit) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	seenAt, err := wire.Ask[string](ctx, t.Net, box, peer.KindVisit, peer.Urgent, purpose)
	t.noteVisit(box, seenAt, err == nil)
	return err == nil
}

func (t *Tracker) noteVisit(box roster.Box, seenAt string, answered bool) {
	h := &t.natRelays
	v := h.visits[box]
	v.at = time.Now()
	if answered {
		v.lostAt = time.Time{}
	} else if v.lostAt.IsZero() {
		v.lostAt = v.at
	}
	// NAT relays may differ for good, as where a site has two uplinks. Only a change in what one says is news.
	if ip, err := netip.ParseAddr(seenAt); err == nil && ip.Zone() == "" && seenAt != v.seenAt {
		confirmsVerdict := h.seenAt == "" && (!t.verdict.reached || time.Since(t.verdict.since) < roundTime/2)
		if h.seenAt != seenAt && !confirmsVerdict {
			t.Log.Info("other sites see this box at a new address", "from", h.seenAt, "to", seenAt, "says", box)
			t.moved()
		}
		v.seenAt = seenAt
		h.seenAt = seenAt
	}
	h.visits[box] = v
}

// review chooses NAT relays again, if those that are listed are lost, or far.
func (t *Tracker) review(ctx context.Context) {
	h := &t.natRelays
	members := t.Register.Roster()
	hidden, _ := members.CountHidden()
	h.reviewAt = time.Now().Add(leastReviewPause + rand.N(time.Duration(hidden+1)*reviewPausePerBox))
	var present []roster.Box
	for _, box := range h.chosen {
		lostAt := h.visits[box].lostAt
		isLost := !lostAt.IsZero() && min(time.Since(lostAt), time.Since(h.cutOffAt)) >= lostAfter
		if box != "" && !isLost {
			present = append(present, box)
		}
	}
	fit := func(box roster.Box) bool { return !t.Net.Link(box).Suspect }
	accepts := func(box roster.Box) bool { return slices.Contains(present, box) || t.visit(ctx, box, peer.Choosing) }
	chosen := choose(candidates(t.self.Box, members, present, t.Net.RTT, fit), accepts)
	if chosen == h.chosen {
		return
	}
	h.chosen = chosen
	for i, box := range chosen {
		natRelay, _ := members.Lookup(box)
		rtt, _ := t.Net.RTT(natRelay.Site)
		h.chosenMs[i] = int(rtt.Milliseconds())
	}
}
