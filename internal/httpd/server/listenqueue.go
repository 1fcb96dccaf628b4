package server

import (
	"net"

	"golang.org/x/sys/unix"
)

// isQueueEmpty reports whether no connection is waiting to be accepted.
func isQueueEmpty(listener *net.TCPListener) (isEmpty bool) {
	raw, err := listener.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			isEmpty = ready == 0 && err == nil
		})
	}
	return isEmpty
}
