package repair

import (
	"bytes"
	"context"
	"slices"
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
	if h != nil && added { // the catalogue may be further on, and not show that this name went and came back
		h.noteNewNames(rec.Holders[len(rec.Holders)-1:])
	}
	rp.mu.Unlock()
	if h != nil {
		rp.refreshNames(h)
	}
}

// collectGarbage deletes the files that were released, and looks into those that have no record.
func (rp *Repairer) collectGarbage(ctx context.Context) {
	var looked time.Time
	for sleep.OrWake(ctx, collectInterval, rp.collectWake) {
		rp.mu.Lock()
		released := rp.released
		rp.released = nil
		rp.mu.Unlock()
		for _, rec := range released {
			rp.cfg.Keepers.Releasing(rec)
			if rp.remove(rec) != nil {
				rp.mu.Lock()
				rp.released = append(rp.released, rec) // the proof may not be found again
				rp.mu.Unlock()
			}
		}
		if rp.recheck.Swap(false) {
			rp.reviewHoldings()
		}
		if time.Since(looked) >= collectInterval/2 {
			looked = time.Now()
			rp.resolve(rp.unboundFiles())
			rp.cfg.Floor.Tidy()
		}
	}
}

// reviewHoldings brings the holdings into step with a catalogue that has jumped. A file that has lost its record is left unbound.
func (rp *Repairer) reviewHoldings() {
	for _, h := range rp.holdings() {
		if rec, found := rp.refreshNames(h); !found || rec.Upload != h.upload {
			rp.unbind(h.record(), h.name)
		}
	}
}

func (rp *Repairer) unbind(rec object.Record, name object.Name) {
	rp.cfg.Floor.NoteName(rec.Upload, name)
	rp.forget(rec)
	label, hasFile := rp.cfg.Floor.Label(rec.Upload)
	if hasFile {
		rp.noteUnbound(label)
	}
}

func (rp *Repairer) noteUnbound(label store.Label) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.unbound[label.Upload] = true
}

// resolve binds the files that have a record, deletes those for which there is proof, and notes the orphans.
func (rp *Repairer) resolve(labels []store.Label) {
	if len(labels) == 0 {
		return
	}
	uploads := make([]ledger.Provenance, len(labels))
	for i, label := range labels {
		uploads[i] = provenanceOf(label)
	}
	for i, fate := range rp.cfg.Ledger.Outcomes(uploads) {
		rp.dispose(labels[i], fate)
	}
}

// dispose does with a file that has no holding whatever its fate calls for. If that fails, the next pass finds it again.
func (rp *Repairer) dispose(label store.Label, fate ledger.Fate) {
	switch fate.Outcome {
	case ledger.Committed:
		rp.mu.Lock()
		defer rp.mu.Unlock()
		rp.bindLocked(fate.Record)
	case ledger.Never:
		_ = rp.remove(object.Record{Upload: label.Upload, Version: label.Version})
	case ledger.Orphaned:
		rp.noteOrphan(label)
	}
}

func provenanceOf(label store.Label) ledger.Provenance {
	ticket := ledger.Ticket{Since: label.Since, Until: label.Until, Tenure: label.Tenure}
	return ledger.Provenance{Upload: label.Upload, Version: label.Version, Ticket: ticket}
}

// lookup finds a version's record. If there is none, passed says whether the ledger has gone by it.
// That is no reason to delete anything: see ledger.Outcomes.
func (rp *Repairer) lookup(v object.Version) (rec object.Record, found, passed bool) {
	position := rp.cfg.Ledger.Position() // first, or a record that arrives between the two would look passed
	rec, found = rp.cfg.Ledger.Lookup(v)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return rec, found && !rec.Deleted, !found && v <= min(position, rp.cfg.Ledger.Position())
}

// unboundFiles lists the files that are neither holdings nor orphans, such as those whose publish has yet to be resolved.
func (rp *Repairer) unboundFiles() (labels []store.Label) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for upload := range rp.unbound {
		label, hasFile := rp.cfg.Floor.Label(upload)
		if hasFile && rp.orphans[upload] == nil {
			labels = append(labels, label)
		} else {
			delete(rp.unbound, upload)
		}
	}
	slices.SortFunc(labels, byUpload)
	return labels
}

func byUpload(a, b store.Label) int { return bytes.Compare(a.Upload[:], b.Upload[:]) }
