package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// A Stage is a copy on its way in. It may be written out of order, and by several
// goroutines. It ends in Seal or Discard, and doesn't outlive the process.
type Stage struct {
	floor *Floor
	path  string

	mu       sync.Mutex
	out      File // nil once the stage has ended
	reserved int64
	// unwritten is what the budget has been told is still to come.
	unwritten int64
	intent    []byte
}

var (
	errStageEnded = errors.New("the staged copy was already sealed or discarded")
	errShut       = object.Refuse(object.NotNow, "this box is leaving the network")
)

// Stage starts a copy, and reserves size bytes for it. Writes past that reserve more.
func (f *Floor) Stage(size int64) (_ *Stage, err error) {
	if f.Stalled() {
		return nil, object.Refuse(object.NotNow, "%v", ErrStalled)
	}
	if !f.beginStage() {
		return nil, errShut
	}
	defer func() {
		if err != nil {
			f.endStage()
		}
	}()
	size = f.budget.Footprint(size)
	if err := f.budget.ReserveFloor(size); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("%s/%d", stagingDir, f.staged.Add(1))
	out, err := f.disk.Create(path)
	if errors.Is(err, fs.ErrNotExist) { // the disk was emptied under a running box
		err = f.disk.MakeDir(stagingDir)
		if err == nil {
			out, err = f.disk.Create(path)
		}
	}
	if err != nil {
		f.budget.ReleaseFloor(size)
		return nil, f.writeFailed(err)
	}
	s := &Stage{floor: f, path: path, out: out, reserved: size}
	s.expectLocked(size)
	return s, nil
}

// expectLocked changes how many bytes are still to come.
func (s *Stage) expectLocked(more int64) {
	more = max(more, -s.unwritten) // a piece may come twice
	s.unwritten += more
	s.floor.budget.Unwritten(more)
}

func (f *Floor) beginStage() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.shut {
		f.stages++
	}
	return !f.shut
}

func (f *Floor) endStage() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stages--
}

// Shut reports whether the floor has no copy and none on its way in. If so, it takes none until
// Reopen.
func (f *Floor) Shut() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shut = f.stages == 0 && f.Count() == 0
	return f.shut
}

// Reopen undoes Shut.
func (f *Floor) Reopen() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shut = false
}

// WriteAt implements io.WriterAt.
func (s *Stage) WriteAt(p []byte, offset int64) (int, error) {
	if offset < 0 || offset > object.MaxBytes-int64(len(p)) {
		return 0, object.Refuse(object.TooLarge, "an object may have at most %d bytes", object.MaxBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return 0, errStageEnded
	}
	if more := s.floor.budget.Footprint(offset+int64(len(p))) - s.reserved; more > 0 {
		if err := s.floor.budget.ReserveFloor(more); err != nil {
			return 0, err
		}
		s.reserved += more
		s.expectLocked(more)
	}
	n, err := s.out.WriteAt(p, offset)
	s.expectLocked(-int64(n))
	return n, s.floor.writeFailed(err)
}

// ReadAt implements io.ReaderAt. Nothing has verified the bytes yet.
func (s *Stage) ReadAt(p []byte, offset int64) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return 0, errStageEnded
	}
	return s.out.ReadAt(p, offset)
}

// Attach has the publisher's signed intent saved with the copy. With none, a copy keeps that of the
// one that it replaces.
func (s *Stage) Attach(intent []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.intent = intent
}

// Seal makes the stage a floor copy, durably, if what is on the disk is exactly the bytes
// with this size and root. It replaces any copy of the same upload. On an error the stage is
// discarded. Seals that are under way together share their syncs, so seal many copies from many
// goroutines.
func (s *Stage) Seal(label Label, size int64, root object.Hash) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return errStageEnded
	}
	defer s.endLocked()
	stamp, err := s.floor.disk.Stat(s.path)
	if err != nil {
		return err
	}
	if stamp.Bytes != size {
		return fmt.Errorf("seal upload %x: %d bytes were staged, not %d", label.Upload, stamp.Bytes, size)
	}
	hashes, err := hashFile(s.out, size)
	if err != nil && err != io.EOF {
		return err
	}
	if err != nil || hashes.Root() != root {
		return fmt.Errorf("seal upload %x: the staged bytes don't match their hash", label.Upload)
	}
	c := s.floor.newFile(label, stamp, s.floor.budget.Footprint(size))
	return s.floor.writeFailed(s.installLocked(c, size, hashes, root))
}

