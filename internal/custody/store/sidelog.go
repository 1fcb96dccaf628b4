package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"harborline.example/tidewater/internal/object"
)

// The sidecars of all floor copies share one log, so that a copy costs no second inode or block,
// and copies that are sealed together share one sync. The log is a folder of segments, which only grow.

const (
	// SidecarDir has the segments. Like the catalogue, it is outside the budget.
	SidecarDir = "intents"
	// segmentBytes is where a segment ends. Seals wait while one is compacted, which takes a few milliseconds.
	segmentBytes = 1 << 20
)

// A slot is where a frame lies.
type slot struct{ segment, offset, bytes uint32 }

// A batch is the sidecars that one write and one sync will save.
type batch struct {
	sidecars []sidecar
	// written and err are guarded by the log's turn.
	written bool
	err     error
}

type sidecarLog struct {
	disk Disk

	// turn is held across writes and syncs, and guards the segment that is being written.
	turn        chan struct{}
	active      File // nil until this run first writes, and after a failure
	activeBytes uint32
	last        uint32 // the highest segment's number

	mu      sync.Mutex // never held across I/O
	pending *batch
	slots   map[object.UploadID]slot
	// liveBytes has every segment that could be read, and how much of it the slots point to.
	liveBytes map[uint32]uint32
}

func segmentPath(segment uint32) string { return fmt.Sprintf("%s/%d", SidecarDir, segment) }

// scan visits each intact frame of a segment.
func (l *sidecarLog) scan(segment uint32, visit func(sidecar, slot)) error {
	stamp, err := l.disk.Stat(segmentPath(segment))
	if err != nil {
		return err
	}
	const longestSegmentBytes = 64 * segmentBytes // far more than a last batch can add
	data := make([]byte, min(stamp.Bytes, longestSegmentBytes))
	if err := ReadFull(l.disk, segmentPath(segment), data, 0); err != nil {
		return err
	}
	for offset := 0; ; {
		skipped := bytes.Index(data[offset:], []byte(frameMagic))
		if skipped < 0 {
			return nil
		}
		offset += skipped
		s, length := decodeFrame(data[offset:])
		if length > 0 {
			visit(s, slot{segment: segment, offset: uint32(offset), bytes: uint32(length)})
		}
		offset += max(length, 1)
	}
}

// openSidecars finds the sidecars of the uploads that are wanted. The log is usable even with an error: a segment that can't be read is left alone.
func openSidecars(disk Disk, isWanted func(object.UploadID) bool) (*sidecarLog, error) {
	l := &sidecarLog{disk: disk, turn: make(chan struct{}, 1), slots: map[object.UploadID]slot{}, liveBytes: map[uint32]uint32{}}
	segments, err := l.listSegments()
	for _, segment := range segments {
		l.liveBytes[segment] = 0
		unreadable := l.scan(segment, func(s sidecar, at slot) {
			if isWanted(s.Upload) {
				l.pointLocked(s.Upload, at)
			}
		})
		if unreadable != nil {
			delete(l.liveBytes, segment)
		}
		err = errors.Join(err, unreadable)
	}
	return l, err
}

// listSegments gives them in order, and moves last past them all.
func (l *sidecarLog) listSegments() (segments []uint32, err error) {
	if err := l.disk.MakeDir(SidecarDir); err != nil {
		return nil, err
	}
	names, err := l.disk.List(SidecarDir)
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 31)
		if segmentPath(uint32(number)) == SidecarDir+"/"+name {
			segments = append(segments, uint32(number))
			l.last = max(l.last, uint32(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// pointLocked makes a slot an upload's, in place of any other. The zero slot is none.
func (l *sidecarLog) pointLocked(upload object.UploadID, at slot) {
	if old, exists := l.slots[upload]; exists {
		l.liveBytes[old.segment] -= old.bytes
		delete(l.slots, upload)
	}
	if at.bytes > 0 {
		l.slots[upload] = at
		l.liveBytes[at.segment] += at.bytes
	}
}

func (l *sidecarLog) slotOf(upload object.UploadID) slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots[upload]
}

// get reads an upload's sidecar, which has only the id if there is none that can be read.
func (l *sidecarLog) get(upload object.UploadID) sidecar {
	for at, tried := l.slotOf(upload), (slot{}); at.bytes > 0 && at != tried; at = l.slotOf(upload) { // a compaction may move it
		tried = at
		frame := make([]byte, at.bytes)
		if ReadFull(l.disk, segmentPath(at.segment), frame, int64(at.offset)) != nil {
			continue
		}
		if s, length := decodeFrame(frame); length > 0 && s.Upload == upload {
			return s
		}
	}
	return sidecar{Upload: upload}
}

// drop forgets an upload's sidecar. A compaction frees its bytes.
func (l *sidecarLog) drop(upload object.UploadID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pointLocked(upload, slot{})
}

func (l *sidecarLog) takeTurn() (leave func()) {
	l.turn <- struct{}{}
	return func() { <-l.turn }
}

// put saves sidecars durably, together with all others that are waiting. The caller keeps their uploads from other changes.
func (l *sidecarLog) put(sidecars ...sidecar) error {
	l.mu.Lock()
	if l.pending == nil {
		l.pending = new(batch)
	}
	b := l.pending
	b.sidecars = append(b.sidecars, sidecars...)
	l.mu.Unlock()

	defer l.takeTurn()()
	if b.written {
		return b.err
	}
	l.mu.Lock()
	l.pending = nil
	l.mu.Unlock()
	var slots []slot
	slots, b.err = l.append(b.sidecars)
	b.written = true
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, at := range slots {
		l.pointLocked(b.sidecars[i].Upload, at)
	}
	return b.err
}

// append writes and syncs sidecars, and says where. It needs the turn.
func (l *sidecarLog) append(sidecars []sidecar) ([]slot, error) {
	if l.activeBytes >= segmentBytes {
		l.endSegment()
	}
	if l.active == nil {
		if err := l.beginSegment(); err != nil {
			return nil, err
		}
	}
	var data []byte
	var slots []slot
	for _, s := range sidecars {
		frame := encodeFrame(s)
		slots = append(slots, slot{segment: l.last, offset: l.activeBytes + uint32(len(data)), bytes: uint32(len(frame))})
		data = append(data, frame...)
	}
	_, err := l.active.WriteAt(data, int64(l.activeBytes))
	if err == nil {
		err = l.active.Sync()
	}
	if err != nil {
		l.endSegment() // after a failed sync, a later one proves nothing
		return nil, err
	}
	l.activeBytes += uint32(len(data))
	return slots, nil
}

func (l *sidecarLog) beginSegment() error {
	if _, err := l.listSegments(); err != nil { // the folder may have been unreadable at the start, or emptied since
		return err
	}
	l.last++
	out, err := l.disk.Create(segmentPath(l.last))
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.liveBytes[l.last] = 0
	l.mu.Unlock()
	if err := l.disk.SyncDir(SidecarDir); err != nil {
		return errors.Join(err, out.Close())
	}
	l.active = out
	return nil
}

func (l *sidecarLog) endSegment() {
	if l.active != nil {
		l.active.Close() // whatever matters was synced
	}
	l.active = nil
	l.activeBytes = 0
}
