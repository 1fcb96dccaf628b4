package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// compact frees each segment that is over half garbage, or was left short. first is called before any is removed.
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
	defer l.takeTurn()()
	if l.active != nil {
		if _, err := l.disk.Stat(segmentPath(l.last)); errors.Is(err, fs.ErrNotExist) {
			l.endSegment() // the disk was emptied under a running box
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for segment, live := range l.liveBytes {
		isActive := l.active != nil && segment == l.last
		if !isActive && live < segmentBytes/2 {
			sparse = append(sparse, segment)
		}
	}
	slices.Sort(sparse)
	return sparse
}

// evacuate copies a segment's live sidecars to the end of the log, and removes it.
func (l *sidecarLog) evacuate(segment uint32) error {
	defer l.takeTurn()()
	var live []sidecar
	err := l.scan(segment, func(s sidecar, at slot) {
		if l.slotOf(s.Upload) == at {
			live = append(live, s)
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
		if _, wanted := l.slots[live[i].Upload]; wanted {
			l.pointLocked(live[i].Upload, at)
		}
	}
	if l.liveBytes[segment] > 0 { // the rest have rotted
		maps.DeleteFunc(l.slots, func(_ object.UploadID, at slot) bool { return at.segment == segment })
		l.liveBytes[segment] = 0
	}
	l.mu.Unlock()
	if err := l.disk.Remove(segmentPath(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.liveBytes, segment)
	return nil
}
