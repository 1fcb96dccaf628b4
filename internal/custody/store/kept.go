package store

import "harborline.example/tidewater/internal/object"

// A trusted box has a third kind of bytes in its budget: kept copies, which package keep looks after. They may have
// whatever the floor leaves, less a room that is set aside for demand copies.

// keptShare is the Budget's terms for kept copies. Budget.mu guards it.
type keptShare struct {
	demandRoom int64
	// credit is what drop has freed beyond the reservations that it was called for, while kept copies stay over their room.
	credit int64
	// drop is nil on a box that keeps nothing.
	drop func(needBytes int64) (freed int64)
}

// OnKeptPressure sets the hook that frees those kept bytes which need no proof to go. It is called as OnPressure's is, and should call AddKept for what it deletes.
func (b *Budget) OnKeptPressure(drop func(needBytes int64) (freed int64)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kept.drop = drop
}

// SetDemandRoom says how many bytes no kept copy may take.
func (b *Budget) SetDemandRoom(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kept.demandRoom = bytes
}

// KeptRoom is how many more bytes kept copies may take. It is negative if they have too many, as when the floor has grown.
func (b *Budget) KeptRoom() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keptRoomLocked()
}

func (b *Budget) keptRoomLocked() int64 {
	demandRoom := b.kept.demandRoom
	if b.usage.Limit < b.allowed { // the file system is smaller than the disk that this room was worked out for
		demandRoom = int64(float64(demandRoom) * float64(b.usage.Limit) / float64(b.allowed))
	}
	return max(0, b.usage.Limit-b.usage.Floor-demandRoom) - b.usage.Kept
}

// ReserveKept takes n bytes for a kept copy, if they are within KeptRoom, or OnKeptPressure's hook frees them. Demand copies that have more than their room make way.
func (b *Budget) ReserveKept(n int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usage.Kept += n
	if b.clearKeptLocked(n, -b.keptRoomLocked()) {
		return true
	}
	if b.keptRoomLocked() < 0 || !b.reclaimLocked() {
		b.usage.Kept -= n
		return false
	}
	return true
}

// AddKept charges for kept copies that were found on the disk or, if n is negative, gives their bytes back.
func (b *Budget) AddKept(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usage.Kept += n
}

// clearKeptLocked calls that hook for a claim of n bytes, which has left so many lacking. It lets go of the lock meanwhile.
// If some were lacking before, it frees only the claim's own, and reports whether it has: the disk is then no fuller for it.
func (b *Budget) clearKeptLocked(n, lacking int64) (isExchanged bool) {
	if b.keptRoomLocked()+n >= 0 {
		b.kept.credit = 0
	}
	if lacking <= n {
		b.dropKeptLocked(lacking)
		return false
	}
	freed := b.dropKeptLocked(n - b.kept.credit)
	b.kept.credit += freed
	if n == 0 || b.kept.credit < n {
		return false
	}
	b.kept.credit -= n
	return true
}

func (b *Budget) dropKeptLocked(need int64) (freed int64) {
	drop := b.kept.drop
	if need <= 0 || drop == nil {
		return 0
	}
	b.mu.Unlock()
	defer b.mu.Lock()
	return drop(need)
}

// Uncache has the next read of a file go to the medium, so that hashing it shows whether that has decayed.
func Uncache(disk Disk, path string) { Watch(disk).uncache(path) }

// TakeIn makes a synced file that lies elsewhere on the disk a floor copy, durably, if it has a version's bytes.
// It only moves the file, and so needs no room: the caller gives back what the file was charged before.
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

// MoveOut is RemoveOne, but leaves the file at another path, for which the caller answers from then on.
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
