package expect

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A box that answers but can't write tells its site-mates, and they stand in for it as for a silent one.
// It goes on trying for its own part, which is how it finds that its disk is sound again.

const (
	// unkeptBatches in a row, with the rests between them, take about 3 s.
	unkeptBatches = 7
	// A box's word that it can't write is repeated every unableEvery, and stands for unableFor.
	unableEvery = 5 * time.Second
	unableFor   = 3 * unableEvery
)

// unableMates has when each site-mate last said that it can't write.
type unableMates struct{ said sync.Map }

func (u *unableMates) has(box roster.Box) bool {
	at, hasSaid := u.said.Load(box)
	return hasSaid && time.Since(at.(time.Time)) < unableFor
}

func (h *Holder) noteUnable(from roster.Member, _ peer.Message) {
	if from.Site == h.self.Site {
		h.unableMates.said.Store(from.Box, time.Now())
	}
}

func (h *Holder) isUnable() bool { return h.keepsNothing.Load() || h.CannotWrite() }

// tellIfUnable runs until ctx ends. It tells even if it knows of no expectation, since a box that can't write hears of none.
func (h *Holder) tellIfUnable(ctx context.Context) {
	for sleep.Tick(ctx, unableEvery) {
		if !h.isUnable() {
			continue
		}
		for _, mate := range h.Ledger.Roster().In(h.self.Site) {
			if mate.Box != h.self.Box {
				h.Net.Send(mate.Box, peer.Message{Kind: peer.KindCannotWrite, Class: peer.Urgent})
			}
		}
	}
}
