package repair

import (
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
	rp.mu.Unlock()
	if h != nil {
		rp.refreshNames(h)
	}
}

// collectGarbage removes the files that the ledger has no use for: released versions, and uploads that can't commit.
func (rp *Repairer) collectGarbage(ctx context.Context) {
	for sleep.OrWake(ctx, collectInterval, rp.collectWake) {
		rp.cfg.Floor.Tidy()
		rp.mu.Lock()
		released := rp.released
		rp.released = nil
		rp.mu.Unlock()
		if rp.recheck.Swap(false) {
			for _, h := range rp.holdings() {
				_, found := rp.refreshNames(h)
				if !found && rp.isReleased(h.version) {
					released = append(released, h.record())
				}
			}
		}
		for _, rec := range released {
			if rp.remove(rec) != nil {
				rp.recheck.Store(true)
			}
		}
		for _, label := range rp.bindFiles(rp.unboundFiles()) {
			if ctx.Err() == nil && rp.isDead(label) {
				rp.cfg.Floor.Remove(label.Upload) // if this fails, the next pass finds it again
			}
		}
	}
}

// lookup finds a version's record. If there is none, released says whether the ledger has passed it by.
func (rp *Repairer) lookup(v object.Version) (rec object.Record, found, released bool) {
	position := rp.cfg.Ledger.Position() // first, or a record that arrives between the two would look released
	rec, found = rp.cfg.Ledger.Lookup(v)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return rec, found && !rec.Deleted, !found && v <= min(position, rp.cfg.Ledger.Position())
}

func (rp *Repairer) isReleased(v object.Version) bool {
	_, _, released := rp.lookup(v)
	return released
}

// isDead reports whether a file with no holding will never be wanted: its version was released, or its upload can't commit.
func (rp *Repairer) isDead(label store.Label) bool {
	if label.Version != 0 {
		return rp.isReleased(label.Version)
	}
	_, fate := rp.cfg.Ledger.Outcome(label.Upload, ledger.Ticket{Since: label.Since, Until: label.Until})
	return fate == ledger.Never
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
