package repair

import (
	"cmp"
	"context"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// collectInterval is how often a box looks for files that it no longer needs. A release has it look at once.
const collectInterval = 5 * time.Second

// observe follows the ledger. It must not block.
func (rp *Repairer) observe(c ledger.Change) {
	if c.Roster || c.Reset {
		wake(rp.drainWake)
	}
	switch {
	case c.Reset:
		rp.recheck.Store(true)
		wake(rp.collectWake)
	case c.Renamed.Version != 0:
		rp.observeRenaming(c.Renamed, c.Added)
	case c.Record.Version == 0 || c.Record.Deleted: // there are no bytes to keep
	case c.MayBeClaimed: // its file is not to be deleted, and the review finds that
		rp.recheck.Store(true)
		wake(rp.collectWake)
	case c.Released:
		if _, ok := rp.cfg.Floor.Label(c.Record.Upload); ok {
			rp.mu.Lock()
			defer rp.mu.Unlock()
			rp.released = append(rp.released, c.Record)
			wake(rp.collectWake)
		}
	default:
		if _, ok := rp.cfg.Floor.Label(c.Record.Upload); ok {
			rp.mu.Lock()
			defer rp.mu.Unlock()
			rp.bindLocked(c.Record)
		}
	}
}

func (rp *Repairer) observeRenaming(rec object.Record, added bool) {
	var copied int64
	if added {
		copied = rec.Size
	}
	rp.mu.Lock()
	rp.share.See(copied)
	h := rp.copies[rec.Version]
	if h != nil && added { // the catalogue may be further on, and not show that this name went and came back
		h.noteNewNames(rec.Holders[len(rec.Holders)-1:])
	}
	rp.mu.Unlock()
	if h != nil {
		rp.refreshNames(h)
	}
}

// collectGarbage deals with the files that the ledger has no record of. It deletes those that were released, or can't commit.
// One that belongs to another history may be all that is left of an acknowledged version, so it is set aside.
func (rp *Repairer) collectGarbage(ctx context.Context) {
	var asideReviewed time.Time
	for sleep.OrWake(ctx, collectInterval, rp.collectWake) {
		rp.cfg.Floor.Tidy()
		rp.mu.Lock()
		released := rp.released
		rp.released = nil
		rp.mu.Unlock()
		for _, rec := range released {
			rp.cfg.Keepers.Releasing(rec)
			if rp.remove(rec) != nil {
				rp.recheck.Store(true)
			}
		}
		jumped := rp.recheck.Swap(false)
		if jumped {
			rp.reviewHoldings()
		}
		if jumped || time.Since(asideReviewed) >= asideInterval {
			asideReviewed = time.Now()
			rp.reviewAside(ctx)
		}
		rp.cfg.Floor.ShareWithDemand(func(label store.Label) bool { return rp.cfg.Ledger.DoubtsWithNoSign(label.Upload, placeOf(label)) })
		for _, label := range rp.bindFiles(rp.unboundFiles()) {
			if ctx.Err() == nil {
				was := object.Record{Upload: label.Upload, Version: label.Version}
				_ = rp.dispose(was, rp.outcome(label)) // if this fails, the next pass finds it again
			}
		}
	}
}

// reviewHoldings brings the holdings into step with a catalogue that has jumped.
func (rp *Repairer) reviewHoldings() {
	for _, h := range rp.holdings() {
		rec, found := rp.refreshNames(h)
		if found && rec.Upload == h.upload {
			continue
		}
		was := h.record()
		was.Name = h.name
		label, hasFile := rp.cfg.Floor.Label(h.upload)
		if !hasFile {
			rp.forget(was)
		} else if rp.dispose(was, rp.cfg.Ledger.VersionOutcome(h.upload, h.version, placeOf(label))) != nil {
			rp.recheck.Store(true)
		}
	}
}

// dispose does with an upload's file whatever its outcome calls for.
func (rp *Repairer) dispose(was object.Record, outcome ledger.UploadOutcome) error {
	switch outcome {
	case ledger.Never:
		return rp.remove(was)
	case ledger.Foreign:
		return rp.setAside(was)
	case ledger.InDoubt:
		return rp.doubt(was)
	}
	return nil
}

// outcome is what the ledger says of a file, by its label alone.
func (rp *Repairer) outcome(label store.Label) ledger.UploadOutcome {
	if label.Version != 0 {
		return rp.cfg.Ledger.VersionOutcome(label.Upload, label.Version, placeOf(label))
	}
	_, outcome := rp.cfg.Ledger.Outcome(label.Upload, ticketOf(label))
	return outcome
}

func ticketOf(label store.Label) ledger.Ticket {
	return ledger.Ticket{Since: label.Since, Until: label.Until, Tenure: label.Tenure}
}

// placeOf is where, in which history, a file was given to this box.
func placeOf(label store.Label) ledger.Place {
	return ledger.Place{Position: cmp.Or(label.Version, label.Since), Tenure: label.Tenure}
}

// lookup finds a version's record. If there is none, passed says whether the ledger has gone by it.
// That is no reason to delete anything: see outcome.
func (rp *Repairer) lookup(v object.Version) (rec object.Record, found, passed bool) {
	position := rp.cfg.Ledger.Position() // first, or a record that arrives between the two would look passed
	rec, found = rp.cfg.Ledger.Lookup(v)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return rec, found && !rec.Deleted, !found && v <= min(position, rp.cfg.Ledger.Position())
}

// unboundFiles finds the files that have no holding: all of them at the start, and later those whose publish has yet to be resolved.
func (rp *Repairer) unboundFiles() map[object.UploadID]store.Label {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.cfg.Floor.Count() == len(rp.copies) {
		return nil
	}
	unbound := map[object.UploadID]store.Label{}
	for _, label := range rp.cfg.Floor.Labels() {
		unbound[label.Upload] = label
	}
	for _, h := range rp.copies {
		delete(unbound, h.upload)
	}
	return unbound
}

// bindFiles looks for their records, in one pass over the catalogue, and returns those that have none.
func (rp *Repairer) bindFiles(unbound map[object.UploadID]store.Label) map[object.UploadID]store.Label {
	bind := func(rec object.Record) {
		if _, ok := unbound[rec.Upload]; ok && !rec.Deleted {
			delete(unbound, rec.Upload)
			rp.mu.Lock()
			rp.bindLocked(rec)
			rp.mu.Unlock()
		}
	}
	after := rp.cfg.Ledger.Position()
	var ticketed []object.UploadID
	for _, label := range unbound {
		if label.Version == 0 {
			after = min(after, label.Since)
			ticketed = append(ticketed, label.Upload)
		} else if rec, found, _ := rp.lookup(label.Version); found {
			bind(rec)
		}
	}
	if len(ticketed) > 0 {
		for _, rec := range rp.cfg.Ledger.FindUploads(ticketed, after) {
			bind(rec)
		}
	}
	return unbound
}
