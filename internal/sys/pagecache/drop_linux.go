package pagecache

import (
	"os"

	"golang.org/x/sys/unix"
)

// Drop has the next read of a synced file go to the disk, if the file system has one.
func Drop(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
