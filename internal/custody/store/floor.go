// Package store is a box's disk: its floor copies, and the budget that all object bytes share.
//
// A floor copy is one plain file under floor/, and a sidecar in a log: its publisher's intent and its chunk hashes.
// Bytes on their way in lie under staging/, and reach floor/ only whole, verified and synced.
// The store decides nothing: package repair says what to keep.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
)

const (
	floorDir = "floor"
	// encodedDir has the floor copies of compressed variants, so that every file in floorDir is one that was published.
	encodedDir = "encoded"
	stagingDir = "staging"
	// lockStripes is how many files may be entering or leaving floor/ at once. Each holds a
	// thread in fsync, and the kernel merges their journal commits.
	lockStripes = 16

	// goneBytes marks a file that is no longer charged to the budget.
	goneBytes = -1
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
	// stripes order the changes to any one upload's file. They are held across syncs, and no read takes them.
	stripes  [lockStripes]chan struct{}
	staged   atomic.Uint64 // numbers the files under staging/
	faults   faults
	sidecars *sidecarLog

	mu    sync.RWMutex // never held across I/O
	files map[object.UploadID]*file
	onRot func(object.Record, error)
	// stages counts those that have not ended. None begins while the floor is shut.
	stages int
	shut   bool
	// leftovers has the bytes reserved for each staged file that could not be removed.
	leftovers map[string]int64
}

// A file is one floor copy. A repaired copy is a new file, so a reader of the old can't condemn it.
type file struct {
	label Label
	// bytes is what it is charged to the budget: see footprintOf. It is goneBytes once it has gone.
	bytes atomic.Int64
	// rotten is final. unreadable lasts until the file is next read whole: a wrong permission or an unmounted volume
	// may strike all three copies at once, and leave none to repair from.
	rotten, unreadable atomic.Bool
	// verified is the file's stamp when it was last hashed, or first found.
	verified atomic.Pointer[Stamp]
	// hashes is set once those of a file of several chunks have been worked out, or read from its sidecar.
	hashes  atomic.Pointer[checkedHashes]
	hashing sync.Mutex // merges the readers who all find hashes unset
	// twin is another file of the same upload, as when an old disk was copied over a new one. Only the record can tell which is good.
	twin atomic.Pointer[file]
}

type checkedHashes struct {
	hashes object.ChunkHashes
	root   object.Hash
}

func (c *file) path() string { return c.dir() + "/" + c.label.String() }

func (c *file) dir() string {
	if c.label.Upload.IsEncoded() {
		return encodedDir
	}
	return floorDir
}

func (c *file) condemned() bool { return c.rotten.Load() || c.unreadable.Load() }

func (c *file) remember(stamp Stamp, hashes object.ChunkHashes, root object.Hash) {
	c.verified.Store(&stamp)
	if len(hashes) > object.HashBytes {
		c.hashes.Store(&checkedHashes{hashes, root})
	}
}

// OpenFloor finds the copies on a disk, charges them to the budget, and clears staging/.
// Nothing there was ever promised to anyone.
func OpenFloor(disk Disk, budget *Budget) (*Floor, error) {
	f := &Floor{
		disk:      Watch(disk),
		budget:    budget,
		files:     map[object.UploadID]*file{},
		leftovers: map[string]int64{},
		onRot:     func(object.Record, error) {},
	}
	for i := range f.stripes {
		f.stripes[i] = make(chan struct{}, 1)
	}
	f.clearStaging()
	if err := errors.Join(f.load(floorDir), f.load(encodedDir)); err != nil {
		return nil, fmt.Errorf("open the floor copies: %w", err)
	}
	var err error
	f.sidecars, err = openSidecars(f.disk, func(upload object.UploadID) bool { return f.files[upload] != nil })
	f.faults.note(err)
	f.faults.note(f.takeInFormerFolders())
	return f, nil
}

// clearStaging does what it can. A disk that won't let it will refuse new copies too, but may still have good ones.
func (f *Floor) clearStaging() {
	f.faults.note(f.disk.MakeDir(stagingDir))
	names, err := f.disk.List(stagingDir)
	f.faults.note(err)
	for _, name := range names {
		f.unstage(stagingDir+"/"+name, 0)
		number, _ := strconv.ParseUint(name, 10, 63)
		f.staged.Store(max(f.staged.Load(), number)) // so that no new stage has the name of one that stays
	}
}

// load takes in the copies in one folder.
func (f *Floor) load(dir string) error {
	if err := f.disk.MakeDir(dir); err != nil {
		return err
	}
	// The last process may have died between a rename and its sync, and this one will vouch for the file.
	unsynced := f.faults.note(f.disk.SyncDir(dir)) != nil
	names, err := f.disk.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		label, ok := parseLabel(name)
		c := &file{label: label}
		if ok && c.dir() == dir { // or it is somebody else's file
			f.admit(c, unsynced)
		}
	}
	return nil
}

