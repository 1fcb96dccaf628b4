package keep

import (
	"errors"
	"fmt"
	"path"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

var (
	errNoRoom   = errors.New("there is no room for a kept copy")
	errUnsynced = errors.New("the file could not be synced")
)

// A stage is a copy on its way in. One goroutine at a time writes it, finishes it and installs it,
// and in any case discards it.
type stage struct {
	shelf *Shelf
	path  string // is empty once the file has its place
	out   store.File
	// unwritten is the part of what is reserved that the budget has been told is still to come.
	reserved, unwritten, size int64
	root                      object.Hash // is set by finish
	// err is the first failure, which is the disk's or the budget's, and never that of whoever
	// brings the bytes.
	err error
}

// stage starts a copy, and reserves so many bytes for it. Writes past that reserve more.
func (s *Shelf) stage(size int64) *stage {
	st := &stage{shelf: s}
	st.reserve(size)
	if st.err != nil {
		return st
	}
	st.path = fmt.Sprintf("%s/%s%d", keptDir, incomingPrefix, s.incoming.Add(1))
	st.out, st.err = s.disk.Create(st.path)
	if st.err != nil && s.disk.MakeDir(keptDir) == nil {
		st.out, st.err = s.disk.Create(st.path)
	}
	return st
}

func (st *stage) reserve(size int64) {
	more := st.shelf.budget.Footprint(size) - st.reserved
	if more <= 0 || st.err != nil {
		return
	}
	if !st.shelf.budget.ReserveKept(more) {
		st.err = errNoRoom
		return
	}
	st.reserved += more
	st.expect(more)
}

func (st *stage) expect(more int64) {
	st.unwritten += more
	st.shelf.budget.Unwritten(more)
}

// Write implements io.Writer.
func (st *stage) Write(p []byte) (n int, err error) {
	st.reserve(st.size + int64(len(p)))
	if st.err == nil {
		n, st.err = st.out.WriteAt(p, st.size)
		st.size += int64(n)
		st.expect(-int64(n))
	}
	return n, st.err
}

// finish hashes what reached the disk. It syncs a large file now, since its record may be a while
// in coming.
func (st *stage) finish() {
	if st.err != nil {
		return
	}
	hashes, err := hashFile(st.shelf.disk, st.path, st.size)
	st.root = hashes.Root()
	st.err = err
	if err == nil && !store.IsSmall(st.size) {
		st.err = st.out.Sync()
	}
}

func (st *stage) check(rec object.Record) error {
	if st.err == nil && (st.size != rec.Size || st.root != rec.Root) {
		return fmt.Errorf("keep version %d: the staged bytes don't match their hash", rec.Version)
	}
	return st.err
}

// install makes a finished stage the version's kept copy, durably. It replaces any other.
func (st *stage) install(rec object.Record, place ledger.Place) error {
	err := st.check(rec)
	if err != nil {
		return err
	}
	s := st.shelf
	named, found := s.look(rec.Upload)
	if !found {
		named = keptCopy{size: rec.Size, place: place}
	}
	move, err := store.BeginMove(s.disk, store.StagedCopy{
		File:       st.out,
		Size:       st.size,
		From:       st.path,
		To:         named.path(rec.Upload),
		OnUnsynced: func() { _ = s.check(rec, func(string) error { return errUnsynced }) },
	})
	if err != nil {
		return err
	}
	c, err := s.moveIn(rec, place, st.reserved, func(to string) error { return st.noteRename(move.Rename(to)) })
	if err != nil {
		return err
	}
	st.reserved = 0
	return s.count(c, move.Finish())
}

// rename syncs the file and moves it. The caller syncs its new folder.
func (st *stage) rename(to string) error {
	if st.err == nil { // after a failed sync, a later one proves nothing
		st.err = st.out.Sync()
	}
	if st.err != nil {
		return st.err
	}
	return st.noteRename(st.shelf.disk.Rename(st.path, to))
}

func (st *stage) noteRename(err error) error {
	if err == nil {
		st.path = ""
	}
	return err
}

// A renamer moves some file to a path.
type renamer func(to string) error

// moveTo makes the folder if there is none.
func (s *Shelf) moveTo(to string, rename renamer) error {
	err := rename(to)
	if err != nil && s.disk.MakeDir(path.Dir(to)) == nil {
		return rename(to)
	}
	return err
}

// enter makes a synced file, for which so many kept bytes are charged already, a version's copy.
// That doesn't count until its name is synced.
func (s *Shelf) enter(rec object.Record, place ledger.Place, charged int64, rename renamer) error {
	c, err := s.moveIn(rec, place, charged, rename)
	if err != nil {
		return err
	}
	return s.count(c, s.disk.SyncDir(keptDir)) // with the files unlocked, so that many share one commit of the journal
}

// count lets a copy that has been moved in count, unless its sync or its name's has failed. It returns that error.
func (s *Shelf) count(c *keptCopy, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.bad = err != nil // even if a good one was there, since this file has replaced it
	return err
}

func (s *Shelf) moveIn(rec object.Record, place ledger.Place, charged int64, rename renamer) (*keptCopy, error) {
	defer s.lockFiles()()
	defer s.beginMove(rec.Upload)()
	named, found := s.look(rec.Upload)
	if !found {
		named = keptCopy{size: rec.Size, place: place, bad: true}
	}
	err := s.moveTo(named.path(rec.Upload), rename)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.copies[rec.Upload]
	if c == nil {
		c = &named
		c.generation = s.nextGenerationLocked()
		s.copies[rec.Upload] = c
		charged -= s.budget.Footprint(rec.Size)
	}
	s.budget.AddKept(-charged)
	c.version = rec.Version
	c.made = time.Now()
	c.seen = c.made
	return c, nil
}

// discard gives back whatever the stage still has. A file that the disk won't remove stays charged
// until it does.
func (st *stage) discard() {
	st.expect(-st.unwritten)
	if st.out != nil {
		st.out.Close() // whatever matters was synced
	}
	if st.path == "" || st.out == nil || st.shelf.removeFile(st.path) {
		st.shelf.budget.AddKept(-st.reserved)
	} else {
		st.shelf.leftovers.Store(st.path, st.reserved)
	}
}

func (s *Shelf) removeLeftovers() {
	for path, reserved := range s.leftovers.Range {
		if s.removeFile(path.(string)) {
			s.leftovers.Delete(path)
			s.budget.AddKept(-reserved.(int64))
		}
	}
}
