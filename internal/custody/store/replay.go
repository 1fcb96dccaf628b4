package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"

	"harborline.example/tidewater/internal/object"
)

// replay takes over the segments that the last process left, puts back the files that a power cut
// took, and returns their sidecars. It fails only for a segment that may be readable at the next try.
func (l *copyLog) replay() (sidecars []sidecar, _ error) {
	names, err := ListAtStart(l.disk, CopyLogDir)
	if err != nil && !isFinal(err) {
		return nil, err
	}
	l.faults.note(err)
	for _, name := range names {
		segment := &logSegment{path: CopyLogDir + "/" + name}
		data, err := readSalvaging(l.disk, segment.path, maxSegmentBytes)
		if err != nil && !isFinal(err) {
			return nil, err
		}
		l.faults.note(err)
		copies, hasRotted := parseSegment(segment.path, data)
		if hasRotted {
			l.faults.note(fmt.Errorf("read %s: %w", segment.path, errLogCorrupt))
		}
		for _, c := range copies {
			m := &Move{StagedCopy: StagedCopy{From: c.Path, To: c.Path, Size: int64(len(c.Bytes))}}
			m.OnUnsynced = func() { l.unsynced.add(m.To) }
			m.isRenamedUnsynced.Store(true)
			l.holdLocked(segment, m)
			l.bytes += m.logBytes()
			sidecars = append(sidecars, c.sidecar)
			if !l.isWhole(c) && l.faults.note(l.restore(c.Path, c.Bytes)) != nil && l.willBeCounted(c.Path) {
				l.unrestored.Store(c.Path, c.Bytes)
			}
		}
		l.ended = append(l.ended, segment)
	}
	return sidecars, nil
}

// unsyncedReplays are the copies that a start took over from the log, and that then failed their syncs.
type unsyncedReplays struct {
	mu    sync.Mutex
	paths []string
	hooks []func(path string)
}

func (u *unsyncedReplays) add(path string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.paths = append(u.paths, path)
	for _, hook := range u.hooks {
		hook(path)
	}
}

// OnUnsyncedReplay has a hook hear of each such copy on a disk whose Floor is open, even if it has failed already. The hook must not block.
func OnUnsyncedReplay(disk Disk, hook func(path string)) {
	l := Watch(disk).copyLog.Load()
	if l == nil {
		return
	}
	l.unsynced.mu.Lock()
	defer l.unsynced.mu.Unlock()
	l.unsynced.hooks = append(l.unsynced.hooks, hook)
	for _, path := range l.unsynced.paths {
		hook(path)
	}
}

// condemnUnsynced stops the floor copy at a path from counting.
func (f *Floor) condemnUnsynced(name string) {
	label, _ := parseLabel(path.Base(name))
	if c := f.find(label.Upload); c.exists() && c.path() == name {
		f.amend(c, func(c *file) { c.mark(unreadable|unreported, true) })
	}
}

// restoreSidecars saves the logged sidecars of the floor copies. Those that are there already may not have been synced.
func (f *Floor) restoreSidecars(logged []sidecar) error {
	logged = slices.DeleteFunc(logged, func(s sidecar) bool { return s.isEmpty() || !f.find(s.Upload).exists() })
	if len(logged) == 0 {
		return nil
	}
	err := f.sidecars.put(logged...)
	if err != nil {
		for _, s := range logged {
			f.sidecars.unsaved.Store(s.Upload, s)
		}
	}
	return err
}

// saveUnsavedSidecars tries those again that the start could not save. Without its intent, a file of unknown fate would lose its name.
func (f *Floor) saveUnsavedSidecars() error {
	for upload := range f.sidecars.unsaved.Range {
		err := f.amendSidecar(upload.(object.UploadID), func(*sidecar) bool { return true })
		if err != nil && f.find(upload.(object.UploadID)).exists() {
			return err
		}
		f.sidecars.unsaved.Delete(upload)
	}
	return nil
}

func isFloorPath(name string) bool { return path.Dir(name) == floorDir || path.Dir(name) == encodedDir }

