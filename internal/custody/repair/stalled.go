package repair

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A holder may pass every probe, and still never come to have its copies. If it is honest it gives the copyset up itself.
// Otherwise whoever finds that out tells the leader, which sees for itself.

const (
	// A holder gives up once it has lacked copies for stalledFor, if in that time all its transfers brought less than slowestBytesPerS.
	stalledFor       = time.Minute
	slowestBytesPerS = 16_000
	// leastProgressBytes is what even the smallest copy counts for.
	leastProgressBytes = 4000
	// maxStalledFormers ends that. When so many have had a copyset, the thin link is probably the source's.
	maxStalledFormers = 6
)

// A progress is how many bytes this box's transfers had brought, at one time.
type progress struct {
	at    time.Time
	bytes int64
}

// hasStalledLocked reports whether another box would probably be quicker. It wouldn't, if what is lacking can't be found at all.
func (rp *Repairer) hasStalledLocked(h *holding, recordedSilent []roster.Box) bool {
	now := progress{at: time.Now(), bytes: rp.arrived.bytes.Load()}
	isOnlyCutOffFromHere := func(box roster.Box) bool { return rp.coHolders[box].silent() && !slices.Contains(recordedSilent, box) }
	isWaiting := h.isBusy || slices.ContainsFunc(h.set.Names(), isOnlyCutOffFromHere)
	hasMoved := now.bytes-h.progress.bytes >= slowestBytesPerS*int64(stalledFor/time.Second)
	if h.lacks == 0 || !isWaiting || hasMoved || h.progress.at.Before(h.changed) {
		h.progress = now
	}
	return now.at.Sub(h.progress.at) >= stalledFor && len(h.set.Former) < maxStalledFormers
}

// A complaint names a holder that says that it lacks nothing, or is holding up a drain, and a version that it did not vouch for.
type complaint struct {
	_       struct{} `cbor:",toarray"`
	Box     roster.Box
	Version object.Version
}

// doubt makes a complaint of each such holder of a version, given those that have it.
func (rp *Repairer) doubt(rec object.Record, have []roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.holdings[rec.Copyset]
	if h == nil {
		return
	}
	isOverdue := time.Since(h.changed) >= stalledFor && rp.isDrainingFrom(h.set, rp.self.Box)
	for _, box := range h.set.Holders {
		co := rp.coHolders[box]
		if box != rp.self.Box && co != nil && !co.silent() && (co.said.Lacks[rec.Copyset] == 0 || isOverdue) && !slices.Contains(have, box) {
			h.complaint = complaint{Box: box, Version: rec.Version}
		}
	}
}

// isDrainingFrom reports whether a box is waiting to leave a copyset, and other holders may yet be tried for its sake.
func (rp *Repairer) isDrainingFrom(set object.Copyset, box roster.Box) bool {
	m, _ := rp.cfg.Ledger.Roster().Lookup(box)
	return m.Draining && slices.Contains(set.Former, box) && len(set.Former) < maxStalledFormers
}

// A heldUpDrain is when the leader was first told that a drain waits for the holders which a copyset was given at some position.
type heldUpDrain struct {
	changedAt object.Version
	since     time.Time
}

// hasHadTimeToFetch reports whether, since the leader first heard that a drain waits for a copyset, the slowest holder could have fetched it.
func (rp *Repairer) hasHadTimeToFetch(set object.Copyset) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.heldUpDrains[set.ID].changedAt != set.ChangedAt {
		rp.heldUpDrains[set.ID] = heldUpDrain{changedAt: set.ChangedAt, since: time.Now()}
	}
	return time.Since(rp.heldUpDrains[set.ID].since) >= stalledFor+time.Duration(set.Bytes/slowestBytesPerS)*time.Second
}

// checkComplaint has the leader replace a holder that does not vouch for a copy. To be still fetching is an excuse, but not for ever in a drain.
func (rp *Repairer) checkComplaint(ctx context.Context, from roster.Box, c complaint) {
	rec, _, _ := rp.lookup(c.Version)
	set := rp.copyset(rec.Copyset)
	if !slices.Contains(set.Names(), from) || !slices.Contains(set.Holders, c.Box) || !rp.allowRequest(from) {
		return
	}
	accused := object.Copyset{Holders: []roster.Box{c.Box}}
	isOverdue := rp.isDrainingFrom(set, from) && rp.hasHadTimeToFetch(set) && rp.isHeldByAny(ctx, set.Names(), rec)
	for range 2 { // an honest holder may have finished fetching between the two questions
		if len(rp.count(ctx, accused, []object.Record{rec})[rec.Version]) > 0 {
			return
		}
		said, err := rp.askHealth(ctx, c.Box)
		isFetching := said.MayLackMore || said.Lacks[set.ID] > 0 || said.Place.Position < max(set.ChangedAt, rec.Version)
		if !isOverdue && (err != nil || said.IsUnfit || isFetching) || rp.hasLeftTheCatalogue(rec.Version) {
			return
		}
	}
	rp.cfg.Log.Warn("a holder should have a copy by now, and does not vouch for it", "holder", c.Box, "version", rec.Version)
	rp.takeResignations(c.Box, map[object.CopysetID]object.Version{set.ID: set.ChangedAt}, holdersOf)
}

func (rp *Repairer) isHeldByAny(ctx context.Context, boxes []roster.Box, rec object.Record) bool {
	return len(rp.survey(ctx, []object.Record{rec}, func(object.Record) []roster.Box { return boxes }, 0)[rec.Version].have) > 0
}

func holdersOf(set object.Copyset) []roster.Box { return set.Holders }

// spotCheck asks the holders in reach for one version of a copyset that has changed hands. It fails until all of them have it.
func (rp *Repairer) spotCheck(ctx context.Context, set object.Copyset) error {
	if len(set.Former) == 0 {
		return nil
	}
	files := rp.contents(set.ID)
	for _, rec := range rp.recordsOf(files[:min(len(files), 1)]) {
		inReach := slices.DeleteFunc(slices.Clone(set.Holders), rp.isOutOfReach)
		have := rp.survey(ctx, []object.Record{rec}, func(object.Record) []roster.Box { return inReach }, suspectTimeout)[rec.Version].have
		if len(have) < len(inReach) {
			rp.doubt(rec, have)
			return errNotVouched
		}
	}
	return nil
}
