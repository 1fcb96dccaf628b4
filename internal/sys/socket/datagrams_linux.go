package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SinceData is how long ago the last datagram that has been read reached the kernel, or zero if that won't say.
func (d *Datagrams) SinceData() (ago time.Duration) {
	raw, err := d.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // it fails only once the socket is closed
		var at unix.Timespec
		_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&at)))
		if errno == 0 {
			ago = max(time.Since(time.Unix(at.Unix())), 0)
		}
	})
	return ago
}
