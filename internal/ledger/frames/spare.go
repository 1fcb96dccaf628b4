package frames

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// A Spare is room that the file system has set aside, where no other program can take it. It is a folder of
// empty files with reserveBytes each, so it has inodes too. It lends to the writes that find the disk full, and
// takes back what their files give up. So files that only take turns can go on for ever. A nil Spare has no room.
type Spare struct {
	dir string

	mu    sync.Mutex
	files []string
	// wanted is how many files it should have.
	wanted int
	// isUnsupported is set once the file system has shown that it sets no room aside. Nothing is wanted then.
	isUnsupported bool
}

// OpenSpare finds the room that an earlier run has left in a folder. It creates nothing.
func OpenSpare(dir string) *Spare {
	s := &Spare{dir: dir}
	found, _ := os.ReadDir(dir) // there may be none
	for _, entry := range found {
		path := filepath.Join(dir, entry.Name())
		info, err := entry.Info()
		if err == nil && allocatedBytes(info) >= reserveBytes {
			s.files = append(s.files, path)
		} else {
			_ = os.Remove(path) // it is a copy, which has no room; if it stays, it takes none
		}
	}
	s.wanted = len(s.files)
	return s
}

// Bytes is how much room it has.
func (s *Spare) Bytes() int64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.files)) * reserveBytes
}

// IsShort reports whether it has less room than it should.
func (s *Spare) IsShort() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.files) < s.wanted
}

// Want says how much room it should have, and gives up any more.
func (s *Spare) Want(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isUnsupported {
		s.wanted = int(bytes / reserveBytes)
	}
	s.releaseLocked(len(s.files) - s.wanted)
}

// Take sets up to so many bytes aside, as far as it is short and the disk has them.
func (s *Spare) Take(bytes int64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; bytes > 0 && len(s.files) < s.wanted; bytes -= reserveBytes {
		err := s.addLocked()
		if errors.Is(err, errors.ErrUnsupported) {
			s.isUnsupported = true
			s.wanted = 0
		}
		if err != nil {
			return
		}
	}
}

func (s *Spare) addLocked() error {
	if err := os.Mkdir(s.dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	path := filepath.Join(s.dir, fmt.Sprintf("%016x", rand.Uint64()))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = allocate(file, 0, reserveBytes)
	if info, statErr := file.Stat(); err == nil && statErr == nil && allocatedBytes(info) < reserveBytes {
		err = errors.ErrUnsupported // as ZFS, which only says whether the room is there
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	s.files = append(s.files, path)
	return nil
}

// releaseLocked removes up to so many files, and counts them.
func (s *Spare) releaseLocked(files int) (released int) {
	for ; released < files && len(s.files) > 0; released++ {
		_ = os.Remove(s.files[len(s.files)-1]) // if it stays, the next start finds it
		s.files = s.files[:len(s.files)-1]
	}
	return released
}

// Lend calls write, and again with ever more room for as long as it finds the disk full. It then takes back what is left.
// Another program can take the room only in that moment.
func (s *Spare) Lend(write func() error) error {
	err := write()
	lent := 0
	for s != nil && IsFull(err) {
		s.mu.Lock()
		more := s.releaseLocked(max(1, lent))
		s.mu.Unlock()
		if more == 0 {
			break
		}
		lent += more
		err = write()
	}
	if lent > 0 {
		s.Take(int64(lent) * reserveBytes)
	}
	return err
}

// IsFull reports whether an error means that the file system has no block or no inode to give.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
