package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// maxSyncedSingly is how many files are written out by their own syncs. For more, it is cheaper to
	// have the file system write all its changes first.
	maxSyncedSingly = 64
	// renameWait is how long a settling waits for the copies that have just been logged to get their names.
	renameWait = 100 * time.Millisecond
	// A sync of the file system is given up after fileSystemWait, and not tried again for fileSystemRest.
	// Other programs' writes can make it take half a minute, and removals wait for a settling.
	fileSystemWait = time.Second
	fileSystemRest = time.Minute
	// closeWait is ample for one settling on a disk that is well.
	closeWait = 2 * time.Second
)

// Settle makes every small copy durable as a plain file, and empties their log.
func (f *Floor) Settle() error { return f.faults.note(f.copyLog.settle()) }

// Close settles the log, so that a stopped box has all its copies in plain files. It gives up on a
// disk that hangs, and leaves that to the next start.
func (f *Floor) Close() error {
	settled := make(chan error, 1)
	go func() { settled <- f.Settle() }()
	select {
	case err := <-settled:
		return err
	case <-time.After(closeWait):
		return ErrStalled
	}
}

// settle returns once the log has nothing that it had before the call. After an error it still may.
func (l *copyLog) settle() error {
	return l.settlers.join(nil, func([]struct{}) error {
		var err error
		for _, segment := range l.endActive() {
			err = errors.Join(err, l.settleSegment(segment))
		}
		return err
	})
}

// endActive replaces the active segment, unless that is empty, and lists those that have ended.
func (l *copyLog) endActive() []*logSegment {
	l.mu.Lock()
	isEmpty := l.active != nil && len(l.active.moves) == 0
	ended := slices.Clone(l.ended)
	l.mu.Unlock()
	if isEmpty {
		return ended
	}
	next, _ := l.beginSegment() // with none, as on a full disk, copies go without until the next settling
	defer l.writers.takeTurn()()
	if l.active != nil {
		l.active.close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active != nil {
		l.ended = append(l.ended, l.active)
	}
	l.active = next
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
	return slices.Clone(l.ended)
}

// settleSegment syncs the files of a segment that has ended, and then removes it for good.
func (l *copyLog) settleSegment(segment *logSegment) error {
	l.awaitRenames(segment)
	syncUnrenamed(segment)
	if err := l.restoreLate(segment); err != nil {
		return err
	}
	l.rewriteFailed(segment)
	if err := l.syncFiles(segment.moves); err != nil {
		return err
	}
	l.faults.note(l.syncSidecars()) // a copy can do without
	if err := unlessMissing(l.disk.Remove(segment.path)); err != nil {
		return err
	}
	if err := unlessMissing(l.disk.SyncDir(CopyLogDir)); err != nil {
		return err
	}
	l.forget(segment)
	return nil
}

// awaitRenames returns once no more of a segment's copies can get their names unsynced. The wait is
// bounded, since a copy's owner may be behind a lock whose holder waits for this settling.
func (l *copyLog) awaitRenames(segment *logSegment) {
	ctx, cancel := context.WithTimeout(context.Background(), renameWait)
	defer cancel()
	for _, m := range segment.moves {
		if m.underWay != nil {
			select {
			case <-m.underWay:
			case <-ctx.Done():
			}
		}
	}
	l.mu.Lock()
	segment.isSettling = true
	l.mu.Unlock()
	segment.renames.Wait()
}

// syncUnrenamed syncs the copies that are late for their names. Their owners hear of any failure.
func syncUnrenamed(segment *logSegment) {
	var syncs errgroup.Group
	syncs.SetLimit(maxFileSyncs / 2)
	for _, m := range segment.moves {
		if m.isLogged && !m.isRenamedUnsynced.Load() {
			syncs.Go(m.syncOnce)
		}
	}
	_ = syncs.Wait()
}

// rewriteFailed writes again, from the log, each file whose writes may have failed. A kernel gives
// up the writes that it has reported as failed, so a second sync alone would succeed without them.
func (l *copyLog) rewriteFailed(segment *logSegment) {
	failed := slices.Clone(segment.moves)
	if !segment.isDoubted.Swap(false) {
		failed = slices.DeleteFunc(failed, func(m *Move) bool { return m.failure == nil })
	}
	if len(failed) == 0 {
		return
	}
	data, readErr := readSalvaging(l.disk, segment.path, maxSegmentBytes)
	logged := maps.Collect(LoggedCopies(segment.path, data))
	for _, m := range failed {
		m.failure = cmp.Or(readErr, errLogCorrupt)
		if content, isLogged := logged[m.To]; isLogged {
			m.failure = writeFile(l.disk.Edit, m.To, content)
		}
	}
}

// doubtAll has every file that is now logged written again before it is settled. A kernel keeps a
// file's failure only while it has the file in memory, so one failure puts the others in doubt.
func (l *copyLog) doubtAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, segment := range l.ended {
		segment.isDoubted.Store(true)
	}
	if l.active != nil {
		l.active.isDoubted.Store(true)
	}
}

