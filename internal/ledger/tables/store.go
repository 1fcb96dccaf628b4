// Package tables is an ordered store of rows: buffers in memory, over sorted and immutable segments on disk.
//
// A change is visible at once, and costs no write. The writer cuts the changes into checkpoints, and each is later merged
// into the segments, while readers and the writer carry on. Nothing in that depends on time or chance, so stores that are
// given the same changes and cuts have the same pages, and one catches up with another by fetching those that it lacks.
package tables

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/ledger/tables/segment"
	"harborline.example/tidewater/internal/sys/durable"
)

// A Table is a set of rows, ordered by key.
type Table byte

// A Store is some tables. They are in a folder of packs, beside a small root file that names the pages in use.
type Store struct {
	path   string
	anchor durable.Anchor
	disk   segment.Disk

	mending sync.Mutex
	fetch   atomic.Pointer[func(Hash) []byte]
	halt    func(why string)

	// diskMu is taken before mu, by whatever changes the pages, or reads them for long.
	diskMu sync.Mutex
	// expected are the pages of other stores' checkpoints that are being gathered. It is guarded by diskMu.
	expected packs.Set
	// saved has the checkpoint that is on the disk, and after it the one before, if its pages are still kept. It changes under diskMu.
	saved atomic.Pointer[[]checkpoint]

	mu     sync.RWMutex
	rows   View
	closed bool
}

// Open opens or creates a Store, and migrates an earlier build's. It fails if another process has it open.
// One that is damaged gives durable.ErrCorrupt, and is left as it is.
func Open(path string) (*Store, error) {
	folder, err := packs.Open(PacksOf(path))
	if err != nil {
		return nil, err
	}
	s := &Store{path: path, anchor: durable.AnchorOf(path), halt: exit}
	s.disk.Packs = folder
	s.disk.Failed = s.mend
	found, err := s.load()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), folder.Close())
	}
	s.beginAt(found)
	return s, nil
}

// beginAt makes a checkpoint all that the store has.
func (s *Store) beginAt(c checkpoint) {
	s.saved.Store(&[]checkpoint{c})
	s.rows = View{disk: &s.disk, segments: c.segments, fresh: new(buffer)}
}

// View runs read on one consistent state. Keep it short: changes wait for it.
func (s *Store) View(read func(*View)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	read(&s.rows)
}

// Update runs change alone. What it writes becomes visible together.
func (s *Store) Update(change func(*Edit)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := Edit{View: s.rows}
	change(&e)
	s.rows = e.View
}

// Export runs read on one consistent state, which stays put while changes go on. Flushes wait for it.
func (s *Store) Export(read func(*View) error) error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.mu.Lock()
	v := s.rows
	v.fresh = &buffer{Table: v.fresh.Clone()}
	s.mu.Unlock()
	if s.closed {
		return fmt.Errorf("export %s: %w", s.path, os.ErrClosed)
	}
	return read(&v)
}

// HaveEarlierReadsEnded is as in segment.Disk. It takes no lock.
func (s *Store) HaveEarlierReadsEnded() bool { return s.disk.HaveEarlierReadsEnded() }

// DiskBytes is the room that the store takes.
func (s *Store) DiskBytes() int64 { return s.disk.Packs.Bytes() }

// Close closes the files without flushing. Afterwards their rows read as absent.
func (s *Store) Close() error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.rows.segments = nil
	return s.disk.Packs.Close()
}
