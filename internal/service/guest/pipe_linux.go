package guest

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// Cheapen wraps one end of a pipe, which must be non-blocking, so that it is read or written without telling the scheduler.
// Telling it wakes the runtime's monitor thread, which costs more than a small message. Waiting and closing are still the runtime's.
func Cheapen(pipe *os.File) io.ReadWriter {
	raw, err := pipe.SyscallConn()
	if err != nil {
		return pipe
	}
	return cheapPipe{raw}
}

type cheapPipe struct{ raw syscall.RawConn }

func (c cheapPipe) Read(p []byte) (int, error) {
	n, err := transfer(c.raw.Read, syscall.SYS_READ, p)
	if err == nil && n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c cheapPipe) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, syscall.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}

// transfer makes one system call, once the pipe is ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = errno
	}
	if err != nil {
		return 0, err
	}
	return int(n), nil
}
