package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A holding is one floor copy whose record is known. Repairer.mu guards the fields that change.
type holding struct {
	version object.Version
	size    int64
	root    object.Hash
	upload  object.UploadID
	name    object.Name // for lost+found, should the record be given up and the file have no intent

	// intent is Holds, Leaving or SteppedBack. Only the holder of the version's claim changes it.
	// It needn't survive a restart: that also ends the asking that might have led to a delete.
	intent custody.CopyState
	// others are believed to hold it too. Change them only by link and unlink, which keep the digests.
	others []roster.Box
	// names and namedAt are the record's. spreading has the names that were lately added, and when every box will have heard of each.
	names     []roster.Box
	namedAt   object.Version
	spreading map[roster.Box]time.Time
	// balked are the holders that the last move counted on, and that did not vouch in the end.
	balked []roster.Box
	// renamed, if anyone is waiting, is closed when the names change.
	renamed chan struct{}
	// sponsored are unnamed boxes that a named holder has had make a copy. This one may be among them.
	sponsored []roster.Box
	// lineages are the record's. seconded are other holders' juniors that this box has chosen too, until the ledger records that.
	lineages object.Lineages
	seconded []roster.Box
	// recruiter is the box that had this one make its copy, if that was since the start. Until it has a name, it counts as that one does.
	recruiter roster.Box
	// adopted is when it came, if that was by a repair or a move since the start. chosenAmong is how
	// many boxes there were when this one first knew of the copy.
	adopted     time.Time
	chosenAmong int
}

// record has the fields that the store needs.
func (h *holding) record() object.Record {
	return object.Record{Version: h.version, Size: h.size, Root: h.root, Upload: h.upload}
}

func (h *holding) isSharedWith(box roster.Box) bool { return slices.Contains(h.others, box) }

// bindLocked returns the holding for a record, making it if the box has the file. Otherwise it returns nil.
// A new holding takes every named box to have a copy, until it hears otherwise.
func (rp *Repairer) bindLocked(rec object.Record) *holding {
	h := rp.copies[rec.Version]
	if h != nil && h.upload == rec.Upload {
		delete(rp.unbound, rec.Upload)
		return h
	} else if h != nil {
		return nil // it is of the history that this box has just left, and is about to be reviewed
	}
	_, hasFile := rp.cfg.Floor.Label(rec.Upload)
	if !hasFile || rec.Deleted {
		return nil
	}
	h = &holding{
		version:     rec.Version,
		size:        rec.Size,
		root:        rec.Root,
		upload:      rec.Upload,
		name:        rec.Name,
		intent:      custody.Holds,
		chosenAmong: len(rp.cfg.Ledger.Roster().Members()),
	}
	rp.copies[rec.Version] = h
	delete(rp.unbound, rec.Upload)
	delete(rp.orphans, rec.Upload)
	rp.cfg.Floor.Weigh(rec)
	rp.setNamesLocked(h, rec)
	for _, box := range rec.Holders {
		rp.linkLocked(h, box)
	}
	atFloor := len(h.others) == custody.FloorBoxes-1 && h.standing(rp.self.Box) == custody.Named
	if !atFloor || !rp.namesMakeFloor(rec) || !rp.cfg.Floor.Has(rec) {
		rp.enqueueLocked(h, settleDelay)
	}
	return h
}

// namesMakeFloor reports whether every holder would count a record's names as a floor. Three may be in one site, or share a lineage.
func (rp *Repairer) namesMakeFloor(rec object.Record) bool {
	var holders []roster.Member
	for _, box := range rec.Holders {
		if member, enrolled := rp.cfg.Ledger.Roster().Lookup(box); enrolled && !rec.Lineages.IsJunior(box) {
			holders = append(holders, member)
		}
	}
	return custody.Whole(holders)
}

var errStuck = errors.New("the floor copy can't be removed")

// remove deletes a version's file, and then forgets it. In that order, nothing can bind it again.
func (rp *Repairer) remove(rec object.Record) error {
	if err := rp.cfg.Floor.Remove(rec.Upload); err != nil {
		return fmt.Errorf("version %d: %w: %w", rec.Version, errStuck, err) // the store reports it, as it does every fault of the disk
	}
	rp.forget(rec)
	return nil
}

// forget drops the holding of a file that has left the floor, or has lost its record.
func (rp *Repairer) forget(rec object.Record) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	delete(rp.orphans, rec.Upload)
	h := rp.copies[rec.Version]
	if h == nil || h.upload != rec.Upload { // another history's file may have the same number
		return
	}
	for len(h.others) > 0 {
		rp.unlinkLocked(h, h.others[0])
	}
	delete(rp.copies, rec.Version)
	delete(rp.work, rec.Version)
	delete(rp.unnamed, rec.Version)
}

// linkLocked believes that box holds the version, and reports whether that is news.
func (rp *Repairer) linkLocked(h *holding, box roster.Box) bool {
	if box == rp.self.Box || len(h.others) >= maxHolders || slices.Contains(h.others, box) {
		return false
	}
	co := rp.coHolderLocked(box)
	co.digest.Toggle(h.version)
	co.shared++
	h.others = append(h.others, co.box) // one string for each co-holder, not for each copy
	if co.flagged {
		rp.enqueueLocked(h, settleDelay)
	}
	return true
}

// unlinkLocked stops believing it, and reports whether that is news.
func (rp *Repairer) unlinkLocked(h *holding, box roster.Box) bool {
	h.sponsored = slices.DeleteFunc(h.sponsored, func(other roster.Box) bool { return other == box })
	h.seconded = slices.DeleteFunc(h.seconded, func(other roster.Box) bool { return other == box })
	at := slices.Index(h.others, box)
	if at < 0 {
		return false
	}
	h.others = slices.Delete(h.others, at, at+1)
	co := rp.coHolders[box]
	co.digest.Toggle(h.version)
	delete(co.unsure, h.version)
	co.shared--
	if co.shared == 0 {
		co.answered = false
	}
	return true
}

// copyStateLocked is what this box says about its copy. h may be nil.
func (rp *Repairer) copyStateLocked(h *holding) custody.CopyState {
	switch {
	case h == nil:
		return custody.Lacks
	case h.intent == custody.SteppedBack:
		return h.intent
	case rp.cfg.Floor.Stalled():
		return custody.Unsure
	case !rp.cfg.Floor.Has(h.record()):
		return custody.Rotten
	case rp.draining.Load() > 0:
		return custody.Leaving
	}
	return h.intent
}

func (rp *Repairer) setIntent(v object.Version, intent custody.CopyState) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if h := rp.copies[v]; h != nil {
		h.intent = intent
	}
}

// claim waits until nothing else on this box is making, moving or letting go of the version.
func (rp *Repairer) claim(ctx context.Context, v object.Version) (release func(), err error) {
	for {
		rp.mu.Lock()
		held := rp.claims[v]
		if held == nil {
			defer rp.mu.Unlock()
			return rp.claimLocked(v), nil
		}
		rp.mu.Unlock()
		select {
		case <-held:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (rp *Repairer) claimLocked(v object.Version) (release func()) {
	held := make(chan struct{})
	rp.claims[v] = held
	return func() {
		rp.mu.Lock()
		defer rp.mu.Unlock()
		delete(rp.claims, v)
		close(held)
	}
}

// holdings lists the copies now, in no order. Their records may be read without the lock.
func (rp *Repairer) holdings() []*holding {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	all := make([]*holding, 0, len(rp.copies))
	for _, h := range rp.copies {
		all = append(all, h)
	}
	return all
}
