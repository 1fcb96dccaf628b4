package store

import "golang.org/x/sys/unix"

// AnyFiles is more than any disk holds.
const AnyFiles = 1 << 40

// FileRoom is how many files a file system takes, whatever their sizes.
type FileRoom struct {
	// FreeInodes is how many more it takes, and PerFolder how many one folder may have.
	FreeInodes, PerFolder int64
}

// FileRoomOf gives a disk's at this moment. One that doesn't say takes any number, so that no file
// is deleted on a guess.
func FileRoomOf(disk Disk) FileRoom {
	w := Watch(disk)
	if counted, ok := w.Disk.(interface{ FileRoom() (FileRoom, error) }); ok {
		room, err := look(w, ".", counted.FileRoom)
		if err == nil {
			return room
		}
	}
	return FileRoom{FreeInodes: AnyFiles, PerFolder: AnyFiles}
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
