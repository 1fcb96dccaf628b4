package store_test

import (
	"bytes"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

// A lossyDisk is like Linux over a volume that refuses writes for a while. A write-back then gives up
// what it was to write, only the file's next sync says so, and later syncs pass without those bytes.
type lossyDisk struct {
	store.Disk

	mu sync.Mutex
	// refused is the prefix of the paths whose writes are lost, if any are.
	refused string
	// dirty are the files that have yet to be written back. lost has those that never will be, and whether that was reported.
	dirty, lost map[string]bool
}

type lossyFile struct {
	store.File
	disk *lossyDisk
	path string
}

func newLossyDisk(disk *storetest.Disk) *lossyDisk {
	return &lossyDisk{Disk: disk.Mount(), dirty: map[string]bool{}, lost: map[string]bool{}}
}

func (d *lossyDisk) refuse(prefix string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refused = prefix
}

// evict is a shortage of memory, which takes the errors that have yet to be reported.
func (d *lossyDisk) evict() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path := range d.lost {
		d.lost[path] = true
	}
}

func (d *lossyDisk) writeBackLocked(path string) {
	if d.dirty[path] && d.refused != "" && strings.HasPrefix(path, d.refused) {
		d.lost[path] = false
		delete(d.dirty, path)
	}
}

func (d *lossyDisk) WriteBack() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path := range d.dirty {
		d.writeBackLocked(path)
	}
}

func (d *lossyDisk) wrap(open func(string) (store.File, error), path string) (store.File, error) {
	file, err := open(path)
	return lossyFile{File: file, disk: d, path: path}, err
}

func (d *lossyDisk) Create(path string) (store.File, error) { return d.wrap(d.Disk.Create, path) }
func (d *lossyDisk) Open(path string) (store.File, error)   { return d.wrap(d.Disk.Open, path) }
func (d *lossyDisk) Edit(path string) (store.File, error)   { return d.wrap(d.Disk.Edit, path) }

func (d *lossyDisk) Rename(from, to string) error {
	d.mu.Lock()
	d.dirty[to] = d.dirty[from]
	delete(d.dirty, from)
	d.mu.Unlock()
	return d.Disk.Rename(from, to)
}

func (f lossyFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	f.disk.dirty[f.path] = true
	if offset == 0 {
		delete(f.disk.lost, f.path)
	}
	f.disk.mu.Unlock()
	return f.File.WriteAt(p, offset)
}

func (f lossyFile) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.writeBackLocked(f.path)
	wasReported, isLost := f.disk.lost[f.path]
	if !isLost {
		delete(f.disk.dirty, f.path)
		return f.File.Sync()
	}
	f.disk.lost[f.path] = true
	if wasReported {
		return nil
	}
	return syscall.ENOSPC
}

func TestCopiesWhoseWriteBackFailedTogetherOutlastAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 30)
		lossy := newLossyDisk(disk)
		floor := open(t, lossy, 1<<30)
		var saved []object.Record
		for id := range byte(100) {
			rec, _ := mustSave(t, floor, id+1, 1000)
			saved = append(saved, rec)
		}
		lossy.refuse("floor/")
		if floor.Settle() == nil {
			t.Error("the log was settled, though no file reached the disk")
		}
		lossy.refuse("")
		must(t, floor.Settle())

		disk.LosePower(false)
		floor = open(t, disk.Mount(), 1<<30)
		for _, rec := range saved {
			must(t, floor.Verify(rec))
		}
	})
}

func TestACopyWhoseFailedWriteBackTheKernelHasForgottenOutlastsAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 30)
		lossy := newLossyDisk(disk)
		floor := open(t, lossy, 1<<30)
		mustSave(t, floor, 1, 1000)
		lossy.refuse("floor/")
		_ = floor.Settle() // it fails
		later, _ := mustSave(t, floor, 2, 1000)
		lossy.WriteBack()
		lossy.evict()
		_ = floor.Settle() // it fails for the first copy
		lossy.refuse("")
		must(t, floor.Settle())

		disk.LosePower(false)
		must(t, open(t, disk.Mount(), 1<<30).Verify(later))
	})
}

func TestIntentsWhoseSyncFailedAreWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 30)
		lossy := newLossyDisk(disk)
		floor := open(t, lossy, 1<<30)
		intent := bytes.Repeat([]byte("intent"), 1000)
		var last object.Record
		for id := range byte(100) { // so many that no compaction would move them for their room
			rec, content := version(id+1, 1000)
			must(t, saveWith(floor, rec, content, intent))
			last = rec
		}
		lossy.refuse(store.SidecarDir)
		must(t, floor.Settle())
		lossy.refuse("")
		floor.Tidy()

		disk.LosePower(false)
		if !bytes.Equal(open(t, disk.Mount(), 1<<30).Intent(last.Upload), intent) {
			t.Error("the copy has lost its intent")
		}
	})
}
