package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A small copy is made durable by one append to a log that all such copies share, and those that
// come together share its sync. The copy's plain file gets its name at once, unsynced. Soon
// afterwards the log is *settled*: its files are synced together, and it is emptied. A start gives
// back any file that a power cut took before that (replay.go).
//
// The Watchdog settles the log before it removes or renames a file that the log has. So the
// log has only files that ought to be there, and a replay brings back nothing that was deleted.

const (
	// CopyLogDir has the log's segments. Like the catalogue, it is outside the budget.
	CopyLogDir = "small-copies"
	// maxLoggedBytes is the largest copy that is logged. To write a larger one twice costs a disk
	// more than the sync that it saves.
	maxLoggedBytes = 128 << 10
	// maxCopyLogBytes bounds the log, and the memory of the copies that wait for it. While it is
	// full or failing, each copy is synced by itself.
	maxCopyLogBytes = 16 << 20
	// maxSegmentBytes is how much of a segment is read. It leaves room for large sidecars.
	maxSegmentBytes = 4 * maxCopyLogBytes
	// loggedOverheadBytes is about what a copy takes in the log beside its bytes.
	loggedOverheadBytes = 512
	// SettleAfter is how long a copy stays in the log, unless the log is half full sooner.
	SettleAfter = 2 * time.Second
)

// A loggedCopy is what the log has of one file. It is framed like a sidecar.
type loggedCopy struct {
	sidecar
	Path  string `cbor:"10,keyasint"`
	Bytes []byte `cbor:"11,keyasint"`
}

// A logSegment is one file of the log. It takes copies until it ends, and is then settled whole.
type logSegment struct {
	path string
	// out and size are guarded by the writers' turn. out is nil once the segment takes no more.
	out  File
	size int64
	// renames counts the copies that are being given their names. None begins once isSettling is set.
	renames sync.WaitGroup
	// isDoubted is set if a sync has failed since any of its files was last written.
	isDoubted atomic.Bool

	// These are guarded by copyLog.mu.
	isSettling bool
	moves      []*Move
}

type copyLog struct {
	disk   *Watchdog
	faults *faults
	// syncSidecars makes the sidecars of all the logged copies durable.
	syncSidecars func() error
	// isAllowed is as LogOnlyIf has set it.
	isAllowed func() bool
	writers   *group[*Move]
	settlers  *group[struct{}]
	// fileSystemRestEnds is guarded by the settlers' turn. isSyncingFileSystem may outlast that.
	fileSystemRestEnds  time.Time
	isSyncingFileSystem atomic.Bool
	// unrestored has the bytes of each copy that the start could not put back, by its path.
	// Reads are answered from there until a settling can.
	unrestored sync.Map
	unsynced   unsyncedReplays
	removals   removals

	mu sync.Mutex // never held across I/O
	// active changes only in the writers' turn. It is nil if none could be begun.
	active *logSegment
	ended  []*logSegment
	// holds counts the logged copies that have each path, as their staged name or their final one.
	holds map[string]int
	// bytes is what the log has, and has promised to take.
	bytes int64
	// timer is set from the first append until a settling begins.
	timer *time.Timer
}

var (
	errLogClosed  = errors.New("the log of small copies takes none just now")
	errLogCorrupt = errors.New("the log of small copies is corrupt")
)

func newCopyLog(disk *Watchdog, faults *faults, syncSidecars func() error) *copyLog {
	return &copyLog{
		disk:         disk,
		faults:       faults,
		syncSidecars: syncSidecars,
		isAllowed:    func() bool { return true },
		writers:      newGroup[*Move](),
		settlers:     newGroup[struct{}](),
		holds:        map[string]int{},
	}
}

// LogOnlyIf has each copy synced by itself unless isAllowed, as while a build that can't read the
// log may yet run on this disk. It must come before the first copy is staged.
func (f *Floor) LogOnlyIf(isAllowed func() bool) { f.copyLog.isAllowed = isAllowed }

// reserve reports whether the log has room for a copy, and if so takes that.
func (l *copyLog) reserve(m *Move) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	hasRoom := l.active != nil && l.bytes+m.logBytes() <= maxCopyLogBytes
	if hasRoom {
		l.bytes += m.logBytes()
	}
	return hasRoom
}

// append writes the copies that have gathered, and syncs them. It needs the writers' turn.
func (l *copyLog) append(moves []*Move) error {
	segment := l.enter(moves)
	if segment == nil {
		return errLogClosed
	}
	var data []byte
	for i, m := range moves {
		data = append(appendEntryHeader(data, segment.path, i == 0), m.frame...)
		m.frame = nil
	}
	_, err := segment.out.WriteAt(data, segment.size)
	if err == nil {
		err = SyncData(segment.out)
	}
	if err == nil {
		_, err = l.disk.Stat(segment.path) // the disk may have been emptied under a running box
	}
	if err != nil {
		segment.close() // after a failed sync, a later one proves nothing
		return err
	}
	segment.size += int64(len(data))
	for _, m := range moves {
		m.isLogged = true
	}
	return nil
}

// enter counts copies as the active segment's from before they are written, since a write that
// fails may still be found by a start. It returns nil, and frees their room, if none takes them.
func (l *copyLog) enter(moves []*Move) *logSegment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active == nil || l.active.out == nil {
		for _, m := range moves {
			l.bytes -= m.logBytes()
		}
		return nil
	}
	for _, m := range moves {
		l.holdLocked(l.active, m)
	}
	settle := func() { l.faults.note(l.settle()) }
	if l.timer == nil {
		l.timer = time.AfterFunc(SettleAfter, settle)
	}
	if l.bytes > maxCopyLogBytes/2 && l.timer.Stop() {
		go settle()
	}
	return l.active
}

func (l *copyLog) holdLocked(segment *logSegment, m *Move) {
	segment.moves = append(segment.moves, m)
	m.segment = segment
	l.holds[m.From]++
	l.holds[m.To]++
}

// beginRename reports whether a copy's segment has yet to be settled. If so, that waits for renames.Done.
func (l *copyLog) beginRename(segment *logSegment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !segment.isSettling {
		segment.renames.Add(1)
	}
	return !segment.isSettling
}

// letGo returns once the log has nothing of these paths. A nil log has nothing.
func (l *copyLog) letGo(paths ...string) error {
	if l == nil || !l.holdsAny(paths) {
		return nil
	}
	if err := l.settle(); err != nil && l.holdsAny(paths) {
		return err
	}
	return nil
}

func (l *copyLog) holdsAny(paths []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(paths, func(path string) bool { return l.holds[path] > 0 })
}

// beginSegment makes an empty segment ahead of need, so that no copy waits for its folder's sync.
// Its name is random, so that it is no other's, even on a disk that was put back, and no publisher can guess it.
func (l *copyLog) beginSegment() (*logSegment, error) {
	path := fmt.Sprintf("%s/%016x", CopyLogDir, rand.Uint64())
	out, err := l.disk.Create(path)
	if err != nil && l.disk.MakeDir(CopyLogDir) == nil {
		out, err = l.disk.Create(path)
	}
	if err != nil {
		return nil, err
	}
	if err := l.disk.SyncDir(CopyLogDir); err != nil {
		return nil, errors.Join(err, out.Close(), l.disk.Remove(path))
	}
	return &logSegment{path: path, out: out}, nil
}

func (s *logSegment) close() {
	if s.out != nil {
		s.out.Close() // whatever matters was synced
		s.out = nil
	}
}
