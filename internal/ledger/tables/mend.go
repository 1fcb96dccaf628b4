package tables

import (
	"errors"
	"fmt"
	"os"
	"time"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// A disk that fails as a whole is tried every retryGap, for failingTime. After that only opening the files again may help.
	retryGap    = 250 * time.Millisecond
	failingTime = 30 * time.Second
)

// MendFrom gives the store a source of pages, for those that it finds damaged. fetch returns bytes that it has checked, or nil.
// It must not read the store.
func (s *Store) MendFrom(fetch func(Hash) []byte) { s.fetch.Store(&fetch) }

// mend returns once a page can be read: the disk has recovered, or another store has given it. Otherwise it ends the process.
// Carrying on would report rows as absent, which says that a version was erased, and its copies would be deleted.
func (s *Store) mend(page Hash) {
	s.mending.Lock()
	defer s.mending.Unlock()
	if err := s.mendLocked(page); err != nil {
		s.stop(err)
	}
}

func (s *Store) mendLocked(page Hash) error {
	for began := time.Now(); ; time.Sleep(retryGap) {
		err := durable.Insist(PacksOf(s.path), func() error {
			_, err := s.disk.Packs.Read(page)
			return err
		})
		if errors.Is(err, durable.ErrCorrupt) {
			return s.replace(page, err)
		}
		if err == nil || errors.Is(err, packs.ErrAbsent) || time.Since(began) > failingTime {
			return err
		}
	}
}

// replace returns the damage, unless it could be undone.
func (s *Store) replace(page Hash, damage error) error {
	fetch := s.fetch.Load()
	if fetch == nil {
		return damage
	}
	if data := (*fetch)(page); data == nil || s.disk.Packs.Replace(page, data) != nil {
		return damage
	}
	return nil
}

// mendAfter returns an error, having mended the page that it is about, if any. So the next try gets further.
func (s *Store) mendAfter(err error) error {
	if unreadable, isOfAPage := errors.AsType[*packs.UnreadableError](err); isOfAPage {
		s.mend(unreadable.Page)
	}
	return err
}

// mendUnawaited is mend for a page that no reader here needs, and that may be dropped meanwhile.
func (s *Store) mendUnawaited(page Hash) {
	if !s.mending.TryLock() {
		return
	}
	go func() {
		defer s.mending.Unlock()
		_ = s.mendLocked(page) // the box is of more use running: its other pages may be the only sound ones
	}()
}

// stop never returns. It has the next start read every page, and judge for itself.
func (s *Store) stop(cause error) {
	_ = os.WriteFile(suspectFile(s.path), nil, 0o600) // without it, the same read stops the next run too
	s.halt(fmt.Sprintf("%s can't be read (%v); start the box again", s.path, cause))
	select {}
}

func suspectFile(path string) string { return path + ".suspect" }

// exit waits for no goroutine, since any may be behind a reader that will never return.
func exit(why string) {
	fmt.Fprintln(os.Stderr, "tidewater:", why)
	os.Exit(1)
}
