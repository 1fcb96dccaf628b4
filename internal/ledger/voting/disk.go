package voting

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// compactBytes is how far a seat's file grows before it is written afresh from the last applied entry.
	compactBytes = 8 << 20
	// keptEntries stay in memory after a compaction, for a voter that is slightly behind.
	keptEntries = 2048
)

// A seatDisk is Raft's state for one seat: in memory for Raft, and in a file of frames.
// One goroutine at a time may change it.
type seatDisk struct {
	*raft.MemoryStorage
	hard     atomic.Pointer[raftpb.HardState] // MemoryStorage's own copy can't be read while it is set
	changing sync.Mutex                       // is held while entries may be replaced
	id       uint64
	path     string
	file     *frames.File
	written  int64 // the file's size when it was last written afresh
	// edition is drawn each time that the file is written afresh. With the file's size, it tells this file from any earlier copy.
	edition uint64
	noteDir string // where each sync is noted, once the seat may vote or has matched its note
	// spare lends room on a full disk, once the seat may vote.
	spare *frames.Spare
}

// A seatFrame is one write. A file's first frame has the ID, the Edition and a Base.
type seatFrame struct {
	ID      uint64
	Edition uint64
	Base    *raftpb.SnapshotMetadata
	State   raftpb.HardState
	Entries []raftpb.Entry
}

func seatPath(dir string) string { return filepath.Join(dir, "seat") }

// baseOf describes a catalogue as Raft would a snapshot. The catalogue is the snapshot, so none is ever copied.
func baseOf(s catalog.Summary) raftpb.SnapshotMetadata {
	base := raftpb.SnapshotMetadata{Index: uint64(s.Mark.Position), Term: s.Mark.Term}
	for _, seat := range s.VoterSet.Seats {
		if seat.Learner {
			base.ConfState.Learners = append(base.ConfState.Learners, seat.ID)
		} else {
			base.ConfState.Voters = append(base.ConfState.Voters, seat.ID)
		}
	}
	return base
}

// blankSeat has no file until it is rewritten.
func blankSeat(dir string, id uint64) *seatDisk {
	return &seatDisk{MemoryStorage: raft.NewMemoryStorage(), id: id, path: seatPath(dir)}
}

// createSeat starts a seat's log at a catalogue that is already durable.
func createSeat(dir string, id uint64, s catalog.Summary) (*seatDisk, error) {
	d := blankSeat(dir, id)
	base := baseOf(s)
	if err := d.absorb(seatFrame{Base: &base}); err != nil {
		return nil, err
	}
	return d, d.rewrite()
}

// openSeat returns nil if the box has no seat.
func openSeat(dir string) (*seatDisk, error) {
	d := blankSeat(dir, 0)
	if _, err := os.Stat(d.path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var err error
	d.file, err = frames.OpenKeepingRest(d.path, func(_ frames.Place, data []byte) bool {
		f, err := decodeFrame(data)
		d.id = max(d.id, f.ID)
		d.edition = max(d.edition, f.Edition)
		return err == nil && d.absorb(f) == nil
	})
	if err != nil {
		return nil, err
	}
	if d.id == 0 {
		return nil, d.remove()
	}
	return d, nil
}

// absorb applies a frame to the state in memory. It writes nothing.
func (d *seatDisk) absorb(f seatFrame) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	state := d.state()
	if !raft.IsEmptyHardState(f.State) {
		state = f.State
	}
	if f.Base != nil {
		if err := d.ApplySnapshot(raftpb.Snapshot{Metadata: *f.Base}); err != nil {
			return fmt.Errorf("start the seat's log at %d: %w", f.Base.Index, err)
		}
		state.Commit = max(state.Commit, f.Base.Index)
		if f.Base.Term > state.Term {
			state.Term = f.Base.Term
			state.Vote = 0
		}
	}
	if err := d.Append(f.Entries); err != nil {
		return err
	}
	d.hard.Store(&state)
	return nil
}

// leadingOn has a frame start the log again at a committed entry, unless the log has that.
func (d *seatDisk) leadingOn(base raftpb.SnapshotMetadata, f seatFrame) seatFrame {
	if !d.holds(base.Index, base.Term) {
		f.Base = &base
	}
	return f
}

// save appends a frame, which is not durable until the file is synced.
func (d *seatDisk) save(f seatFrame) error {
	if err := d.spare.Lend(func() error { return appendFrame(d.file, f) }); err != nil {
		return err
	}
	return d.absorb(f)
}

