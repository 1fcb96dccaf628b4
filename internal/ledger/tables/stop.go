package tables

import (
	"fmt"

	bolt "go.etcd.io/bbolt"
)

// stop ends the process over a damaged file. Carrying on would report rows as absent, which says that a version
// was released, and its copies would be deleted. The next start fetches the catalogue afresh.
func (s *Store) stop(why any) {
	s.stopping.Do(func() {
		err := setAside(s.path)
		// In a goroutine of its own, because a panic in one that serves a request is recovered.
		go s.halt(fmt.Sprintf("%s is damaged (%v); start the box again to rebuild it (setting it aside: %v)", s.path, why, err))
	})
	select {}
}

// stopUnreadable ends the process over a file that can't be read, as when its mapping could not grow. The file
// is sound, and stays: every box has the same catalogue, so all may come to this in the same minute.
func (s *Store) stopUnreadable(err error) {
	s.stopping.Do(func() {
		go s.halt(fmt.Sprintf("%s can't be read (%v); lift any limit on the box's address space, and start it again", s.path, err))
	})
	select {}
}

// stopAtPanic is deferred around calls into bbolt, which panics at some kinds of damage.
func (s *Store) stopAtPanic() {
	if why := recover(); why != nil {
		s.stop(why)
	}
}

// stuckChecks in a row must find the file being read before it is looked at.
const stuckChecks = 2

// leaveFile undoes a count in inFile.
func (s *Store) leaveFile() {
	if s.inFile.Add(-1) == 0 {
		s.vacated.Store(true)
	}
}

// CheckStuck stops the process if a page has come to point back up the tree, which sends a reader down for ever.
// Call it a few times a second, from one goroutine. It costs nothing unless the file stays in use without a break.
func (s *Store) CheckStuck() {
	hadABreak := s.vacated.Swap(false)
	if hadABreak || s.inFile.Load() == 0 {
		s.busyChecks = 0
		return
	}
	// A long read is looked into less and less often.
	s.busyChecks++
	isPowerOfTwo := s.busyChecks&(s.busyChecks-1) == 0
	if s.busyChecks < stuckChecks || !isPowerOfTwo {
		return
	}
	go func() { // the caller must not wait for the disk
		defer s.stopAtPanic()
		if !s.file.Load().formsATree() {
			panic("its pages don't form a tree")
		}
	}()
}

// formsATree looks twice before it says no, since two flushes in the midst of one look could confuse it.
func (f *file) formsATree() bool {
	for range 2 {
		sound := true
		_ = f.View(func(tx *bolt.Tx) error { // fails only after Close
			sound = pagesFormATree(f.raw, tx, nil)
			return nil
		})
		if sound {
			return true
		}
	}
	return false
}