// willBeCounted is false of a kept copy that has no file at all. Its trusted holder fetches what it lacks.
func (l *copyLog) willBeCounted(name string) bool {
	_, err := l.disk.Stat(name)
	return isFloorPath(name) || !errors.Is(err, fs.ErrNotExist)
}

// admitUnrestored takes in the floor copies that are only in the log, as on a disk that has come back read-only.
func (f *Floor) admitUnrestored() {
	for name := range f.copyLog.unrestored.Range {
		label, isLabel := parseLabel(path.Base(name.(string)))
		found := f.disk.sight(name.(string))
		if c := f.find(label.Upload); c.exists() && c.path() == name { // its file is torn
			f.recharge(c, c.charged(), f.footprintOf(found))
		} else if isLabel && isFloorPath(name.(string)) {
			f.admit(label, found, false)
		}
	}
}

// standIn gives the bytes of a file that has yet to be restored. A nil log has none.
func (l *copyLog) standIn(name string) (content []byte, isUnrestored bool) {
	if l == nil {
		return nil, false
	}
	value, isUnrestored := l.unrestored.Load(name)
	content, _ = value.([]byte)
	return content, isUnrestored
}

// restoreLate tries again the files of a segment that the start could not restore.
func (l *copyLog) restoreLate(segment *logSegment) error {
	for _, m := range segment.moves {
		content, isUnrestored := l.standIn(m.To)
		if !isUnrestored {
			continue
		}
		if err := l.restore(m.To, content); err != nil {
			return err
		}
		l.unrestored.Delete(m.To)
	}
	return nil
}

// isWhole reports whether a file is what the log says. Damage that no lost write explains counts against the disk.
func (l *copyLog) isWhole(c loggedCopy) bool {
	l.disk.uncache(c.Path) // memory may have writes that the last process's sync failed to save
	found, err := readSalvaging(l.disk, c.Path, int64(len(c.Bytes))+1)
	if err != nil {
		l.faults.note(unlessMissing(err))
		return false
	}
	if !isUnwritten(found, c.Bytes) {
		l.faults.note(fmt.Errorf("%s was corrupt, and is written again from the log", c.Path))
	}
	return bytes.Equal(found, c.Bytes)
}

// restore writes a file in place, which needs no room. It fails only if a later try may do better.
func (l *copyLog) restore(name string, content []byte) error {
	err := writeFile(l.disk.Create, name, content)
	if errors.Is(err, fs.ErrNotExist) { // no power cut takes a folder, so it was wiped, and stays so
		return nil
	}
	if !isFinal(err) {
		return err
	}
	const probe = stagingDir + "/probe"
	if writeFile(l.disk.Create, probe, nil) != nil || l.disk.Remove(probe) != nil {
		return err
	}
	l.faults.note(err) // the disk works, so the damage is this file's, and is left to repair
	return nil
}

func writeFile(open func(string) (File, error), name string, content []byte) error {
	out, err := open(name)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(content, 0)
	return errors.Join(err, out.Close())
}

// isUnwritten reports whether a file differs from some bytes only by what was never written to it.
func isUnwritten(found, want []byte) bool {
	if len(found) > len(want) {
		return false
	}
	for i, b := range found {
		if b != 0 && b != want[i] {
			return false
		}
	}
	return true
}

// readSalvaging reads up to so many bytes of a file. It gives zeros for a bad sector, with the error.
func readSalvaging(disk Disk, path string, maxBytes int64) ([]byte, error) {
	stamp, err := disk.Stat(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(stamp.Bytes, maxBytes))
	err = ReadFull(disk, path, data, 0)
	if errors.Is(err, ErrStalled) {
		return nil, err
	}
	for offset := 0; errors.Is(err, syscall.EIO) && offset < len(data); offset += BlockBytes {
		block := data[offset:min(offset+BlockBytes, len(data))]
		if errors.Is(ReadFull(disk, path, block, int64(offset)), ErrStalled) {
			return nil, err
		}
	}
	return data, err
}
