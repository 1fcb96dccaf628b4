package chain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Together these keep about 60,000 publishes, twenty minutes at the target's peak.
// A box that is further behind takes a snapshot.
const (
	segmentBytes = 2 << 20
	keptSegments = 8
)

// spareDir lies beside the log's folder, so that it stays when a history is set aside.
const spareDir = "spare"

// ErrForgotten means that the log no longer reaches back to a position.
var ErrForgotten = errors.New("the log does not reach back that far")

// A Log is the recent end of the chain, on disk. All that can be read from it is durable.
type Log struct {
	dir    string
	anchor durable.Anchor
	// reserves is set once the log keeps room aside for its next runs. It is guarded by writing.
	reserves    bool
	isOnReserve atomic.Bool
	// Spare lends room on a full disk, and gets that of the segments that go.
	Spare *frames.Spare

	// writing is taken before mu, and held for any change. So a disk that is slow to write holds up no reader.
	writing  sync.Mutex
	mu       sync.RWMutex
	segments []*segment // oldest first; each begins where the one before ends
	end      object.Version
}

// A segment is a file of runs, named for the position that comes just before it.
type segment struct {
	after object.Version
	file  *frames.File
	runs  []storedRun
}

type storedRun struct {
	end   object.Version
	place frames.Place
}