// admit takes in a file that was found at the start.
func (f *Floor) admit(c *file, unsynced bool) {
	stamp, err := f.disk.Stat(c.path())
	c.bytes.Store(f.footprintOf(stamp, err))
	c.verified.Store(&stamp)
	c.unreadable.Store(f.faults.note(err) != nil || unsynced)
	f.budget.addFloor(c.bytes.Load())
	c.twin.Store(f.files[c.label.Upload])
	f.files[c.label.Upload] = c
}

// footprintOf is what a file that was found at the start is charged. One whose size can't be read may be as large as any, until Weigh.
func (f *Floor) footprintOf(stamp Stamp, err error) int64 {
	if err != nil {
		return f.presumedBytes()
	}
	return f.budget.Footprint(stamp.Bytes)
}

// presumedBytes is that charge. It is one more than any version's, so that it can be told from a size.
func (f *Floor) presumedBytes() int64 { return f.budget.Footprint(object.MaxBytes) + 1 }

// OnRot sets the hook that hears, once, of each copy found corrupt or unreadable, and why. It must not block.
func (f *Floor) OnRot(hook func(object.Record, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.onRot = hook
}

// Usage is the budget's.
func (f *Floor) Usage() Usage { return f.budget.Usage() }

// Excess is the budget's.
func (f *Floor) Excess() int64 { return f.budget.Excess() }

// Footprint is the budget's too.
func (f *Floor) Footprint(bytes int64) int64 { return f.budget.Footprint(bytes) }

// Has reports whether the box has a copy that is not known to be corrupt, unreadable or hung. It touches only memory.
func (f *Floor) Has(rec object.Record) bool {
	c := f.find(rec.Upload)
	if c == nil || c.condemned() {
		return false
	}
	return !f.Stalled() || !f.disk.shuns(c.path())
}

// Corrupt reports whether the box has a copy that will never count again. One that is only unreadable may.
func (f *Floor) Corrupt(rec object.Record) bool {
	c := f.find(rec.Upload)
	return c != nil && c.rotten.Load()
}

// UnchargeIfMissing gives back the room of a copy whose file is not there just now, and reports whether it did.
// The file may only be out of sight, so it is neither removed nor forgotten. It is charged again if it comes back.
func (f *Floor) UnchargeIfMissing(rec object.Record) bool {
	c := f.find(rec.Upload)
	if c == nil {
		return false
	}
	bytes := c.bytes.Load()
	_, err := f.disk.Stat(c.path())
	if !errors.Is(err, fs.ErrNotExist) || bytes <= 0 || !c.bytes.CompareAndSwap(bytes, 0) {
		return false
	}
	f.budget.ReleaseFloor(bytes)
	return true
}

// Weigh charges a file whose size could not be read at the start with that of its version. It touches only memory.
func (f *Floor) Weigh(rec object.Record) {
	c := f.find(rec.Upload)
	bytes := f.budget.Footprint(rec.Size)
	presumed := f.presumedBytes()
	if c != nil && c.bytes.CompareAndSwap(presumed, bytes) {
		f.budget.ReleaseFloor(presumed - bytes)
	}
}

// Label finds an upload's file, corrupt or not.
func (f *Floor) Label(upload object.UploadID) (Label, bool) {
	if c := f.find(upload); c != nil {
		return c.label, true
	}
	return Label{}, false
}

// Count is how many files there are.
func (f *Floor) Count() int {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return len(f.files)
}

// Labels lists every file, in no order.
func (f *Floor) Labels() []Label {
	f.mu.RLock()
	defer f.mu.RUnlock()
	labels := make([]Label, 0, len(f.files))
	for _, c := range f.files {
		labels = append(labels, c.label)
	}
	return labels
}

// Remove deletes an upload's file, if there is one. It doesn't sync: a file that
// a loss of power brings back is only a surplus copy.
func (f *Floor) Remove(upload object.UploadID) error {
	defer f.lockStripe(upload)()
	c := f.find(upload)
	if c == nil {
		return nil
	}
	// Forget it first, so that a reader who finds the file gone doesn't take that for rot.
	f.set(upload, nil)
	err := f.removeTwins(c)
	if err == nil {
		err = f.unlink(c)
	}
	if err != nil {
		f.set(upload, c)
		return err
	}
	f.sidecars.drop(upload)
	return nil
}

// unlink removes a file, and gives its room back.
func (f *Floor) unlink(c *file) error {
	if err := f.disk.Remove(c.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f.faults.note(err)
	}
	f.uncharge(c)
	return nil
}

func (f *Floor) uncharge(c *file) { f.budget.ReleaseFloor(max(0, c.bytes.Swap(goneBytes))) }

func (f *Floor) find(upload object.UploadID) *file {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.files[upload]
}

func (f *Floor) set(upload object.UploadID, c *file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c == nil {
		delete(f.files, upload)
	} else {
		f.files[upload] = c
	}
}

// lockStripe waits for any other change to an upload's file, and keeps the next one waiting.
func (f *Floor) lockStripe(upload object.UploadID) (leave func()) {
	stripe := f.stripes[upload[0]%lockStripes]
	stripe <- struct{}{}
	return func() { <-stripe }
}
