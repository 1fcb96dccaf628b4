package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A holding is this box's part in one copyset. Nothing is kept for each version: the catalogue lists those, and the floor has the files.
// Repairer.mu guards it.
type holding struct {
	set object.Copyset
	// changed is when this box learnt of the copyset's present holders, and letGoAfter when it may first give way to them.
	changed, letGoAfter time.Time
	// lacks is how many versions a holder has yet to fetch.
	lacks int
	// strayedSince is when copies were found here though the copyset doesn't name this box, or zero.
	strayedSince time.Time
	// standingIn is set while this box has been asked to stand in, with no leader to record that.
	standingIn *standIn
	// hasGivenUp and hasVacated are for the planner to hear: a holder can't store its copies, or a former holder has none left.
	hasGivenUp, hasVacated bool

	// hasResigned is set from when the box reports that it gives the copyset up until it is next made a holder.
	hasResigned bool

	// complaint is for the planner too.
	complaint complaint
	// progress is as of when the holding last got anywhere, and shortProgress as of when it last did so at speed.
	progress, shortProgress progress
	// cutOffProgress is as of when it last got anywhere, or heard a source.
	cutOffProgress progress
	// bytesToHalf is how much more a pass must fetch to have half of the copyset. It is set only if copies are short.
	bytesToHalf int64
	// isSlow says that the pass has long been short of that, while little has come.
	isSlow bool

	// due is when the next pass should begin, or zero if the holding is at rest.
	due    time.Time
	isBusy bool
	// wasPaced says that the last pass left only copies that must wait their turn.
	wasPaced bool
	// failures counts the passes in a row that left something undone, and diskFailures those in which that was this box's disk's fault.
	failures, diskFailures int
}

func (rp *Repairer) isHolderOf(set object.Copyset) bool {
	return slices.Contains(set.Holders, rp.self.Box)
}

func (rp *Repairer) isNamedIn(set object.Copyset) bool {
	return rp.isHolderOf(set) || slices.Contains(set.Former, rp.self.Box)
}

func (rp *Repairer) hasCopysets() bool { return rp.cfg.Ledger.HasCopysets() }

// copyset reads one from the catalogue. Until an upgrade has finished there are none, and number zero stands for all that names this box.
// So the box mends and scrubs its own copies meanwhile, but nothing moves.
func (rp *Repairer) copyset(id object.CopysetID) object.Copyset {
	if id == 0 && !rp.hasCopysets() {
		return object.Copyset{Holders: []roster.Box{rp.self.Box}, Versions: 1}
	}
	set, _ := rp.cfg.Ledger.Copyset(id)
	set.ID = id
	return set
}

// contents lists a copyset's versions.
func (rp *Repairer) contents(id object.CopysetID) (files []object.FloorFile) {
	if id != 0 || rp.hasCopysets() {
		return rp.cfg.Ledger.Contents(id)
	}
	_ = rp.eachRecord(rp.life, func(rec object.Record) { // it fails only when the box stops
		if rec.HasFile() && slices.Contains(rec.Holders, rp.self.Box) {
			files = append(files, object.FloorFile{Version: rec.Version, Upload: rec.Upload, Size: rec.Size})
		}
	})
	return files
}

// shouldHold reports whether this box is one of a version's holders, and not a former one.
func (rp *Repairer) shouldHold(rec object.Record) bool {
	return slices.Contains(rec.Holders, rp.self.Box) && rp.isHolderOf(rp.copyset(rec.Copyset))
}

// brief has the fields by which the store finds a file.
func brief(f object.FloorFile) object.Record {
	return object.Record{Version: f.Version, Upload: f.Upload, Size: f.Size}
}

// recordsOf leaves out any that has been erased.
func (rp *Repairer) recordsOf(files []object.FloorFile) (records []object.Record) {
	for _, f := range files {
		rec, found, _ := rp.lookup(f.Version)
		if found && rec.Upload == f.Upload {
			records = append(records, rec)
		}
	}
	return records
}

func (rp *Repairer) hasFile(upload object.UploadID) bool {
	_, found := rp.cfg.Floor.Label(upload)
	return found
}

// holdLocked brings a copyset's holding up to date, and makes it if there is none.
func (rp *Repairer) holdLocked(set object.Copyset) *holding {
	h := rp.holdings[set.ID]
	if h == nil {
		h = &holding{changed: time.Now()}
		rp.holdings[set.ID] = h
	}
	rp.shareLocked(set, +1)
	rp.shareLocked(h.set, -1)
	if h.set.ChangedAt != set.ChangedAt {
		h.changed = time.Now()
		h.letGoAfter = h.changed.Add(custody.SpreadTime)
		if rp.isHolderOf(h.set) && !slices.Contains(h.set.Home, rp.self.Box) {
			h.letGoAfter = h.changed.Add(custody.SteadyTime)
		}
		h.hasGivenUp = false
		h.hasResigned = h.hasResigned && !rp.isHolderOf(set)
		h.hasVacated = false
		h.wasPaced = false
		h.failures = 0
		h.diskFailures = 0
		if len(set.Former) > 0 {
			rp.probeSoonLocked(set.Holders)
		}
	}
	h.set = set
	return h
}

func (rp *Repairer) dropLocked(id object.CopysetID) {
	h := rp.holdings[id]
	if h != nil {
		rp.shareLocked(h.set, -1)
		delete(rp.holdings, id)
		delete(rp.unsettled, id)
	}
}

// heldCopysets lists the copysets in which this box has a part, in order.
func (rp *Repairer) heldCopysets() []object.CopysetID {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return slices.Sorted(maps.Keys(rp.holdings))
}

// copyState is what this box says about its copy.
func (rp *Repairer) copyState(rec object.Record) custody.CopyState {
	switch {
	case rp.IsLettingGo(rec.Version): // first, since a copy steps forward only after it has been deleted
		return custody.SteppedBack
	case !rp.hasFile(rec.Upload):
		return custody.Lacks
	case rp.cfg.Floor.Stalled():
		return custody.Unsure
	case !rp.cfg.Floor.Has(rec):
		return custody.Rotten
	}
	return custody.Holds
}

// claim waits until nothing else on this box is making or letting go of a version's copy.
func (rp *Repairer) claim(ctx context.Context, v object.Version) (release func(), err error) {
	for {
		release, taken := rp.tryClaim(v)
		if release != nil {
			return release, nil
		}
		select {
		case <-taken:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryClaim gives either the claim, or a channel that is closed when the present one ends.
func (rp *Repairer) tryClaim(v object.Version) (release func(), taken <-chan struct{}) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.claims[v] != nil {
		return nil, rp.claims[v]
	}
	held := make(chan struct{})
	rp.claims[v] = held
	return func() {
		rp.mu.Lock()
		defer rp.mu.Unlock()
		delete(rp.claims, v)
		close(held)
	}, nil
}
