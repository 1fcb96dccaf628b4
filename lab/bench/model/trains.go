package model

import (
	"slices"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// handoverDelay is how long word of a range takes from a box to its site's gateway, or from there to a lead.
const handoverDelay = 30 * time.Millisecond

func (s *site) name() roster.Site { return s.members[0].Site }

// handOver does what package handover does with a range that a client has read.
func (n *network) handOver(at *site, r placement.Range) {
	n.after(handoverDelay, func() {
		r, predictions := at.trains.Read(r, n.now)
		for _, prediction := range predictions {
			n.after(handoverDelay, func() { n.expectArrival(at, prediction) })
		}
		audience := at.trains.Audience(func() []roster.Site { return at.nearest })
		for _, to := range n.sites {
			if slices.Contains(audience, to.name()) {
				n.after(handoverDelay+at.rtt[to.index]/2, func() { n.hearRange(to, at, r) })
			}
		}
	})
}

func (n *network) hearRange(at, from *site, r placement.Range) {
	if chance := at.trains.Heard(from.name(), r, n.now); chance > 0 {
		n.after(handoverDelay, func() { n.expectArrival(at, placement.Prediction{Range: r, Chance: chance}) })
	}
}

func (n *network) expectArrival(at *site, prediction placement.Prediction) {
	rec := n.records[prediction.Version]
	next := rec.NextStart(prediction.Span)
	for piece, end := next.Pieces(); piece < end && next.Length > 0; piece++ {
		lead := n.lead(at, rec, piece)
		if f := lead.facts(rec, piece); f.Lead {
			lead.table.Guessed(f, placement.Arriving, next.In(piece), prediction.Chance, n.now)
			lead.fill()
		}
	}
}