// OpenLog opens the log in dir for a catalogue that has got as far as from, and shows replay
// what lies beyond. Whatever does not join up with that history is set aside in the same folder.
func OpenLog(dir string, from Mark, replay func(Run)) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{dir: dir, anchor: durable.AnchorOf(dir), Spare: frames.OpenSpare(filepath.Join(filepath.Dir(dir), spareDir))}
	var starts []object.Version
	for _, file := range files {
		if after, err := strconv.ParseUint(file.Name(), 16, 64); err == nil {
			starts = append(starts, object.Version(after))
		}
	}
	saved := from.Position
	for i, after := range starts {
		if len(l.segments) > 0 && after != l.end {
			// A power cut left a gap. Only one side of it can be used.
			if after > from.Position {
				err = os.Rename(l.path(after), fmt.Sprintf("%s.cut-%08x", l.path(after), rand.Uint32()))
				if err == nil {
					continue
				}
			} else {
				err = l.drop(len(l.segments))
			}
		}
		if err == nil {
			from, err = l.load(after, from, replay)
		}
		if isSpent := i+1 < len(starts) && starts[i+1] <= saved; isSpent && durable.Damaged(err) {
			err = os.Remove(l.path(after)) // the catalogue has all of it
		}
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	if l.end != from.Position {
		err = l.Restart(from.Position)
	}
	for _, s := range l.segments { // the last process may have died between a write and its sync
		err = errors.Join(err, s.file.Sync())
	}
	if err := errors.Join(err, durable.SyncDir(dir)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// load opens one segment, replays what it has beyond from, and returns how far that leads.
func (l *Log) load(after object.Version, from Mark, replay func(Run)) (Mark, error) {
	s := &segment{after: after}
	l.end = after
	file, err := frames.OpenKeepingRest(l.path(after), func(place frames.Place, data []byte) bool {
		run, err := wire.DecodeOwn[Run](data)
		contradictsCatalogue := run.Head.Position == from.Position && run.Head != from
		if err != nil || contradictsCatalogue {
			return false
		}
		news, err := run.Beyond(from)
		if err != nil {
			return false
		}
		if len(news.Entries) > 0 {
			replay(news)
			from = news.Head
		}
		l.end = run.Head.Position
		s.runs = append(s.runs, storedRun{l.end, place})
		return true
	})
	if err == nil {
		s.file = file
		l.segments = append(l.segments, s)
	}
	return from, err
}

// Append adds a run that begins just after the log's end, and syncs it. After an error the log is as it was.
func (l *Log) Append(run Run) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.endFullSegment(); err != nil {
		return err
	}
	s := l.segments[len(l.segments)-1]
	data := wire.Encode(run)
	var place frames.Place
	err := l.Spare.Lend(func() (err error) {
		l.reserveLocked()
		place, err = s.file.Append(data)
		if err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			// The kernel reports a failed write once, and a second sync would pass without it. So the run must be written again.
			return errors.Join(err, s.file.Truncate(place))
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end = run.Head.Position
	s.runs = append(s.runs, storedRun{l.end, place})
	return nil
}

// Reserve has the log keep room aside from now on, so that it can go on for a while on a disk that another program has filled.
func (l *Log) Reserve() {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.reserves = true
	l.reserveLocked()
}

// reserveLocked reports false if the last segment's reserve is all the room that there is.
func (l *Log) reserveLocked() bool {
	hasRoom := !l.reserves || len(l.segments) == 0 || l.segments[len(l.segments)-1].file.Reserve()
	l.isOnReserve.Store(!hasRoom)
	return hasRoom
}

// IsOnReserve reports whether the log is using up the room that it had set aside.
func (l *Log) IsOnReserve() bool { return l.isOnReserve.Load() }

// endFullSegment begins the next segment, if that is due. While the disk has no block or no inode for one, the last grows on.
func (l *Log) endFullSegment() error {
	var last *segment
	if len(l.segments) > 0 {
		last = l.segments[len(l.segments)-1]
		if last.file.Size() < segmentBytes || !l.reserveLocked() && l.Spare.Bytes() == 0 {
			return nil
		}
		if err := last.file.CheckAt(l.path(last.after)); err != nil {
			return err
		}
	}
	if err := l.anchor.Check(); err != nil {
		return err
	}
	var file *frames.File
	err := l.Spare.Lend(func() (err error) {
		file, err = frames.Create(l.path(l.end))
		return err
	})
	if frames.IsFull(err) && last != nil {
		return nil
	}
	if err != nil {
		return err
	}
	if err := durable.SyncDir(l.dir); err != nil {
		return errors.Join(err, file.Close())
	}
	if l.reserves && last != nil {
		last.file.Unreserve()
		file.Reserve() // before another program takes that room
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, &segment{after: l.end, file: file})
	return nil
}

// Since returns what follows a position, as one run: about maxBytes of it, but at least
// as far as the next seal. The run has no entries if nothing follows.
func (l *Log) Since(position object.Version, maxBytes int) (Run, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var all Run
	if position >= l.end {
		return all, nil
	}
	if len(l.segments) == 0 || position < l.segments[0].after {
		return all, ErrForgotten
	}
	for _, s := range l.segments {
		first := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].end > position })
		for _, stored := range s.runs[first:] {
			maxBytes -= stored.place.Bytes
			if maxBytes < 0 && len(all.Entries) > 0 {
				return all, nil
			}
			data, err := s.file.Read(stored.place)
			if err != nil {
				return Run{}, fmt.Errorf("%w: %w", ErrForgotten, err) // a snapshot may still bridge it
			}
			run, err := wire.DecodeOwn[Run](data)
			if err != nil {
				return Run{}, fmt.Errorf("decode the log's entries up to %d: %w", stored.end, err)
			}
			maxBytes -= max(0, run.PlainBytes()-stored.place.Bytes) // it may not be packed when it is sent
			if maxBytes < 0 && len(all.Entries) > 0 {
				return all, nil
			}
			news := slices.DeleteFunc(run.Entries, func(e Entry) bool { return e.Position <= position })
			all = Run{Entries: append(all.Entries, news...), Head: run.Head, Seal: run.Seal}
		}
	}
	return all, nil
}

// Trim lets go of old segments, but of nothing beyond saved, which is how far the catalogue is durable.
// While the Spare is short it keeps none for the sake of other boxes.
func (l *Log) Trim(saved object.Version) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := keptSegments
	if l.Spare.IsShort() {
		kept = 1
	}
	n := 0
	for n < len(l.segments)-kept && l.segments[n+1].after <= saved {
		n++
	}
	return l.drop(n)
}

// Restart empties the log, so that it continues from a snapshot's position.
func (l *Log) Restart(position object.Version) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end = position
	return l.drop(len(l.segments))
}

// drop deletes the n oldest segments.
func (l *Log) drop(n int) (err error) {
	for _, s := range l.segments[:n] {
		err = errors.Join(err, s.file.Close(), os.Remove(l.path(s.after)))
		l.Spare.Take(s.file.Size())
	}
	l.segments = slices.Delete(l.segments, 0, n)
	return err
}

// Close closes the log's files.
func (l *Log) Close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (l *Log) path(after object.Version) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016x", uint64(after)))
}
