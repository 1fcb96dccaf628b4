package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const resolveCached = 0x20 // RESOLVE_CACHED, from Linux 5.12

// readCached fills p if the kernel can do so from memory, and otherwise gives up at once. Calls that can't block need not be
// announced to the scheduler, which would wake its monitor thread: in a quiet box that costs more than reading a chunk.
func (d *Dir) readCached(name string, p []byte, offset int64) (whole bool) {
	_ = d.anywhere("read", name, func(dir int) error {
		whole = readCachedAt(dir, name, p, offset)
		return nil
	})
	return whole
}

func readCachedAt(dir int, name string, p []byte, offset int64) bool {
	const usualPathBytes = 256 // so much can stay on the stack
	path := make([]byte, 0, usualPathBytes)
	path = append(path, name...)
	path = append(path, 0)
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOATIME, Resolve: resolveCached}
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, uintptr(dir), uintptr(unsafe.Pointer(&path[0])), uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	if errno != 0 {
		return false
	}
	into := unix.Iovec{Base: unsafe.SliceData(p)}
	into.SetLen(len(p))
	// The offset's high half is for 32-bit machines, and no object is long enough to need it.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno == unix.EOPNOTSUPP && inMemory(fd) {
		n, _, errno = unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0, 0)
	}
	unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	return errno == 0 && int(n) == len(p)
}

// isLocal reports whether the kernel opens the folder's files by itself. Any other file system asks a server even for
// a file that is cached, and if that hung inside readCached, every goroutine would stop at the next collection.
func (d *Dir) isLocal() bool {
	var s unix.Statfs_t
	err := d.anywhere("statfs", ".", func(dir int) error { return unix.Fstatfs(dir, &s) })
	return err == nil && isLocalKind(uint32(s.Type))
}

func isLocalKind(magic uint32) bool {
	switch magic {
	case unix.NFS_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC:
		return false
	}
	return true
}

// inMemory reports whether a file is on tmpfs, which refuses RWF_NOWAIT, but waits only for swap, as any memory may.
// Only such file systems have seals. Asking for those can't block, as statfs could.
func inMemory(fd uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FCNTL, fd, unix.F_GET_SEALS, 0)
	return errno == 0
}

// uncache asks the kernel to forget a file's pages, so that the next read is of the medium, and brings them back.
// If that fails, the read will find out why.
func (d *Dir) uncache(name string) {
	f, err := d.open(name, unix.O_RDONLY)
	if err != nil {
		return
	}
	defer f.Close()
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}
