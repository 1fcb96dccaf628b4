package replica

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A file's tail is room that is set aside far beyond its end, and is more than a file system rounds its size up by.
	tailOffset = 1 << 20
	tailBytes  = 64 << 10
	// statBlockBytes is the unit of a file's count of blocks.
	statBlockBytes = 512
)

// pastOf says when a file was made and last changed. An inode's number would not do for the first,
// since some file systems change those at each mount.
func pastOf(file *os.File) (past filePast) {
	var x unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &x) != nil {
		return past
	}
	unixNs := func(t unix.StatxTimestamp) int64 { return time.Unix(t.Sec, int64(t.Nsec)).UnixNano() }
	if x.Mask&unix.STATX_BTIME != 0 {
		past.bornUnixNs = unixNs(x.Btime)
	}
	past.changedUnixNs = unixNs(x.Ctime)
	past.modifiedUnixNs = unixNs(x.Mtime)
	past.hasTail = x.Blocks*statBlockBytes >= tailBytes
	return past
}

// addTail may fail, as on a file system that can't set room aside. A change of the file's owner then passes for a copy.
func addTail(file *os.File) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, tailOffset, tailBytes)
}
