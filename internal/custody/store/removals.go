package store

import (
	"path"
	"sync"
	"sync/atomic"
)

// A removal is not synced, so a power cut may bring its file back. If a logged copy has taken that
// room, the start would overfill the disk as it restored the copy. A disk nearly always has more
// room free than has lately been given back, so the log seldom waits for this.

// removals are those that may not have been synced.
type removals struct {
	budget *Budget
	// folders has the name of each in which there has been any.
	folders sync.Map
	// synced is as much of the budget's freed bytes as no power cut can take again.
	synced atomic.Int64
}

// note leaves out the folders that a start empties, and those outside the budget.
func (r *removals) note(file string) {
	if folder := path.Dir(file); folder != stagingDir && folder != CopyLogDir && folder != SidecarDir {
		r.folders.Store(folder, true)
	}
}

// syncIfRoomIsReused returns nil once all that is reserved would fit, whatever a power cut brought back.
func (r *removals) syncIfRoomIsReused(disk Disk) error {
	freed := r.budget.freed.Load()
	if freed-r.synced.Load() <= r.budget.Free() {
		return nil
	}
	for folder := range r.folders.Range {
		if err := unlessMissing(disk.SyncDir(folder.(string))); err != nil {
			return err
		}
	}
	r.synced.Store(freed) // if a rival stores less, that costs only another sync
	return nil
}
