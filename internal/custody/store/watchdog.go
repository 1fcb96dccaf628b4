package store

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// A read is given up after readTicks. They are counted one by one, so that a pause of the process is not held against the disk.
	readTick  = time.Second
	readTicks = 5
	// slowestChange is how long a write or a sync may take. A busy disk that is well can take many seconds over a sync.
	slowestChange = 20 * time.Second
	// maxOverdueFiles is how many files may hang before no other is tried. Each holds a thread, and has kept a reader waiting.
	maxOverdueFiles = 3
	// maxFileSyncs is how many files are synced at once. Each holds a thread, and the kernel merges their flushes.
	maxFileSyncs = 32
	// maxLooks is how many reads are at the disk at once, besides those that are overdue. Each holds a thread.
	maxLooks = 64
)

// ErrStalled means that a call to the disk has brought neither a result nor an error. It says nothing against any file.
var ErrStalled = errors.New("the disk has stopped answering")

// A Watchdog is a Disk that notices calls which don't return. It also has the callers who sync one folder share the syncs,
// and keeps the log of small copies true to their files.
//
// It gives up on Stat and on ReadFull, whose callers can go elsewhere. It waits for every change, however
// long that takes: a rename or a removal that was given up could take effect later, under another file.
type Watchdog struct {
	Disk
	local   *Dir          // is set if files that are cached can be read from there with no risk of waiting
	stalled atomic.Bool   // whether any call is overdue
	folders sync.Map      // from a folder to the group that syncs it
	syncing chan struct{} // has an element for each file that is being synced
	looking chan struct{} // and one for each read that is at the disk
	// copyLog is nil until a Floor has been opened on the disk.
	copyLog atomic.Pointer[copyLog]

	mu      sync.Mutex
	overdue map[string]int // calls, by path
}

// Watch puts a Watchdog on a disk, unless it has one. All who use one disk should share it.
func Watch(disk Disk) *Watchdog {
	if w, ok := disk.(*Watchdog); ok {
		return w
	}
	w := &Watchdog{
		Disk:    disk,
		overdue: map[string]int{},
		syncing: make(chan struct{}, maxFileSyncs),
		looking: make(chan struct{}, maxLooks),
	}
	if d, ok := disk.(*Dir); ok && d.isLocal() {
		w.local = d
	}
	return w
}

// count notes that a call has become overdue, or with -1, that it has returned after all.
func (w *Watchdog) count(path string, calls int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overdue[path] += calls
	if w.overdue[path] == 0 {
		delete(w.overdue, path)
	}
	w.stalled.Store(len(w.overdue) > 0)
}

// shuns reports whether a file is not worth trying. One bad file leaves the others to their readers.
func (w *Watchdog) shuns(path string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.overdue[path] > 0 || len(w.overdue) >= maxOverdueFiles
}

// Hangs reports whether a read of a file would now fail with ErrStalled.
func (w *Watchdog) Hangs(path string) bool { return w.stalled.Load() && w.shuns(path) }

// awaitPlace reports whether a read has got a place at the disk in time.
func (w *Watchdog) awaitPlace(ticker *time.Ticker) bool {
	for range readTicks {
		select {
		case w.looking <- struct{}{}:
			ticker.Reset(readTick) // the wait is not held against the file
			return true
		case <-ticker.C:
		}
	}
	return false
}

// look makes a call that changes nothing, and leaves it behind if it takes too long. Its place then
// goes to the next read, which is made only if its own file is still worth trying.
func look[T any](w *Watchdog, path string, call func() (T, error)) (T, error) {
	var result, none T
	if w.shuns(path) {
		return none, ErrStalled
	}
	ticker := time.NewTicker(readTick)
	defer ticker.Stop()
	if !w.awaitPlace(ticker) {
		return none, ErrStalled
	}
	defer func() { <-w.looking }()
	if w.shuns(path) {
		return none, ErrStalled
	}
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	for range readTicks {
		select {
		case err := <-done:
			return result, err
		case <-ticker.C:
		}
	}
	w.count(path, 1)
	go func() {
		<-done
		w.count(path, -1)
	}()
	return none, ErrStalled
}

