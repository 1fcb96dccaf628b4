package server

import (
	"net"

	"golang.org/x/sys/unix"
)

// peek gives the first bytes that have come, and leaves them to be read. A connection that has ended is not silent.
func peek(tcp *net.TCPConn, buffer []byte) (first []byte, isSilent bool) {
	withDescriptor(tcp, func(fd int) {
		n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		first = buffer[:max(n, 0)]
		isSilent = err == unix.EAGAIN
	})
	return first, isSilent
}

// withDescriptor does nothing if the connection is closed.
func withDescriptor(tcp *net.TCPConn, use func(fd int)) {
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
