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

// A box reports silence to one steward. That merges all that it is told in a tick, and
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
		for _, steward := range stewards {
			if len(merged) == 0 || steward == rp.self.Box {
				continue
			}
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

// noteReported remembers that some boxes are said to be silent, and looks into those that it judges.
func (rp *Repairer) noteReported(boxes []roster.Box) {
	rankFor := rp.ranks()
	for _, box := range boxes {
		rp.mu.Lock()
		co := rp.coHolderLocked(box)
		if time.Since(co.reported) > 2*lookIntoFor { // a box may give every other report to a steward that drops it
			co.firstReported = time.Now()
		}
		co.reported = time.Now()
		isJudge := rankFor(box).judges(co)
		rp.mu.Unlock()
		if isJudge {
			rp.lookInto(box)
		}
	}
}
