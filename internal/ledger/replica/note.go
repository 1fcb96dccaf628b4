package replica

import (
	"math"
	"os"
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
)

// A progressNote is the file at Progress.Note. It shows a disk to be old even if the credentials were put back with it.
// It is only one more sign, so a box does without if it can't be read or written.
type progressNote struct {
	file *os.File // nil if there is none
	// found is the position that it had at the start, until that no longer counts.
	found atomic.Uint64
}

type notedProgress struct {
	Origin   uint64
	Position object.Version
}

func (n *progressNote) open(path string, origin uint64) {
	if path == "" {
		return
	}
	data, _ := os.ReadFile(path)
	if noted, _, _ := cutChecked[notedProgress](data); noted.Origin != 0 && noted.Origin == origin {
		n.found.Store(uint64(noted.Position))
	}
	n.file, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
}

func (n *progressNote) write(origin uint64, position object.Version) {
	if n.file != nil {
		_, _ = n.file.WriteAt(appendChecked(nil, notedProgress{Origin: origin, Position: position}), 0)
	}
}

func (n *progressNote) close() {
	if n.file != nil {
		_ = n.file.Close()
	}
}

// Noted is how far this box had got earlier in this boot of its machine, or the highest position if
// its progress is a copy, which may be of any age, and no note says better. It is zero once a leader has confirmed the
// replica: if that has less, the whole ledger has gone back, and there is nothing to wait for.
func (r *Replica) Noted() object.Version {
	isCopy := &r.progress.birth.isCopy
	if (r.note.found.Load() != 0 || isCopy.Load()) && r.Lease.Within(LeaseTime) {
		r.note.found.Store(0)
		isCopy.Store(false)
	}
	noted := object.Version(r.note.found.Load())
	switch {
	case !isCopy.Load():
	case noted == 0:
		return math.MaxUint64
	case r.Position() >= noted:
		isCopy.Store(false)
	}
	return noted
}