func appendFrame(file *frames.File, f seatFrame) error {
	data, err := f.encode()
	if err == nil {
		file.Reserve()
		_, err = file.Append(data)
	}
	return err
}

// sync makes the frames durable, and notes that. Only then may an answer depend on them.
func (d *seatDisk) sync() error {
	if err := d.file.Sync(); err != nil {
		return err
	}
	return d.note()
}

// rewrite replaces the file with the shortest one that says the same.
func (d *seatDisk) rewrite() error {
	base := d.base()
	entries, err := d.entriesAfter(base.Index)
	if err != nil {
		return err
	}
	if d.file != nil {
		if err := d.file.CheckAt(d.path); err != nil {
			return err
		}
	}
	_ = os.Rename(d.sparePath(), d.path+".new") // with none, the disk must have room
	file, err := frames.Create(d.path + ".new")
	if err != nil {
		return err
	}
	edition := rand.Uint64()
	err = appendFrame(file, seatFrame{ID: d.id, Edition: edition, Base: &base, State: d.state(), Entries: entries})
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = d.noteWith(edition)
	}
	if err == nil {
		err = durable.Rename(d.path+".new", d.path)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	var freed int64
	if d.file != nil {
		freed = d.file.Size()
	}
	d.close()
	d.file = file
	d.written = file.Size()
	d.edition = edition
	d.reserveNext()
	d.spare.Take(freed)
	return d.note()
}

func (d *seatDisk) sparePath() string { return d.path + ".spare" }

// reserveNext sets room aside for the next rewrite, without which a voter that restarts on a full disk could not sit.
func (d *seatDisk) reserveNext() {
	if next, err := frames.Create(d.sparePath()); err == nil {
		next.Reserve()
		_ = next.Close() // nothing was written
	}
}

func (d *seatDisk) needsCompaction() bool { return d.file.Size()-d.written > compactBytes }

// compact moves the base up to a catalogue that is durable, and that the log has reached.
func (d *seatDisk) compact(to raftpb.SnapshotMetadata) error {
	if to.Index <= d.base().Index {
		return nil
	}
	if _, err := d.CreateSnapshot(to.Index, &to.ConfState, nil); err != nil {
		return fmt.Errorf("move the seat's base to %d: %w", to.Index, err)
	}
	if first, _ := d.FirstIndex(); to.Index > first+keptEntries {
		if err := d.Compact(to.Index - keptEntries); err != nil {
			return fmt.Errorf("compact the seat's log to %d: %w", to.Index-keptEntries, err)
		}
	}
	state := d.state()
	state.Commit = max(state.Commit, to.Index)
	d.hard.Store(&state)
	return d.spare.Lend(d.rewrite)
}

func (d *seatDisk) entriesAfter(index uint64) ([]raftpb.Entry, error) {
	last, _ := d.LastIndex()
	if index >= last {
		return nil, nil
	}
	return d.Entries(index+1, last+1, math.MaxUint64)
}

// entriesBetween returns about maxBytes of the entries after one, up to another, if the log has both. It may run beside a change.
func (d *seatDisk) entriesBetween(after, end logEnd, maxBytes uint64) ([]raftpb.Entry, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	if !d.holds(after.Index, after.Term) || !d.holds(end.Index, end.Term) {
		return nil, raft.ErrUnavailable
	}
	return d.Entries(after.Index+1, end.Index+1, maxBytes)
}

// InitialState implements raft.Storage.
func (d *seatDisk) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return d.state(), d.base().ConfState, nil
}

func (d *seatDisk) state() raftpb.HardState {
	if state := d.hard.Load(); state != nil {
		return *state
	}
	return raftpb.HardState{}
}

func (d *seatDisk) base() raftpb.SnapshotMetadata {
	snapshot, _ := d.Snapshot() // memory does not fail
	return snapshot.Metadata
}

func (d *seatDisk) end() logEnd {
	for {
		index, _ := d.LastIndex()
		if term, err := d.Term(index); err == nil { // or else it changed between the two calls
			return logEnd{Term: term, Index: index}
		}
	}
}

// holds reports whether the log has this entry.
func (d *seatDisk) holds(index, term uint64) bool {
	have, err := d.Term(index)
	return err == nil && have == term
}

func (d *seatDisk) close() {
	if d.file != nil {
		_ = d.file.Close() // whatever mattered was synced
	}
}

func (d *seatDisk) remove() error {
	d.close()
	_ = os.Remove(d.sparePath()) // which only has room
	return os.Remove(d.path)
}
