package store

import (
	"errors"
	"io/fs"
	"slices"
)

// compact frees each segment that is over half garbage, was left short, or has failed a sync. first is called before any is removed.
func (l *sidecarLog) compact(first func() error) error {
	sparse := l.sparseSegments()
	if len(sparse) == 0 {
		return nil
	}
	if err := first(); err != nil {
		return err
	}
	var err error
	for _, segment := range sparse {
		err = errors.Join(err, l.evacuate(segment))
	}
	return err
}

func (l *sidecarLog) sparseSegments() (sparse []uint32) {
	defer l.writers.takeTurn()()
	if l.active != nil {
		if _, err := l.disk.Stat(segmentPath(l.last)); errors.Is(err, fs.ErrNotExist) {
			l.endSegment() // the disk was emptied under a running box
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for segment, live := range l.liveBytes {
		isActive := l.active != nil && segment == l.last
		isWorthMoving := live < segmentBytes/2 || slices.Contains(l.doubted, segment)
		if !isActive && isWorthMoving && !slices.Contains(l.damaged, segment) {
			sparse = append(sparse, segment)
		}
	}
	slices.Sort(sparse)
	return sparse
}

// evacuate copies a segment's live sidecars to the end of the log, and removes it.
func (l *sidecarLog) evacuate(segment uint32) error {
	defer l.writers.takeTurn()()
	var live []frame
	err := l.scan(segment, func(found frame, at slot) {
		if l.slotOf(found.upload) == at {
			live = append(live, found)
		}
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var slots []slot
	if len(live) > 0 {
		slots, err = l.append(live)
		if err != nil {
			return err
		}
	}
	l.mu.Lock()
	for i, at := range slots {
		if l.slotOf(live[i].upload) != (slot{}) {
			l.pointLocked(live[i].upload, at)
		}
	}
	if l.liveBytes[segment] > 0 { // the rest have rotted
		for e := range l.index.all() {
			if e.sidecar.segment == segment {
				l.pointLocked(e.upload, slot{})
			}
		}
	}
	l.mu.Unlock()
	if err := l.disk.Remove(segmentPath(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.liveBytes, segment)
	l.doubted = slices.DeleteFunc(l.doubted, func(other uint32) bool { return other == segment })
	return nil
}

// StraySidecarBytes is how much of the log a compaction would keep, beyond the sidecars of the files that are here. At rest it is zero.
func (f *Floor) StraySidecarBytes() (bytes int64) {
	f.sidecars.mu.Lock()
	defer f.sidecars.mu.Unlock()
	for _, live := range f.sidecars.liveBytes {
		bytes += int64(live)
	}
	for e := range f.index.all() {
		if e.exists() {
			bytes -= int64(e.sidecar.bytes)
		}
	}
	return bytes
}
