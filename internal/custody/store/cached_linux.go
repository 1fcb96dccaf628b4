package store

import (
	"cmp"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/sys/pagecache"
)

const resolveCached = 0x20 // RESOLVE_CACHED, from Linux 5.12

// readCached fills p if the kernel can open and read the file from memory, and otherwise gives up at once.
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
	isWhole := pagecache.ReadDescriptor(fd, p, offset)
	unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	return isWhole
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

// unitBytes is the size of the blocks that a file system counts in.
func unitBytes(s *unix.Statfs_t) int64 { return int64(cmp.Or(s.Frsize, s.Bsize)) }

// WriteBack implements backWriter.
func (d *Dir) WriteBack() { _ = d.anywhere("syncfs", ".", unix.Syncfs) }
