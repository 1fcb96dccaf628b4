package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"syscall"

	"harborline.example/tidewater/internal/transport/peer/wire"
)

// LoggedCopies yields the path and the bytes of each copy in a segment of the log. After a power
// cut these are on the disk as surely as its plain files are.
func LoggedCopies(segment []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, c := range parseSegment(segment) {
			if !yield(c.Path, c.Bytes) {
				return
			}
		}
	}
}

// parseSegment stops at the first frame that is torn. To search beyond it could find a frame that
// a publisher has planted in an object's bytes.
func parseSegment(data []byte) (copies []loggedCopy) {
	for {
		frame, _ := checkFrame(data)
		if frame == nil {
			return copies
		}
		data = data[len(frame):]
		c, err := wire.DecodeRow[loggedCopy](frame[frameHeaderBytes:])
		if err == nil && fs.ValidPath(c.Path) {
			copies = append(copies, c)
		}
	}
}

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
		data, err := readSalvaging(l.disk, segment.path, 4*maxCopyLogBytes)
		if err != nil && !isFinal(err) {
			return nil, err
		}
		l.faults.note(err)
		segment.unrestored = parseSegment(data)
		for _, c := range segment.unrestored {
			m := &Move{StagedCopy: StagedCopy{From: c.Path, To: c.Path, Size: int64(len(c.Bytes))}}
			l.holdLocked(segment, m)
			l.bytes += m.logBytes()
			sidecars = append(sidecars, c.sidecar)
		}
		l.faults.note(l.restoreAll(segment))
		// Each settling tries the floor copies again. A kept copy is left to its trusted holder, who fetches what it lacks.
		segment.unrestored = slices.DeleteFunc(segment.unrestored, func(c loggedCopy) bool { return !isFloorPath(c.Path) })
		for _, c := range segment.unrestored {
			l.late = append(l.late, c.Path)
		}
		l.ended = append(l.ended, segment)
	}
	return sidecars, nil
}

// restoreSidecars saves the logged sidecars of the floor copies. Those that are there already may not have been synced.
func (f *Floor) restoreSidecars(logged []sidecar) error {
	logged = slices.DeleteFunc(logged, func(s sidecar) bool { return s.isEmpty() || !f.find(s.Upload).exists() })
	if len(logged) == 0 {
		return nil
	}
	return f.sidecars.put(logged...)
}

func isFloorPath(name string) bool { return path.Dir(name) == floorDir || path.Dir(name) == encodedDir }

// admitLate takes in the floor copies that the start could not restore, once the log has done with them.
func (f *Floor) admitLate() {
	for _, name := range f.copyLog.takeLate() {
		label, isLabel := parseLabel(path.Base(name))
		if isLabel && f.admitRestored(label, name) {
			f.announce(label)
		}
	}
}

func (f *Floor) admitRestored(label Label, name string) (isNew bool) {
	defer f.locks.lock(label.Upload)()
	found := f.disk.sight(name)
	c := f.find(label.Upload)
	switch {
	case errors.Is(found.err, fs.ErrNotExist):
	case c.exists() && c.path() == name: // it was torn at the start
		f.recharge(c, c.charged(), f.footprintOf(found))
	case !slices.ContainsFunc(f.twinsOf(label.Upload), func(twin file) bool { return twin.path() == name }):
		f.admit(label, found, false)
		return true
	}
	return false
}

func (l *copyLog) takeLate() (done []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.late = slices.DeleteFunc(l.late, func(name string) bool {
		if l.holds[name] == 0 {
			done = append(done, name)
		}
		return l.holds[name] == 0
	})
	return done
}

// restoreAll keeps in the segment the copies that may be restored later, as when the disk has room again.
func (l *copyLog) restoreAll(segment *logSegment) (err error) {
	var left []loggedCopy
	for _, c := range segment.unrestored {
		if failure := l.restore(c); failure != nil {
			left = append(left, c)
			err = failure
		}
	}
	segment.unrestored = left
	return err
}

// restore makes a file what the log says, and fails only if a later try may do better.
// Damage that no lost write explains counts against the disk.
func (l *copyLog) restore(c loggedCopy) error {
	found, err := readSalvaging(l.disk, c.Path, int64(len(c.Bytes))+1)
	switch {
	case err == nil && bytes.Equal(found, c.Bytes):
		return nil
	case err == nil && !isUnwritten(found, c.Bytes):
		l.faults.note(fmt.Errorf("%s was corrupt, and has been written again", c.Path))
	default:
		l.faults.note(unlessMissing(err))
	}
	out, err := l.disk.Create(c.Path) // in place, which needs no room: the log stays until the file is synced
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return nil // no power cut takes or makes a folder, so this is a wipe or damage, and stays so
	}
	if err != nil {
		return err
	}
	_, err = out.WriteAt(c.Bytes, 0)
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
