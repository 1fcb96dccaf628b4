package snapshot

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
)

// A spool keeps pages on disk, each in a file named for its hash. Nothing is synced, since each is checked when it is read.
// It has room only for the pages of its latest manifest, and of the one before, which others may still be fetching.
type spool struct {
	dir  string
	home durable.Home

	mu      sync.Mutex
	current manifest
	// listed and listedBefore are the pages of the two manifests.
	listed, listedBefore map[hash]bool
	used                 time.Time
}

func newSpool(dir string) *spool {
	return &spool{dir: dir, home: durable.HomeOf(dir), used: time.Now()}
}

func (s *spool) path(page hash) string { return filepath.Join(s.dir, hex.EncodeToString(page[:])) }

// manifest returns the snapshot that this box offers, if any.
func (s *spool) manifest() manifest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

// offer makes a manifest the current one, and frees the pages that only older ones need.
func (s *spool) offer(m manifest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = time.Now()
	if s.current.Mark == m.Mark && s.current.Maker == m.Maker {
		return
	}
	s.current = m
	s.listedBefore = s.listed
	s.listed = make(map[hash]bool, len(m.Pages))
	for _, page := range slices.Concat(m.Lists, m.Pages) {
		s.listed[page] = true
	}
	s.pruneLocked()
}

// withdraw stops offering the manifest that lists a page, and reports whether there was one. Its pages stay.
func (s *spool) withdraw(page hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current.Mark.Position == 0 || !s.listed[page] {
		return false
	}
	s.current = manifest{}
	return true
}

// read returns a page, or nil if it is missing or damaged.
func (s *spool) read(page hash) []byte {
	data, err := os.ReadFile(s.path(page))
	if err != nil || sha256.Sum256(data) != page {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = time.Now()
	return data
}

// keep saves a page that has come from another box, if a manifest lists it.
func (s *spool) keep(page hash, data []byte) {
	if s.lists(page) {
		_ = s.write(page, data) // a page that is lost here is fetched again
	}
}

func (s *spool) write(page hash, data []byte) error {
	s.mu.Lock()
	s.used = time.Now()
	s.mu.Unlock()
	if err := s.home.Check(); err != nil {
		return err
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(s.path(page), data, 0o600)
}

// makerOf finds the maker of the current manifest, if that lists a page.
func (s *spool) makerOf(page hash) (roster.Box, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current.Maker, s.current.Mark.Position != 0 && s.listed[page]
}

func (s *spool) lists(page hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listsLocked(page)
}

func (s *spool) listsLocked(page hash) bool { return s.listed[page] || s.listedBefore[page] }

// prune frees the pages that no manifest lists.
func (s *spool) prune() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pruneLocked()
}

func (s *spool) pruneLocked() {
	files, _ := os.ReadDir(s.dir) // with no folder there is nothing to free
	for _, file := range files {
		page, err := hex.DecodeString(file.Name())
		if err != nil || len(page) != sha256.Size || !s.listsLocked(hash(page)) {
			_ = os.Remove(filepath.Join(s.dir, file.Name())) // the next pruning tries again
		}
	}
}

func (s *spool) clearIfUnusedFor(idle time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.used) < idle {
		return
	}
	s.current = manifest{}
	s.listed = nil
	s.listedBefore = nil
	s.pruneLocked()
}
