package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// announceTick is how often the announcement is brought up to date, while any copy here is unnamed.
	announceTick = time.Second
	// recordingTime is how long an unnamed copy has to be named or let go, before the holders are
	// told of it.
	recordingTime = 2 * time.Second
	// unnamedTime is allowed for a list of unnamed copies: a dial and a round trip.
	unnamedTime = time.Second
)

// noteStrayLocked notes whether a copyset that doesn't name this box has files here.
func (rp *Repairer) noteStrayLocked(h *holding, hasFiles bool) {
	if !hasFiles || rp.isNamedIn(h.set) {
		h.strayedSince = time.Time{}
	} else if h.strayedSince.IsZero() {
		h.strayedSince = time.Now()
		wake(rp.announceWake)
	}
}

// forgetStray has a holding reviewed whose unnamed copies have all gone.
func (rp *Repairer) forgetStray(h *holding) {
	rp.mu.Lock()
	id := h.set.ID
	hadFiles := !h.strayedSince.IsZero()
	rp.mu.Unlock()
	if hadFiles {
		rp.reviewSoon(id)
	}
}

// announceUnnamed tells the holders of the copies here that the ledger doesn't name. While there
// are none it sleeps.
//
// It does so however well the holders seem, since their copies can all be lost in a moment, and
// they must then point to this one at once.
func (rp *Repairer) announceUnnamed(ctx context.Context) {
	for ctx.Err() == nil {
		copysets, anyUnnamed := rp.toAnnounce()
		rp.cfg.Ledger.AnnounceCopies(copysets)
		if anyUnnamed {
			sleep.For(ctx, announceTick)
		} else {
			sleep.OrWake(ctx, idleWait, rp.announceWake)
		}
	}
}

// toAnnounce lists the copysets whose unnamed copies have had their time. With no leader there is nothing to wait for.
func (rp *Repairer) toAnnounce() (copysets []object.CopysetID, anyUnnamed bool) {
	hasLeader := rp.cfg.Ledger.HasLeader()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for id, h := range rp.holdings {
		if h.strayedSince.IsZero() {
			continue
		}
		anyUnnamed = true
		if !hasLeader || time.Since(h.strayedSince) >= recordingTime {
			copysets = append(copysets, id)
		}
	}
	return copysets, anyUnnamed
}

// askForUnnamed has the ledger list, for a while, the unnamed copies of a copyset that some boxes
// know of. Only holders are told of them unasked.
func (rp *Repairer) askForUnnamed(ctx context.Context, id object.CopysetID, boxes []roster.Box) {
	var asks sync.WaitGroup
	defer asks.Wait()
	for _, box := range slices.Compact(slices.Sorted(slices.Values(boxes))) {
		if box == rp.self.Box || rp.isOutOfReach(box) {
			continue
		}
		asks.Go(func() {
			unnamed, _ := call[[]roster.Box](ctx, rp, box, peer.KindAskUnnamed, id, unnamedTime) // silence adds none
			rp.cfg.Ledger.HearOfCopies(id, slices.DeleteFunc(unnamed[:min(len(unnamed), maxHolders)], rp.isGone))
		})
	}
}

// listUnnamed answers askForUnnamed.
func (rp *Repairer) listUnnamed(_ context.Context, _ roster.Box, id object.CopysetID) ([]roster.Box, error) {
	return rp.cfg.Ledger.FloorHolders(object.Record{Copyset: id}), nil
}
