// Package store is a box's disk: its floor copies, and the budget that all object bytes share.
//
// A floor copy is one plain file under floor/, and a sidecar in a log: its publisher's intent and
// its chunk hashes. Bytes on their way in lie under staging/, and reach floor/ only whole, verified
// and durable: synced, or in the log that small copies share. The store decides nothing: package repair says what to keep.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
)

const (
	floorDir = "floor"
	// encodedDir has the floor copies of compressed variants, so that every file in floorDir is one
	// that was published.
	encodedDir = "encoded"
	stagingDir = "staging"
)

var (
	// ErrAbsent means that the box has no floor copy of the version.
	ErrAbsent = errors.New("no floor copy here")
	// ErrRotten means that the copy's bytes are not the version's, or can't be read.
	ErrRotten = errors.New("the floor copy is corrupt or unreadable")
)

// A Floor is a box's floor copies. They are keyed by upload, so a copy can be read
// from the moment that its record is committed, with no further step.
type Floor struct {
	disk   *Watchdog
	budget *Budget
	index  *index
	// locks are for changes, and no read takes them. hashing merges the readers who all lack a
	// copy's chunk hashes.
	locks, hashing uploadLocks
	hashed         hashCache     // of uploads of several chunks
	staged         atomic.Uint64 // numbers the files under staging/
	generations    atomic.Uint32
	faults         faults
	sidecars       *sidecarLog
	copyLog        *copyLog

	mu     sync.Mutex // never held across I/O
	twins  map[object.UploadID][]file
	onRot  func(object.Record, error)
	onSeal func(Label)
	// stages counts those that have not ended. None begins while the floor is shut.
	stages int
	shut   bool
	// leftovers has the bytes reserved for each staged file that could not be removed.
	leftovers map[string]int64
}

// OpenFloor finds the copies on a disk, charges them to the budget, and clears staging/.
// Nothing there was ever promised to anyone.
func OpenFloor(disk Disk, budget *Budget) (*Floor, error) {
	f := &Floor{
		disk:      Watch(disk),
		budget:    budget,
		index:     newIndex(),
		twins:     map[object.UploadID][]file{},
		leftovers: map[string]int64{},
		onRot:     func(object.Record, error) {},
		onSeal:    func(Label) {},
	}
	f.clearStaging()
	f.copyLog = newCopyLog(f.disk, &f.faults, func() error { return f.sidecars.sync() })
	f.copyLog.removals.budget = budget
	f.disk.copyLog.Store(nil)
	logged, err := f.copyLog.replay()
	if err != nil {
		return nil, fmt.Errorf("read the log of small copies: %w", err)
	}
	if err := errors.Join(f.load(floorDir), f.load(encodedDir)); err != nil {
		return nil, fmt.Errorf("open the floor copies: %w", err)
	}
	f.disk.copyLog.Store(f.copyLog)
	f.admitUnrestored()
	OnUnsyncedReplay(f.disk, f.condemnUnsynced)
	_, err = ListAtStart(f.disk, SidecarDir)
	f.faults.note(err)
	f.sidecars, err = openSidecars(f.disk, f.index)
	f.faults.note(err)
	f.faults.note(f.restoreSidecars(logged))
	_ = f.Settle() // Tidy tries again
	f.faults.note(f.takeInFormerFolders())
	return f, nil
}

