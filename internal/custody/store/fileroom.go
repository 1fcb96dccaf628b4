package store

import "golang.org/x/sys/unix"

// AnyFiles is more than any disk holds.
const AnyFiles = 1 << 40

// FileRoom is how many files a file system takes, whatever their sizes.
type FileRoom struct {
	// FreeInodes is how many more it takes, and PerFolder how many one folder may have.
	FreeInodes, PerFolder int64
}

// FileRoom asks the file system.
func (d *Dir) FileRoom() (FileRoom, error) {
	var s unix.Statfs_t
	err := d.inPlace("statfs", ".", func(dir int) error { return unix.Fstatfs(dir, &s) })
	return fileRoomOf(&s), err
}

func fileRoomOf(s *unix.Statfs_t) FileRoom {
	const (
		ext4 = 0xEF53
		// An ext4 folder has two levels of index, and then blocks of names like a trash file's.
		indexEntryBytes = 8
		nameEntryBytes  = 72
		// It says that the disk is full when it has about 2/5 of the names that those could hold.
		safePart = 3
	)
	room := FileRoom{FreeInodes: AnyFiles, PerFolder: AnyFiles}
	if s.Files > 0 {
		room.FreeInodes = int64(min(s.Ffree, AnyFiles))
	}
	if s.Type == ext4 {
		fanOut := unitBytes(s) / indexEntryBytes
		room.PerFolder = fanOut * fanOut * (unitBytes(s) / nameEntryBytes) / safePart
	}
	return room
}

// SetFileRoom notes what the file system has said.
func (b *Budget) SetFileRoom(room FileRoom) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fileRoom = room
}
