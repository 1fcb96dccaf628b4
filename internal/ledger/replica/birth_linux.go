package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

// birthUnixNs is when a file was made, or zero if that is unknown. An inode's number would not do,
// since some file systems change those at each mount.
func birthUnixNs(path string) int64 {
	var x unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x)
	if err != nil || x.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(x.Btime.Sec, int64(x.Btime.Nsec)).UnixNano()
}