// beginMoveLocked makes the staged file and its sidecar durable. Unless the log takes them, the two
// syncs overlap, so a file system can serve both with one commit.
func (s *Stage) beginMoveLocked(c file, size int64, hashes object.ChunkHashes) (*Move, error) {
	f := s.floor
	m := &Move{disk: f.disk, StagedCopy: StagedCopy{File: s.out, Size: size, From: s.path, To: c.path()}}
	m.OnUnsynced = func() { f.amend(c, func(c *file) { c.mark(unreadable|unreported, true) }) }
	side := f.sidecars.get(c.upload)
	if s.intent != nil {
		side.Intent = s.intent
	}
	if len(hashes) > object.HashBytes {
		side.Hashes = hashes
	}
	// The sidecar is written first, so that whatever settles the copy syncs that too.
	if IsSmall(size) && (side.isEmpty() || f.sidecars.putLogged(side) == nil) && m.log(side) {
		return m, nil
	}
	if side.isEmpty() {
		return m, s.out.Sync()
	}
	saved := make(chan error, 1)
	go func() { saved <- f.sidecars.put(side) }()
	return m, errors.Join(s.out.Sync(), <-saved)
}

// installLocked moves the staged file among the floor copies, durably.
func (s *Stage) installLocked(c file, size int64, hashes object.ChunkHashes, root object.Hash) error {
	f := s.floor
	defer f.locks.lock(c.upload)()
	defer func() {
		if !f.find(c.upload).exists() {
			f.sidecars.drop(c.upload)
		}
	}()
	old := f.find(c.upload)
	if old.exists() {
		c.setLabel(old.label())
	}
	move, err := s.beginMoveLocked(c, size, hashes)
	if err != nil {
		return err
	}
	err = f.moveInBy(move.Rename, c)
	badCopyInTheWay := durable.Damaged(err) && old.condemned()
	if badCopyInTheWay && f.disk.Remove(c.path()) == nil {
		err = move.Rename(c.path()) // what was there could not be replaced, as a folder can't
	}
	if err != nil {
		return err
	}
	s.path = ""
	s.reserved -= c.charged()
	err = f.enter(c, move.Finish())
	f.rememberHashes(c.upload, hashes, root)
	return err
}

// enter makes a file that has been moved in and paid for its upload's. It returns err, which says
// whether the file's name is durable.
func (f *Floor) enter(c file, err error) error {
	// The file is under floor/ either way, so it is counted; but until it is synced it vouches for
	// nothing.
	c.mark(unreadable|unreported, err != nil)
	f.budget.ReleaseFloor(f.swap(c.upload, c).charged())
	f.mu.Lock()
	hook := f.onSeal
	f.mu.Unlock()
	hook(c.label())
	return err
}

// moveIn gives a file its place among the floor copies, and makes their folder again if that has
// been removed.
func (f *Floor) moveIn(from string, c file) error {
	return f.moveInBy(func(to string) error { return f.disk.Rename(from, to) }, c)
}

func (f *Floor) moveInBy(rename func(to string) error, c file) error {
	err := rename(c.path())
	if errors.Is(err, fs.ErrNotExist) && f.disk.MakeDir(c.dir()) == nil {
		return rename(c.path())
	}
	return err
}

// Discard gives the stage up. It does nothing after Seal.
func (s *Stage) Discard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out != nil {
		s.endLocked()
	}
}

func (s *Stage) endLocked() {
	defer s.floor.endStage()
	s.out.Close() // whatever matters was synced
	s.out = nil
	s.expectLocked(-s.unwritten)
	if s.path == "" {
		s.floor.budget.ReleaseFloor(s.reserved)
	} else {
		s.floor.unstage(s.path, s.reserved)
	}
}

// unstage removes a staged file. If the disk won't, its bytes stay reserved until Tidy can.
func (f *Floor) unstage(path string, reserved int64) {
	if err := f.disk.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		f.budget.ReleaseFloor(reserved)
	} else {
		f.faults.note(err)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.leftovers[path] = reserved
	}
}

// Tidy tries again to remove the staged files that the disk would not, and frees the sidecars of
// copies that have gone.
func (f *Floor) Tidy() {
	// A file that a loss of power brought back would otherwise have lost its sidecar.
	syncRemovals := func() error { return errors.Join(f.disk.SyncDir(floorDir), f.disk.SyncDir(encodedDir)) }
	if !f.Stalled() {
		f.faults.note(f.copyLog.tidy())
		f.faults.note(f.saveUnsavedSidecars())
		f.faults.note(f.sidecars.compact(syncRemovals))
	}
	f.mu.Lock()
	leftovers := f.leftovers
	f.leftovers = map[string]int64{}
	f.mu.Unlock()
	for path, reserved := range leftovers {
		f.unstage(path, reserved)
	}
}

// writeFailed notes an error, if there is one, and makes a full file system the refusal that a full
// budget is.
func (f *Floor) writeFailed(err error) error {
	f.faults.note(err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return object.Refuse(object.NoRoom, "the disk is full")
	}
	return err
}
