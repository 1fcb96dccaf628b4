package replica

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timesOf says when a file was made and last changed. An inode's number would not do for the first,
// since some file systems change those at each mount.
func timesOf(file *os.File) (times fileTimes) {
	var x unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_CTIME, &x) != nil {
		return times
	}
	if x.Mask&unix.STATX_BTIME != 0 {
		times.bornUnixNs = time.Unix(x.Btime.Sec, int64(x.Btime.Nsec)).UnixNano()
	}
	times.changedUnixNs = time.Unix(x.Ctime.Sec, int64(x.Ctime.Nsec)).UnixNano()
	return times
}
