package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A box reports silence only to its own steward. That merges all that it is told in a tick, and
// passes it to the others. So a steward hears from its share of the boxes, however many are silent.

// passOnSilence runs on each trusted box. It also wakes the planner when another steward has had
// something recorded, or when the stewards have changed.
func (rp *Repairer) passOnSilence(ctx context.Context) {
	var lastStewards, lastSilent []roster.Box
	var passing sync.WaitGroup
	defer passing.Wait()
	for rp.self.Trusted && sleep.Tick(ctx, watchTick) {
		rp.mu.Lock()
		merged := slices.Collect(maps.Keys(rp.toPassOn))
		clear(rp.toPassOn)
		rp.mu.Unlock()
		if !rp.isSteward() {
			lastStewards = nil
			rp.onDutySince.Store(nil)
			continue
		}
		rp.onDutySince.CompareAndSwap(nil, new(time.Now()))
		stewards := rp.cfg.Ledger.Stewards()
		silent := rp.cfg.Ledger.SilentBoxes()
		if !slices.Equal(stewards, lastStewards) || !slices.Equal(silent, lastSilent) {
			wake(rp.planWake)
		}
		lastStewards = stewards
		lastSilent = silent
		concerned := map[roster.Box]bool{}
		for _, box := range merged {
			concerned[stewardOf(box, stewards)] = true
		}
		delete(concerned, rp.self.Box)
		for steward := range concerned {
			// It gets the whole list, since a ward's grace depends on which co-holders are silent.
			// If this fails, the boxes repeat their reports.
			passing.Go(func() { _, _ = call[nothing](ctx, rp, steward, peer.KindSilence, merged, probeTimeout) })
		}
	}
}

// takeMergedSilence answers KindSilence.
func (rp *Repairer) takeMergedSilence(_ context.Context, from roster.Box, silent []roster.Box) (nothing, error) {
	sender, _ := rp.cfg.Ledger.Roster().Lookup(from)
	if !sender.Trusted || !rp.isSteward() {
		return nothing{}, errNotOnDuty
	}
	rp.noteReported(silent)
	return nothing{}, nil
}

// takeSilence believes a box only about those with which it shares a copyset.
func (rp *Repairer) takeSilence(from roster.Box, silent map[roster.Box]object.CopysetID) {
	var believed []roster.Box
	for box, id := range silent {
		names := rp.copyset(id).Names()
		if slices.Contains(names, from) && slices.Contains(names, box) {
			believed = append(believed, box)
		}
	}
	rp.noteReported(believed)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, box := range believed {
		rp.toPassOn[box] = true
	}
}

// noteReported remembers that some boxes are said to be silent, and looks into those that are wards.
func (rp *Repairer) noteReported(boxes []roster.Box) {
	isWard := rp.wardTest()
	for _, box := range boxes {
		rp.mu.Lock()
		rp.coHolderLocked(box).reported = time.Now()
		rp.mu.Unlock()
		if isWard(box) {
			rp.lookInto(box)
		}
	}
}
