package object

// ErrRoomForRepair refuses a version that would take the room which a repair may need.
func ErrRoomForRepair(bytes int64) error {
	return Refuse(NoRoom, "the disks have no room for %d bytes, besides what it would take to replace a box: erase old versions, or add disks", bytes)
}
