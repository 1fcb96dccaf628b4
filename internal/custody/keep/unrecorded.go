package keep

import (
	"cmp"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// orphanWait is how long a given-up version's holders have to get it adopted, under its name, before a kept copy is offered without one.
// They can't begin until its ticket has ended, which takes up to a minute, and longer for a large one.
const orphanWait = 90 * time.Second

// settleUnrecorded sees to the copies whose records a whole sweep has not met, and reports whether that is the end of them all.
// They went while the box was away, or in a recovery.
func (k *TrustedHolder) settleUnrecorded(sweptFrom time.Time, catalogue int64) (areSettled bool) {
	k.collect() // those whose erasures it did hear of
	var unrecorded []ledger.Provenance
	position := k.cfg.Ledger.Position()
	k.shelf.each(func(upload object.UploadID, c *keptCopy) bool {
		isAhead := c.version > position
		if c.seen.Before(sweptFrom) && !isAhead {
			unrecorded = append(unrecorded, ledger.Provenance{Upload: upload, Version: c.place.Position, Ticket: ledger.Ticket{HistoryID: c.place.HistoryID}})
		}
		return true
	})
	areSettled = true
	counted := &orphanCount{catalogue: catalogue}
	for i, fate := range k.cfg.Ledger.Outcomes(unrecorded) {
		if k.settle(unrecorded[i], fate.Outcome) {
			continue
		}
		areSettled = false
		c, _ := k.shelf.look(unrecorded[i].Upload)
		isAwaited := fate.Outcome == ledger.Pending && c.made.After(c.seen) // it has come ahead of its record
		if fate.Outcome != ledger.Committed && !isAwaited {
			counted.files++
		}
	}
	k.orphans.Store(counted)
	return areSettled
}

// settle trashes a copy that was erased, unless the ledger has written it off. One that was given up goes to lost+found.
func (k *TrustedHolder) settle(p ledger.Provenance, outcome ledger.UploadOutcome) (isSettled bool) {
	switch {
	case outcome == ledger.Pending || outcome == ledger.Committed:
		return false
	case outcome == ledger.Orphaned && (p.Ticket.HistoryID != 0 || k.cfg.Ledger.MayHaveGivenUp(p.Upload)):
		return k.offerAsOrphan(p)
	}
	above := positionBelow(p.Version, 0)
	if outcome != ledger.Never { // its position means nothing in this history
		above = 0
	}
	judged := k.judgeUnseen(object.Record{Upload: p.Upload}, above)
	if judged.isInTrash {
		k.shelf.moveCopyToTrash(p.Upload, judged.note, k.ledgerMs())
	} else {
		k.shelf.remove(p.Upload)
	}
	return true
}

// offerAsOrphan moves a copy into the floor, once it has waited, and reports whether it has. The repairer has it adopted from there.
func (k *TrustedHolder) offerAsOrphan(p ledger.Provenance) bool {
	k.shelf.edit(p.Upload, func(c *keptCopy) { c.orphaned = cmp.Or(c.orphaned, time.Now()) })
	c, found := k.shelf.look(p.Upload)
	_, isOnFloor := k.cfg.Floor.Label(p.Upload)
	if !found || isOnFloor || time.Since(c.orphaned) < orphanWait+transferTime(c.size) {
		return false
	}
	hashes, err := hashFile(k.shelf.disk, c.path(p.Upload), c.size)
	if err != nil {
		return false
	}
	as := store.Label{Upload: p.Upload, Version: p.Version, HistoryID: p.Ticket.HistoryID}
	return k.Promote(object.Record{Upload: p.Upload, Size: c.size, Root: hashes.Root()}, as, nil) == nil
}

// labelCopies gives a place to each of these versions' copies that came before its record, or from an earlier build.
func (k *TrustedHolder) labelCopies(records []object.Record) {
	anyRenamed := false
	for _, rec := range records {
		c, found := k.shelf.look(rec.Upload)
		if found && c.place.HistoryID == 0 && k.shelf.label(rec.Upload, k.placeOf(rec)) {
			anyRenamed = true
		}
	}
	if anyRenamed {
		_ = k.shelf.disk.SyncDir(keptDir) // either name will do after a loss of power
	}
}
