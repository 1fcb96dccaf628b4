package pagecache

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadDescriptor reports whether it could fill p from memory. It never waits.
func ReadDescriptor(fd uintptr, p []byte, offset int64) bool {
	into := unix.Iovec{Base: unsafe.SliceData(p)}
	into.SetLen(len(p))
	high := uintptr(offset >> 32) // only 32-bit machines look at it
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), high, unix.RWF_NOWAIT)
	if errno == unix.EOPNOTSUPP && inMemory(fd) {
		n, _, errno = unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), high, 0)
	}
	return errno == 0 && int(n) == len(p)
}

// inMemory reports whether a file is on tmpfs, which refuses RWF_NOWAIT, but waits only for swap, as any memory may.
// Only such file systems have seals. Asking for those can't block, as statfs could.
func inMemory(fd uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FCNTL, fd, unix.F_GET_SEALS, 0)
	return errno == 0
}
