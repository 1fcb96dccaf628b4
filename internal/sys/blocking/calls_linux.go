//go:build amd64 || arm64

package blocking

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"harborline.example/tidewater/internal/sys/tune"
)

const canHandOver = true

func syncAll(file *os.File) error {
	_, err := call("sync", syscall.SYS_FSYNC, file, nil, 0)
	return err
}

func syncData(file *os.File) error {
	_, err := call("sync", syscall.SYS_FDATASYNC, file, nil, 0)
	return err
}

func readOnce(file *os.File, p []byte, offset int64) (int, error) {
	return call("read", syscall.SYS_PREAD64, file, p, offset)
}

func call(op string, number uintptr, file *os.File, p []byte, offset int64) (n int, _ error) {
	conn, err := file.SyscallConn()
	errno := syscall.EINTR
	for err == nil && errno == syscall.EINTR {
		err = conn.Control(func(fd uintptr) {
			n, errno = block(number, fd, unsafe.SliceData(p), uintptr(len(p)), uintptr(offset))
		})
	}
	runtime.KeepAlive(p)
	tune.NoteWork() // what follows a sync may be long, and no socket have been read since before it
	switch {
	case err != nil: // Control fails for no other reason
		return 0, &os.PathError{Op: op, Path: file.Name(), Err: os.ErrClosed}
	case errno != 0:
		return 0, &os.PathError{Op: op, Path: file.Name(), Err: errno}
	}
	return n, nil
}

// block makes one call. The stack must not grow during it.
//
//go:nosplit
//go:norace
func block(number, fd uintptr, data *byte, length, offset uintptr) (int, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(data)), length, offset, 0, 0)
	exitsyscall()
	return int(n), errno
}

// The runtime promises to keep these two for packages outside it: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
