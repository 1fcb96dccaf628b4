package store

import (
	"harborline.example/tidewater/internal/object"
)

// A trusted box has a third kind of bytes in its budget: kept copies, which package keep looks
// after. They may have whatever the floor leaves, less a room that is set aside for demand copies.

// SetDemandRoom says how many bytes no kept copy may take.
func (b *Budget) SetDemandRoom(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.demandRoom = bytes
}

// KeptRoom is how many more bytes kept copies may take. It is negative if they have too many, as
// when the floor has grown.
func (b *Budget) KeptRoom() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keptRoomLocked()
}

func (b *Budget) keptRoomLocked() int64 {
	return max(0, b.usage.Limit-b.usage.Floor-b.demandRoomLocked()) - b.usage.Kept
}

func (b *Budget) demandRoomLocked() int64 {
	if b.usage.Limit < b.allowed { // the file system is smaller than the disk that this room was worked out for
		return int64(float64(b.demandRoom) * float64(b.usage.Limit) / float64(b.allowed))
	}
	return b.demandRoom
}

// ReserveKept takes n bytes for a kept copy, if they are within KeptRoom once trash files have made
// way. Until they have, it borrows from the room of demand copies.
func (b *Budget) ReserveKept(n int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usage.Kept += n
	if b.keptRoomLocked()+b.trash < 0 || b.usage.Floor+b.usage.Kept > b.usage.Limit || !b.reclaimLocked() {
		b.usage.Kept -= n
		return false
	}
	return true
}

// AddKept charges for kept copies that were found on the disk or, if n is negative, gives their
// bytes back.
func (b *Budget) AddKept(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freed.Add(max(0, -n))
	b.usage.Kept += n
}

// Uncache has the next read of a file go to the medium, so that hashing it shows whether that has
// decayed.
func Uncache(disk Disk, path string) { Watch(disk).uncache(path) }

// TakeIn makes a synced file that lies elsewhere on the disk a floor copy, durably, if it has a
// version's bytes. It only moves the file, and so needs no room: the caller gives back what the
// file was charged before.
func (f *Floor) TakeIn(path string, as Label, rec object.Record, intent []byte) error {
	defer f.locks.lock(as.Upload)()
	if !f.beginStage() {
		return errShut
	}
	defer f.endStage()
	isMoved, err := f.moveInVerified(path, as, rec)
	if isMoved && intent != nil {
		side := f.sidecars.get(as.Upload)
		side.Intent = intent
		f.faults.note(f.sidecars.put(side)) // a copy can do without
	}
	return err
}

// MoveOut is RemoveOne, but leaves the file at another path, for which the caller answers from then
// on.
func (f *Floor) MoveOut(upload object.UploadID, to string) error {
	return f.giveUp(upload, func(c file) error {
		err := f.disk.Rename(c.path(), to)
		if err == nil {
			f.budget.ReleaseFloor(c.charged())
		}
		return err
	})
}

// Size is the length of an upload's file.
func (f *Floor) Size(upload object.UploadID) (int64, error) {
	c := f.find(upload)
	if !c.exists() {
		return 0, ErrAbsent
	}
	stamp, err := f.disk.Stat(c.path())
	return stamp.Bytes, err
}
