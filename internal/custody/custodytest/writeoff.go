package custodytest

import (
	"context"
	"iter"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// ForgetWriteOffs has the log list none, as before format 6, or once they have made way for later ones.
func (l *Log) ForgetWriteOffs() { l.forgetsWriteOffs.Store(true) }

func (v *view) EndingOf(upload object.UploadID, _ object.Version) ledger.Ending {
	position := v.Position()
	_, isReported := v.log.writtenOff.Load(upload)
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	isByPublisher := func(c ledger.Change) bool { return c.Erased && !c.ByRule && c.Record.Upload == upload }
	switch {
	case v.log.forgetsWriteOffs.Load():
		return ledger.EndedUnknown
	case isReported || slices.ContainsFunc(v.log.changes[:min(len(v.log.changes), int(position))], isByPublisher):
		return ledger.WrittenOff
	}
	return ledger.EndedByNoPublisher
}

func (v *view) LastErasureByRule() (last object.Version) {
	position := v.Position()
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	for i, c := range v.log.changes[:min(len(v.log.changes), int(position))] {
		if c.ByRule {
			last = object.Version(i + 1)
		}
	}
	return last
}

func (v *view) WriteOff(_ context.Context, uploads []object.UploadID) error {
	for _, upload := range uploads {
		v.log.writtenOff.Store(upload, true)
	}
	return nil
}

// TakeSnapshot has a box skip to the end of the log. Its watchers hear of that only after a delay, as on a slow disk.
func (n *Network) TakeSnapshot(name roster.Box, delay time.Duration) {
	v := n.Box(name).view
	v.isBeingReplaced.Store(true)
	defer v.isBeingReplaced.Store(false)
	v.log.mu.Lock()
	v.mu.Lock()
	for int(v.position) < len(v.log.changes) {
		v.applyNextLocked(v.log)
	}
	v.mu.Unlock()
	v.log.mu.Unlock()
	time.Sleep(delay)
	for _, watch := range v.watchers {
		watch(ledger.Change{Reset: true, Roster: true})
	}
}

func (v *view) ReadableFiles() iter.Seq[object.FloorFile] {
	var files []object.FloorFile
	for _, set := range v.Copysets() {
		files = append(files, v.Contents(set.ID)...)
	}
	return slices.Values(slices.DeleteFunc(files, func(f object.FloorFile) bool { return !v.IsReadable(f.Version) }))
}

func (v *view) IsReadable(version object.Version) bool {
	rec, found := v.Lookup(version)
	return found && !rec.Staged
}

// RunOutOfRoom has a box's ledger say that it has no room, or has some again.
func (n *Network) RunOutOfRoom(name roster.Box, isOut bool) {
	n.Box(name).view.isOutOfRoom.Store(isOut)
}

func (v *view) IsOutOfRoom() bool { return v.isOutOfRoom.Load() }

// Headroom is a ledger's that needs little.
func (v *view) Headroom() int64 { return 100_000 }
