package wire

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// aheadBytes is how far a publisher may send ahead of its answers. The kernel caps it at about tcp_rmem's maximum.
const aheadBytes = 8 << 20

// receiveAhead lets the kernel take a publisher's next requests while the box works on this one: those still in
// the sender's queue are lost when it closes. Raising the low-water mark for a moment grows the buffer, where
// SO_RCVBUF would be capped at 200 KB and would stop it from growing by itself.
func receiveAhead(conn syscall.Conn) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, aheadBytes)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
			_, _, _ = unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT) // only a read has the sender told of the room
		})
	}
}
