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

// collectInterval is how often a box looks into the files that have no record, and tries again to remove those that were erased.
const collectInterval = 5 * time.Second

func (rp *Repairer) observeErasure(rec object.Record) {
	rp.losses.forget(rec.Version)
	if rp.hasFile(rec.Upload) {
		rp.mu.Lock()
		defer rp.mu.Unlock()
		rp.erased = append(rp.erased, rec)
		wake(rp.collectWake)
	}
}

// collectErased deletes the files that were erased.
func (rp *Repairer) collectErased(ctx context.Context) {
	for sleep.OrWake(ctx, collectInterval, rp.collectWake) {
		rp.mu.Lock()
		erased := rp.erased
		rp.erased = nil
		rp.mu.Unlock()
		for _, rec := range erased {
			if rp.discard(rec, true) != nil {
				rp.mu.Lock()
				rp.erased = append(rp.erased, rec) // the proof may not be found again
				rp.mu.Unlock()
			}
		}
	}
}

func (rp *Repairer) resolveUnbound(ctx context.Context) {
	for sleep.OrWake(ctx, collectInterval, rp.resolveWake) {
		rp.resolve(rp.unboundFiles())
		kept, _ := rp.cfg.TrustedHolders.Orphans(false)
		rp.undecided.Store(uint32(kept + rp.countUndecided()))
		rp.verifyAdoptions()
		rp.cfg.Floor.Tidy()
	}
}

func (rp *Repairer) discard(was object.Record, wasSeen bool) error {
	err := rp.cfg.TrustedHolders.Discard(was, wasSeen)
	if err == nil {
		rp.forgetOrphan(was.Upload)
	}
	return err
}

// discardUnbound is discard for a file that has no record. Its intent says what it was, if it has one.
func (rp *Repairer) discardUnbound(label store.Label, fate ledger.Fate) error {
	intent, _ := rp.cfg.Ledger.ReadIntent(rp.cfg.Floor.Intent(label.Upload))
	was := intent.Record
	was.Upload = label.Upload
	was.Version = label.Version
	rp.mu.Lock()
	wasSeen := !fate.MayBeUntold && rp.unbound[label.Upload] == rp.catalogues.Load()
	rp.mu.Unlock()
	return rp.discard(was, wasSeen)
}

func (rp *Repairer) forgetOrphan(upload object.UploadID) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	delete(rp.orphans, upload)
}

func (rp *Repairer) noteUnbound(label store.Label, openAt int64) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.unbound[label.Upload] = openAt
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
	catalogue := rp.catalogues.Load()
	for i, fate := range rp.cfg.Ledger.Outcomes(uploads) {
		if fate.Outcome == ledger.Pending {
			rp.noteUnbound(labels[i], catalogue)
		}
		rp.dispose(labels[i], fate)
	}
}

// dispose does with an unbound file whatever its fate calls for. If that fails, the next pass finds it again.
func (rp *Repairer) dispose(label store.Label, fate ledger.Fate) {
	switch fate.Outcome {
	case ledger.Committed:
		rp.forgetOrphan(label.Upload)
		rp.observeRecord(fate.Record, false)
	case ledger.Never:
		_ = rp.discardUnbound(label, fate)
	case ledger.Orphaned:
		rp.noteOrphan(label)
	}
}

func provenanceOf(label store.Label) ledger.Provenance {
	ticket := ledger.Ticket{Since: label.Since, Until: label.Until, HistoryID: label.HistoryID}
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

// unboundFiles lists the files that are not known to have a record, nor to be orphans, such as those whose publish has yet to be resolved.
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
