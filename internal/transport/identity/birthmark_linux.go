package identity

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthmark is a file's inode number and, since those are used again, its time of birth where the file system keeps one.
func birthmark(path string) (string, error) {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &x) == nil && x.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintln(x.Ino, x.Btime.Sec, x.Btime.Nsec), nil
	}
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return fmt.Sprintln(s.Ino), err
}
