package repair

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	sweepInterval = 5 * time.Second
	scanPage      = 2048
)

// observe follows the ledger. It must not block.
func (k *Repairer) observe(c ledger.Change) {
	if c.Roster || c.Reset {
		wake(k.drainWake)
	}
	switch {
	case c.Reset:
		k.recheck.Store(true)
		wake(k.sweepWake)
	case c.Record.Version == 0 || c.Record.Deleted:
	case c.Released:
		k.registry.forget(c.Record.Version)
		if _, ok := k.cfg.Floor.Label(c.Record.Upload); ok {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.released = append(k.released, c.Record)
			wake(k.sweepWake)
		}
	default:
		if _, ok := k.cfg.Floor.Label(c.Record.Upload); ok {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.bindLocked(c.Record, c.Record.Holders)
		}
	}
}

// sweep removes the files that the ledger has no use for: released versions, and uploads that can't commit.
func (k *Repairer) sweep(ctx context.Context) {
	for sleep.OrWake(ctx, sweepInterval, k.sweepWake) {
		k.cfg.Floor.Tidy()
		k.mu.Lock()
		released := k.released
		k.released = nil
		k.mu.Unlock()
		if k.recheck.Swap(false) {
			k.registry.forgetIf(k.isReleased)
			for _, h := range k.holdings() {
				if k.isReleased(h.version) {
					released = append(released, h.record())
				}
			}
		}
		for _, rec := range released {
			if k.remove(rec) != nil {
				k.recheck.Store(true)
			}
		}
		for _, label := range k.bindStrays(k.strays()) {
			if ctx.Err() == nil && k.isDead(label) {
				k.cfg.Floor.Remove(label.Upload) // if this fails, the next sweep finds it again
			}
		}
	}
}

// lookup finds a version's record. If there is none, released says whether the ledger has passed it by.
func (k *Repairer) lookup(v object.Version) (rec object.Record, found, released bool) {
	position := k.cfg.Ledger.Position() // first, or a record that arrives between the two would look released
	rec, found = k.cfg.Ledger.Lookup(v)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return rec, found && !rec.Deleted, !found && v <= min(position, k.cfg.Ledger.Position())
}

func (k *Repairer) isReleased(v object.Version) bool {
	_, _, released := k.lookup(v)
	return released
}

func (k *Repairer) isDead(label store.Label) bool {
	if label.Version != 0 {
		return k.isReleased(label.Version)
	}
	_, fate := k.cfg.Ledger.Outcome(label.Upload, ledger.Ticket{Since: label.Since, Until: label.Until})
	return fate == ledger.Never
}

// strays finds the files that have no holding: all of them at the start, and later those whose publish is in doubt.
func (k *Repairer) strays() map[object.UploadID]store.Label {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.cfg.Floor.Count() == len(k.copies) {
		return nil
	}
	strays := map[object.UploadID]store.Label{}
	for _, label := range k.cfg.Floor.Labels() {
		strays[label.Upload] = label
	}
	for _, h := range k.copies {
		delete(strays, h.upload)
	}
	return strays
}

// bindStrays looks for their records, in one pass over the catalogue, and returns those that have none.
func (k *Repairer) bindStrays(strays map[object.UploadID]store.Label) map[object.UploadID]store.Label {
	bind := func(rec object.Record) {
		if _, ok := strays[rec.Upload]; ok && !rec.Deleted {
			delete(strays, rec.Upload)
			k.mu.Lock()
			k.bindFromHintLocked(rec)
			k.mu.Unlock()
		}
	}
	after, ticketed := k.cfg.Ledger.Position(), false
	for _, label := range strays {
		if label.Version == 0 {
			after, ticketed = min(after, label.Since), true
		} else if rec, found, _ := k.lookup(label.Version); found {
			bind(rec)
		}
	}
	for ticketed && len(strays) > 0 {
		page := k.cfg.Ledger.Scan(after, scanPage)
		for _, rec := range page {
			bind(rec)
			after = rec.Version
		}
		if len(page) < scanPage {
			break
		}
	}
	return strays
}
