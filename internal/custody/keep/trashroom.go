package keep

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// arrivals counts the bytes of the recorded versions' copies that the trash rule has yet to hear
// of.
type arrivals struct {
	bytes atomic.Int64
	wake  chan struct{}
}

// NoteCopy implements repair.TrustedHolders.
func (k *TrustedHolder) NoteCopy(rec object.Record) {
	if k.shelf == nil || k.shelf.trashSize() == 0 {
		return
	}
	k.arrivals.bytes.Add(k.shelf.budget.Footprint(rec.Size))
	select {
	case k.arrivals.wake <- struct{}{}:
	default:
	}
}

// followArrivals has the trash give back at once the room that new copies borrowed from demand.
func (k *TrustedHolder) followArrivals(ctx context.Context) {
	for {
		select {
		case <-k.arrivals.wake:
			k.trimTrash(0)
		case <-ctx.Done():
			return
		}
	}
}

// trashRoom measures the disk for the trash rule. The files must be locked, because one that is
// moving to the trash is charged twice.
func (k *TrustedHolder) trashRoom() custody.TrashRoom {
	// An upload may be sealed or discarded at any moment, so those are counted before and after.
	before, _ := k.cfg.Unrecorded()
	shares := k.shelf.budget.Shares()
	after, isKnown := k.cfg.Unrecorded()
	unsettled := shares.Pending + max(before, after)
	return custody.TrashRoom{
		Limit:      shares.Limit,
		DemandRoom: shares.DemandRoom,
		Live:       max(0, shares.Floor+shares.Kept-shares.Trash-unsettled),
		Unsettled:  unsettled,
		Trash:      shares.Trash,
		IsUnsure:   !isKnown || !k.shelf.budget.IsExact(),
	}
}

func (k *TrustedHolder) measureTrashRoom() custody.TrashRoom {
	defer k.shelf.lockFiles()()
	return k.trashRoom()
}

// trimTrash deletes the files that the trash rule gives up, and reports whether there were any.
// wanted is as in custody.TrashDemands.
func (k *TrustedHolder) trimTrash(wanted int64) (hasFreed bool) {
	defer k.trimming.take()()
	for _, h := range k.judgeTrash(wanted) {
		hasFreed = k.shelf.dropTrash(h) || hasFreed
	}
	return hasFreed
}

func (k *TrustedHolder) judgeTrash(wanted int64) (doomed []trashFile) {
	defer k.shelf.lockFiles()()
	trash := k.shelf.trash // which changes only while the files are locked
	nowMs := k.ledgerMs()
	files := func(yield func(custody.TrashFile) bool) {
		for _, h := range trash {
			age := time.Duration(nowMs-h.sinceMs) * time.Millisecond
			if !yield(custody.TrashFile{Bytes: k.shelf.chargeOf(h), Age: age}) {
				return
			}
		}
	}
	demands := custody.TrashDemands{Arrived: k.arrivals.bytes.Swap(0), Wanted: wanted}
	for _, place := range k.trashRule.Verdict(time.Now(), k.trashRoom(), demands, files) {
		doomed = append(doomed, trash[place])
	}
	return doomed
}

// clearTrashFor makes way for a version's copy that doesn't fit beside the trash, and reports
// whether it has. The bytes can't be stored first, so rehearse must fetch and check them all,
// without storing them, before any file goes.
func (k *TrustedHolder) clearTrashFor(bytes int64, rehearse func() error) bool {
	usage := k.shelf.budget.Usage()
	if usage.Floor+usage.Kept+bytes <= usage.Limit {
		return false
	}
	return k.measureTrashRoom().Shortfall(bytes) > 0 && rehearse() == nil && k.trimTrash(bytes)
}

// dropTrash deletes a trash file and its note, and reports whether it has.
func (s *Shelf) dropTrash(h trashFile) bool {
	defer s.lockFiles()()
	place := slices.Index(s.trash, h)
	if place < 0 || !s.removeFile(h.path()) || !s.removeFile(h.path()+noteSuffix) {
		return false
	}
	s.budget.AddKept(-s.chargeOf(h))
	s.budget.MarkTrash(-s.chargeOf(h))
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.trash[1:], s.trash[:place]) // the oldest are few to move, and usually none
	s.trash = s.trash[1:]
	s.findings[h.upload] = slices.DeleteFunc(s.findings[h.upload], h.isSubjectOf)
	if len(s.findings[h.upload]) == 0 {
		delete(s.findings, h.upload)
	}
	return true
}

// dropTrashOf deletes those of an upload's trash files that are in a condition, or a worse one.
// The caller has proof: a publisher's erasure, or a better file.
func (s *Shelf) dropTrashOf(upload object.UploadID, upTo condition) {
	for _, h := range s.trashFilesOf(upload, upTo) {
		s.dropTrash(h)
	}
}

// followRemovals gives back the room of the trash files that an operator has taken away. Listing
// them is costly, so it looks only for a while after an upload was refused for want of that room.
func (k *TrustedHolder) followRemovals(ctx context.Context) {
	const (
		lookEvery = 2 * time.Second
		lookFor   = time.Hour
	)
	for sleep.Tick(ctx, lookEvery) {
		began := time.Now()
		if began.Sub(k.shelf.budget.RefusedForTrashAt()) < lookFor {
			k.shelf.forgetMissingTrash()
			sleep.For(ctx, restFactor*time.Since(began))
		}
	}
}

func (s *Shelf) forgetMissingTrash() {
	known := s.listTrash()
	names, err := s.disk.List(trashDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	slices.Sort(names)
	for _, h := range known {
		_, isListed := slices.BinarySearch(names, h.name())
		if !isListed {
			s.dropTrash(h)
		}
	}
}