// time starts timing a call that has to be waited for.
func (w *Watchdog) time(path string) (returned func()) {
	timer := time.AfterFunc(slowestChange, func() { w.count(path, 1) })
	return func() {
		if !timer.Stop() {
			w.count(path, -1)
		}
	}
}

// readFull reads into a buffer of its own, since a read that is left behind may yet write to it, when p is somebody else's.
func (w *Watchdog) readFull(path string, p []byte, offset int64) error {
	if content, isUnrestored := w.copyLog.Load().standIn(path); isUnrestored {
		_, err := bytes.NewReader(content).ReadAt(p, offset)
		if len(p) == 0 {
			return nil
		}
		return err
	}
	if w.local != nil && w.local.readCached(path, p, offset) {
		return nil
	}
	length := len(p)
	read, err := look(w, path, func() (buffer.Bytes, error) {
		into := buffer.Get(length)
		return into, openAndRead(w.Disk, path, into.Data, offset)
	})
	defer read.Release()
	if err == nil {
		copy(p, read.Data)
	}
	return err
}

// uncache has the next read of a file go to the medium. If it hangs, that read will say so.
func (w *Watchdog) uncache(path string) {
	if d, ok := w.Disk.(*Dir); ok {
		_, _ = look(w, path, func() (struct{}, error) {
			d.uncache(path)
			return struct{}{}, nil
		})
	}
}

func (w *Watchdog) Stat(path string) (Stamp, error) {
	if content, isUnrestored := w.copyLog.Load().standIn(path); isUnrestored {
		return Stamp{Bytes: int64(len(content))}, nil
	}
	return look(w, path, func() (Stamp, error) { return w.Disk.Stat(path) })
}

func (w *Watchdog) SyncDir(dir string) error {
	syncers, known := w.folders.Load(dir)
	if !known {
		syncers, _ = w.folders.LoadOrStore(dir, newGroup[struct{}]())
	}
	return syncers.(*group[struct{}]).join(nil, func([]struct{}) error {
		defer w.time(dir)()
		return w.Disk.SyncDir(dir)
	})
}

func (w *Watchdog) Rename(from, to string) error {
	if err := w.copyLog.Load().letGo(from, to); err != nil {
		return err
	}
	return w.rename(from, to)
}

func (w *Watchdog) rename(from, to string) error {
	defer w.time(to)()
	return w.Disk.Rename(from, to)
}

func (w *Watchdog) Remove(path string) error {
	if err := w.copyLog.Load().letGo(path); err != nil {
		return err
	}
	if l := w.copyLog.Load(); l != nil {
		l.removals.note(path)
	}
	defer w.time(path)()
	return w.Disk.Remove(path)
}

func (w *Watchdog) Create(path string) (File, error) { return w.openToWrite(path, w.Disk.Create) }

func (w *Watchdog) Edit(path string) (File, error) { return w.openToWrite(path, w.Disk.Edit) }

func (w *Watchdog) openToWrite(path string, open func(string) (File, error)) (File, error) {
	defer w.time(path)()
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return watchedFile{File: f, watchdog: w, path: path}, nil
}

type watchedFile struct {
	File
	watchdog *Watchdog
	path     string
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watchdog.time(f.path)()
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.watchdog.time(f.path)()
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Truncate(bytes int64) error {
	defer f.watchdog.time(f.path)()
	return f.File.Truncate(bytes)
}

func (f watchedFile) Sync() error { return f.sync(File.Sync) }

func (f watchedFile) sync(how func(File) error) error {
	f.watchdog.syncing <- struct{}{}
	defer func() { <-f.watchdog.syncing }()
	defer f.watchdog.time(f.path)()
	return how(f.File)
}

// A pathReader reads a file by ReadFull, so that no step of it can hang.
type pathReader struct {
	disk Disk
	path string
}

func (r pathReader) ReadAt(p []byte, offset int64) (int, error) {
	err := ReadFull(r.disk, r.path, p, offset)
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// Stalled reports whether a call to the disk is overdue. The box then takes no copy, and can't answer for those that it has.
func (f *Floor) Stalled() bool { return f.disk.stalled.Load() }
