package store

import (
	"path"
	"sync"
	"sync/atomic"
)

// A StagedCopy is a whole, verified file that is about to get its final name.
type StagedCopy struct {
	File     File
	Size     int64
	From, To string
	// OnUnsynced is called if the file fails its sync, after the move has ended. It must not block.
	OnUnsynced func()
}

// A Move gives a staged copy its name, durably: by the log of small copies if that takes it, and
// otherwise by syncing the file and then its folder. The caller goes on with Rename and Finish, or
// else removes the staged file.
type Move struct {
	StagedCopy
	disk *Watchdog
	// frame is what is about to be appended, and segment is set from just before that.
	frame   []byte
	segment *logSegment
	// isLogged is set, in the writers' turn, once the log has the copy.
	isLogged bool
	// synced has a value unless the file is being synced by its handle: nil, or what came of that.
	synced chan *error
	// underWay is closed by arrive, once the log has refused the copy or its rename has been tried.
	underWay chan struct{}
	arrive   func()
	// isRenamedUnsynced is set if the file has got its name on the strength of the log.
	isRenamedUnsynced atomic.Bool
	// failure is why the settlings so far have not synced the file. It is guarded by the settlers' turn.
	failure error
	// folder is set once the file has been renamed.
	folder string
}

// IsSmall reports whether a copy of so many bytes needs no sync of its own before a move.
func IsSmall(size int64) bool { return size <= maxLoggedBytes }

func (m *Move) logBytes() int64 { return m.Size + loggedOverheadBytes }

// BeginMove makes a staged copy's bytes durable. Moves that are under way together share their
// syncs, so hold no lock that others need.
func BeginMove(disk Disk, c StagedCopy) (*Move, error) {
	m := &Move{StagedCopy: c, disk: Watch(disk)}
	if m.log(sidecar{}) {
		return m, nil
	}
	return m, c.File.Sync()
}

// log reports whether the log has taken the copy, with a sidecar.
func (m *Move) log(side sidecar) bool {
	l := m.disk.copyLog.Load()
	if l == nil || !l.isAllowed() || !IsSmall(m.Size) || l.letGo(m.To) != nil || l.removals.syncIfRoomIsReused(m.disk) != nil {
		return false
	}
	content := make([]byte, m.Size)
	if n, _ := m.File.ReadAt(content, 0); n < len(content) || !l.reserve(m) {
		return false
	}
	m.frame = encodeFrame(loggedCopy{sidecar: side, Path: m.To, Bytes: content})
	m.underWay = make(chan struct{})
	m.arrive = sync.OnceFunc(func() { close(m.underWay) })
	m.synced = make(chan *error, 1)
	m.synced <- nil
	if l.writers.join([]*Move{m}, l.append) != nil {
		m.arrive()
	}
	return m.isLogged
}

// Rename moves the file, to a path that need not be the one that was foreseen. It may be repeated
// after an error. To the foreseen one it waits for no sync, so the caller may hold a lock.
func (m *Move) Rename(to string) error {
	m.folder = path.Dir(to)
	if !m.isLogged {
		return m.disk.Rename(m.From, to)
	}
	if to != m.To {
		m.arrive()
		if err := m.syncOnce(); err != nil {
			return err
		}
		return m.disk.Rename(m.From, to)
	}
	defer m.arrive()
	if !m.disk.copyLog.Load().beginRename(m.segment) {
		return m.disk.rename(m.From, to) // the settling syncs the file before it drops the log
	}
	defer m.segment.renames.Done()
	err := m.disk.rename(m.From, to)
	m.isRenamedUnsynced.Store(err == nil)
	return err
}

// syncOnce syncs a logged copy by its handle, for its owner and for the settling. A kernel would tell only one of them of a failure.
func (m *Move) syncOnce() error {
	result := <-m.synced
	if result == nil {
		result = new(m.File.Sync())
	}
	m.synced <- result
	return *result
}

// Finish returns once the file and its new name are durable.
func (m *Move) Finish() error {
	if m.isRenamedUnsynced.Load() {
		return nil
	}
	if m.isLogged {
		if err := m.syncOnce(); err != nil {
			return err
		}
	}
	return m.disk.SyncDir(m.folder)
}