// OnRot sets the hook that hears, once, of each copy found corrupt or unreadable, and why. It must
// not block.
func (f *Floor) OnRot(hook func(object.Record, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.onRot = hook
}

// OnSeal sets the hook that hears of each file that a Seal or a Relabel has put in the floor, even
// if its folder could not be synced. It must not block.
func (f *Floor) OnSeal(hook func(Label)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.onSeal = hook
}

// Usage is the budget's.
func (f *Floor) Usage() Usage { return f.budget.Usage() }

// Excess is the budget's.
func (f *Floor) Excess() int64 { return f.budget.Excess() }

// Footprint is the budget's too.
func (f *Floor) Footprint(bytes int64) int64 { return f.budget.Footprint(bytes) }

// Has reports whether the box has a copy that is not known to be corrupt, unreadable or hung. It
// touches only memory.
func (f *Floor) Has(rec object.Record) bool {
	c := f.find(rec.Upload)
	if !c.exists() || c.condemned() {
		return false
	}
	return !f.Stalled() || !f.disk.shuns(c.path())
}

// Corrupt reports whether the box has a copy whose bytes were found to be wrong, and not only
// unreadable.
func (f *Floor) Corrupt(rec object.Record) bool { return f.find(rec.Upload).is(rotten) }

// UnchargeIfMissing gives back the room of a copy whose file is not there just now, and reports
// whether it did. The file may only be out of sight, so it is neither removed nor forgotten. It is
// charged again if it comes back.
func (f *Floor) UnchargeIfMissing(rec object.Record) bool {
	c := f.find(rec.Upload)
	if c.charged() == 0 {
		return false
	}
	_, err := f.disk.Stat(c.path())
	return errors.Is(err, fs.ErrNotExist) && f.recharge(c, c.charged(), 0)
}

// Weigh charges a file whose size could not be read at the start with that of its version. It
// touches only memory.
func (f *Floor) Weigh(rec object.Record) {
	if c := f.find(rec.Upload); c.charged() == f.budget.presumedBytes() {
		f.recharge(c, c.charged(), f.budget.Footprint(rec.Size))
	}
}

// Label finds an upload's file, corrupt or not.
func (f *Floor) Label(upload object.UploadID) (Label, bool) {
	if c := f.find(upload); c.exists() {
		return c.label(), true
	}
	return Label{}, false
}

// Charge is what an upload's file takes of the budget, or zero if it has none.
func (f *Floor) Charge(upload object.UploadID) int64 { return f.find(upload).charged() }

// Count is how many files there are.
func (f *Floor) Count() int { return f.index.countFiles() }

// All yields every file's label, in no order, and holds no lock meanwhile. It may miss those that
// come after it began.
func (f *Floor) All() iter.Seq[Label] {
	return func(yield func(Label) bool) {
		for e := range f.index.all() {
			if e.exists() && !yield(e.label()) {
				return
			}
		}
	}
}

// Labels is All as a list, which takes 48 bytes for each.
func (f *Floor) Labels() []Label { return slices.AppendSeq(make([]Label, 0, f.Count()), f.All()) }

// Remove deletes an upload's files, if it has any. It doesn't sync: a file that
// a loss of power brings back is only a surplus copy.
func (f *Floor) Remove(upload object.UploadID) error {
	err := f.giveUp(upload, func(c file) error {
		err := f.removeTwins(upload)
		if err != nil {
			return err
		}
		return f.unlink(c)
	})
	if errors.Is(err, ErrAbsent) {
		return nil
	}
	return err
}

// RemoveForGood is Remove for a file that no loss of power may bring back, since nothing might then
// show that it may go.
func (f *Floor) RemoveForGood(upload object.UploadID) error {
	err := f.Remove(upload)
	if err != nil {
		return err
	}
	return f.disk.SyncDir(file{upload: upload}.dir())
}

// RemoveOne deletes only the file that is in use.
func (f *Floor) RemoveOne(upload object.UploadID) error { return f.giveUp(upload, f.unlink) }

// giveUp takes an upload's file out of the floor, if dispose can do away with it. A twin takes its
// place, if there is one.
func (f *Floor) giveUp(upload object.UploadID, dispose func(file) error) error {
	defer f.locks.lock(upload)()
	// Forget it first, so that a reader who finds the file gone doesn't take that for rot.
	c := f.swap(upload, file{})
	if !c.exists() {
		return ErrAbsent
	}
	err := dispose(c)
	if err != nil {
		f.swap(upload, c)
		return err
	}
	if f.hasTwins(upload) {
		f.forget(upload)
	} else {
		f.sidecars.drop(upload)
	}
	return nil
}

// unlink removes a file that is not in the index, and gives its room back.
func (f *Floor) unlink(c file) error {
	if err := f.disk.Remove(c.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f.faults.note(err)
	}
	f.budget.ReleaseFloor(c.charged())
	return nil
}
