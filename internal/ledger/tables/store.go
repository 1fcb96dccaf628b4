// Package tables is an ordered store of rows: buffers in memory, over sorted and immutable segments on disk.
//
// A change is visible at once, and costs no write. Readers wait for nothing: each has a snapshot.
// The writer cuts the changes into checkpoints, and each is later merged into the segments, while readers and the writer carry on. Nothing in that depends on time or chance, so stores that are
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
	closed bool // guarded by diskMu
	// expected are the pages of other stores' checkpoints that are being gathered. It is guarded by diskMu.
	expected packs.Set
	// saved has the checkpoint that is on the disk, and after it the one before, if its pages are still kept. It changes under diskMu.
	saved atomic.Pointer[[]checkpoint]

	// mu is held by whatever changes rows, which only its holder may read. Others read shown.
	mu    sync.Mutex
	rows  View
	shown atomic.Pointer[snapshot]
}

// A snapshot is the rows as they were after some change.
type snapshot struct {
	View
	// pin is held by the readers of every snapshot since pages were last freed. Whoever frees more
	// shows a snapshot with a new pin, and then takes the old one for good.
	pin *sync.RWMutex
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
	s.beginAt(found, &s.disk)
	return s, nil
}

// beginAt makes a checkpoint all that the store has.
func (s *Store) beginAt(c checkpoint, disk *segment.Disk) {
	s.saved.Store(&[]checkpoint{c})
	s.rows = View{disk: disk, segments: c.segments, fresh: new(buffer)}
	s.showLocked(new(sync.RWMutex))
}

// showLocked makes the rows visible. pin is the last snapshot's if it is nil.
func (s *Store) showLocked(pin *sync.RWMutex) {
	if pin == nil {
		pin = s.shown.Load().pin
	}
	next := &snapshot{View: s.rows, pin: pin}
	next.fresh = &buffer{Table: s.rows.fresh.Snapshot()}
	s.shown.Store(next)
}

// awaitEarlierReaders returns once every reader has the present segments, or later ones.
func (s *Store) awaitEarlierReaders() {
	s.mu.Lock()
	earlier := s.shown.Load().pin
	s.showLocked(new(sync.RWMutex))
	s.mu.Unlock()
	earlier.Lock()
}

// View runs read on one consistent state. It waits for no change, and no change waits for it.
func (s *Store) View(read func(*View)) {
	shown := s.shown.Load()
	for !shown.pin.TryRLock() { // so a later snapshot has been shown
		shown = s.shown.Load()
	}
	defer shown.pin.RUnlock()
	read(&shown.View)
}

// Mirror is the present View's.
func (s *Store) Mirror() any { return s.shown.Load().Mirror }

// Update runs change alone. What it writes becomes visible together.
func (s *Store) Update(change func(*Edit)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := Edit{View: s.rows}
	change(&e)
	s.rows = e.View
	s.showLocked(nil)
}

// Export runs read on one consistent state, which stays put while changes go on. Flushes wait for it.
func (s *Store) Export(read func(*View) error) error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if s.closed {
		return fmt.Errorf("export %s: %w", s.path, os.ErrClosed)
	}
	return read(&s.shown.Load().View)
}

// HaveEarlierReadsEnded is as in segment.Disk. It takes no lock.
func (s *Store) HaveEarlierReadsEnded() bool { return s.disk.HaveEarlierReadsEnded() }

// DiskBytes is the room that the store takes.
func (s *Store) DiskBytes() int64 { return s.disk.Packs.Bytes() }

// Close closes the files without flushing. Afterwards their rows read as absent.
func (s *Store) Close() error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.closed = true
	s.Update(func(e *Edit) { e.segments = nil })
	s.awaitEarlierReaders()
	return s.disk.Packs.Close()
}