// syncFiles makes some files and their names durable. Only a file's own sync vouches for it. A file that fails or is out
// of sight while its folder is sound is given up, and its owner is told, so that one bad file keeps no other in the log.
func (l *copyLog) syncFiles(moves []*Move) error {
	if len(moves) > maxSyncedSingly {
		l.writeBack()
	}
	folders := map[string]bool{}
	var syncs errgroup.Group
	syncs.SetLimit(maxFileSyncs / 2) // which leaves some for the log
	for _, m := range moves {
		folders[path.Dir(m.To)] = true
		syncs.Go(func() error {
			err := l.disk.syncFile(m.To)
			m.failure = cmp.Or(m.failure, err)
			return unlessMissing(err)
		})
	}
	if syncs.Wait() != nil {
		l.doubtAll()
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		if err := unlessMissing(l.disk.SyncDir(folder)); err != nil {
			return err
		}
	}
	for _, m := range moves {
		if m.failure == nil {
			continue
		}
		if !isFinal(m.failure) {
			return m.failure
		}
		l.faults.note(unlessMissing(m.failure))
		if m.OnUnsynced != nil && m.isRenamedUnsynced.Load() {
			m.OnUnsynced()
		}
	}
	return nil
}

// isFinal reports whether an error lies in one file, and would not pass with room, time or a remount.
func isFinal(err error) bool {
	return durable.FileAtFault(err) && !errors.Is(err, ErrDisplaced) && !errors.Is(err, ErrStalled) && !durable.IsUnwritable(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (l *copyLog) forget(segment *logSegment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = slices.DeleteFunc(l.ended, func(s *logSegment) bool { return s == segment })
	for _, m := range segment.moves {
		l.bytes -= m.logBytes()
		for _, path := range []string{m.From, m.To} {
			l.holds[path]--
			if l.holds[path] == 0 {
				delete(l.holds, path)
			}
		}
	}
}

// tidy tries again whatever a settling has left undone.
func (l *copyLog) tidy() error {
	l.mu.Lock()
	isUndone := l.active == nil || len(l.ended) > 0
	l.mu.Unlock()
	if !isUndone {
		return nil
	}
	return l.settle()
}

// SyncFile makes a file and its name durable.
func SyncFile(disk Disk, name string) error {
	w := Watch(disk)
	return errors.Join(w.syncFile(name), w.SyncDir(path.Dir(name)))
}

func (w *Watchdog) syncFile(path string) error {
	file, err := w.openToWrite(path, w.Disk.Open)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// A backWriter is a Disk that can write all its changes at once, after which a file's sync has little to do.
type backWriter interface {
	// WriteBack proves nothing about any file: Linux reports a failure to only one such call, whoever makes it.
	WriteBack()
}

// writeBack waits a while for the disk to write all its changes. It needs the settlers' turn.
func (l *copyLog) writeBack() {
	disk, canWriteBack := l.disk.Disk.(backWriter)
	if !canWriteBack || time.Now().Before(l.fileSystemRestEnds) || !l.isSyncingFileSystem.CompareAndSwap(false, true) {
		return
	}
	done := make(chan struct{})
	go func() {
		disk.WriteBack()
		l.isSyncingFileSystem.Store(false)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(fileSystemWait):
		l.fileSystemRestEnds = time.Now().Add(fileSystemRest)
	}
}
