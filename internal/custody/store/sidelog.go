package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The sidecars of all floor copies share one log, so that a copy costs no second inode or block,
// and copies that are sealed together share one sync. The log is a folder of segments, which only grow.

const (
	// SidecarDir has the segments. Like the catalogue, it is outside the budget.
	SidecarDir = "intents"
	// segmentBytes is where a segment ends. Seals wait while one is compacted, which takes a few milliseconds.
	segmentBytes = 1 << 20
)

// A slot is where a frame lies. The zero slot is none.
type slot struct{ segment, offset, bytes uint32 }

// A frame is an upload's sidecar as the log has it.
type frame struct {
	upload object.UploadID
	data   []byte
	// isLogged is set if the log of small copies has it too, so that it needs no sync yet.
	isLogged bool
}

type sidecarLog struct {
	// unsaved has, by upload, those that a start found in the log of small copies, and could not write.
	unsaved sync.Map

	disk  Disk
	index *index
	// damaged are the segments that could not be read whole at the start. No compaction touches them.
	damaged []uint32

	// writers' turn is held across writes and syncs, and guards the segment that is being written.
	writers     *group[frame]
	active      File // nil until this run first writes, and after a failure
	activeBytes uint32
	isUnsynced  bool
	last        uint32 // the highest segment's number
	// doubted are the segments that have failed a sync, so that only memory may have their last frames.
	doubted []uint32

	mu sync.Mutex // held while a slot changes, and never across I/O
	// liveBytes has every segment, and how much of it the slots point to.
	liveBytes map[uint32]uint32
}

func segmentPath(segment uint32) string { return fmt.Sprintf("%s/%d", SidecarDir, segment) }

// scan visits each intact frame of a segment, even if it fails for a bad sector.
func (l *sidecarLog) scan(segment uint32, visit func(frame, slot)) error {
	const longestSegmentBytes = 64 * segmentBytes // far more than a last batch can add
	data, err := readSalvaging(l.disk, segmentPath(segment), longestSegmentBytes)
	for offset := 0; ; {
		skipped := bytes.Index(data[offset:], []byte(frameMagic))
		if skipped < 0 {
			return err
		}
		offset += skipped
		intact, upload := checkFrame(data[offset:])
		if intact != nil {
			visit(frame{upload: upload, data: intact}, slot{segment: segment, offset: uint32(offset), bytes: uint32(len(intact))})
		}
		offset += max(len(intact), 1)
	}
}

// openSidecars finds the sidecars of the uploads that have files. The log is usable even with an error: a segment that can't be read is left alone.
func openSidecars(disk Disk, x *index) (*sidecarLog, error) {
	l := &sidecarLog{disk: disk, index: x, writers: newGroup[frame](), liveBytes: map[uint32]uint32{}}
	segments, err := l.listSegments()
	for _, segment := range segments {
		l.liveBytes[segment] = 0
		unreadable := l.scan(segment, func(found frame, at slot) {
			if x.get(found.upload).exists() {
				l.pointLocked(found.upload, at)
			}
		})
		if unreadable != nil {
			l.damaged = append(l.damaged, segment)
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

// pointLocked makes a slot an upload's, in place of any other.
func (l *sidecarLog) pointLocked(upload object.UploadID, at slot) {
	var old slot
	l.index.edit(upload, func(e file) file {
		old = e.sidecar
		e.sidecar = at
		return e
	})
	if old.bytes > 0 {
		l.liveBytes[old.segment] -= old.bytes
	}
	if at.bytes > 0 {
		l.liveBytes[at.segment] += at.bytes
	}
}

func (l *sidecarLog) slotOf(upload object.UploadID) slot { return l.index.get(upload).sidecar }

// get reads an upload's sidecar, which has only the id if there is none that can be read.
func (l *sidecarLog) get(upload object.UploadID) sidecar {
	for at, tried := l.slotOf(upload), (slot{}); at.bytes > 0 && at != tried; at = l.slotOf(upload) { // a compaction may move it
		tried = at
		data := make([]byte, at.bytes)
		if ReadFull(l.disk, segmentPath(at.segment), data, int64(at.offset)) != nil {
			continue
		}
		intact, owner := checkFrame(data)
		if intact == nil || owner != upload {
			continue
		}
		if s, err := wire.DecodeRow[sidecar](intact[frameHeaderBytes:]); err == nil {
			return s
		}
	}
	if s, isUnsaved := l.unsaved.Load(upload); isUnsaved {
		return s.(sidecar)
	}
	return sidecar{Upload: upload}
}

// drop forgets an upload's sidecar. A compaction frees its bytes.
func (l *sidecarLog) drop(upload object.UploadID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pointLocked(upload, slot{})
}

// put saves sidecars durably, together with all others that are waiting. The caller keeps their uploads from other changes.
func (l *sidecarLog) put(sidecars ...sidecar) error {
	frames := make([]frame, len(sidecars))
	for i, s := range sidecars {
		frames[i] = frame{upload: s.Upload, data: encodeFrame(s)}
	}
	return l.write(frames)
}

// putLogged is put for a sidecar that the log of small copies is about to take. It is durable after sync.
func (l *sidecarLog) putLogged(s sidecar) error {
	return l.write([]frame{{upload: s.Upload, data: encodeFrame(s), isLogged: true}})
}

func (l *sidecarLog) sync() error {
	defer l.writers.takeTurn()()
	return l.syncActive()
}

// syncActive needs the turn.
func (l *sidecarLog) syncActive() error {
	if !l.isUnsynced {
		return nil
	}
	l.isUnsynced = false
	err := l.active.Sync()
	if err != nil {
		l.doubted = append(l.doubted, l.last)
		l.endSegment() // after a failed sync, a later one proves nothing
	}
	return err
}

func (l *sidecarLog) write(frames []frame) error {
	return l.writers.join(frames, func(frames []frame) error {
		slots, err := l.append(frames)
		l.mu.Lock()
		defer l.mu.Unlock()
		for i, at := range slots {
			l.pointLocked(frames[i].upload, at)
		}
		return err
	})
}

// append writes frames, syncs them unless all are logged, and says where they are. It needs the turn.
func (l *sidecarLog) append(frames []frame) ([]slot, error) {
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
	for _, f := range frames {
		slots = append(slots, slot{segment: l.last, offset: l.activeBytes + uint32(len(data)), bytes: uint32(len(f.data))})
		data = append(data, f.data...)
	}
	_, err := l.active.WriteAt(data, int64(l.activeBytes))
	if err != nil {
		l.endSegment()
		return nil, err
	}
	l.isUnsynced = true
	if slices.ContainsFunc(frames, func(f frame) bool { return !f.isLogged }) {
		if err := l.syncActive(); err != nil {
			return nil, err
		}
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
	_ = l.syncActive() // a logged copy can do without
	if l.active != nil {
		l.active.Close() // whatever matters was synced
	}
	l.active = nil
	l.activeBytes = 0
}
