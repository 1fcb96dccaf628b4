package store

import "harborline.example/tidewater/internal/object"

// Some of the kept bytes are trash: versions that a rule has erased.

// TrashIndexDir has what a box notes about its trash. Like the sidecars, it is outside the budget.
const TrashIndexDir = "trash-index"

// TrashAdvice is the way out for an upload that needs the room of trash files.
const TrashAdvice = "move files out of released/ in the data folder, or restart with a larger --disk-mb"

// ErrTrashInTheWay refuses bytes that would fit but for trash files. An upload may yet fail, so
// none is deleted for it.
var ErrTrashInTheWay = object.Refuse(object.NoRoom, "the upload doesn't fit beside the files that this box holds since a rule erased them: %s", TrashAdvice)

// AddTrash is AddKept for trash files.
func (b *Budget) AddTrash(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freed.Add(max(0, -n))
	b.usage.Kept += n
	b.trash += n
}

// Trash is how many of the kept bytes those are.
func (b *Budget) Trash() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.trash
}

// Shares is a Budget's Usage in more detail.
type Shares struct {
	Usage
	// Trash is part of Kept.
	Trash int64
	// DemandRoom is the part of Limit that no kept copy may take for good.
	DemandRoom int64
}

// Shares reports those at one moment.
func (b *Budget) Shares() Shares {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Shares{Usage: b.usage, Trash: b.trash, DemandRoom: b.demandRoomLocked()}
}
