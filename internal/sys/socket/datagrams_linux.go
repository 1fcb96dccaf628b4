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
		var at, now unix.Timespec
		_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&at)))
		// The stamp is of the kernel's wall clock, which a process may be shown otherwise, as it is in the fault check.
		if errno == 0 && unix.ClockGettime(unix.CLOCK_REALTIME, &now) == nil {
			ago = time.Duration(max(now.Nano()-at.Nano(), 0))
		}
	})
	return ago
}
