package server

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes is how much the kernel queues for a client beyond what is in flight. Left alone it takes
// 4 MB for each that doesn't read, and a slow reader's progress would show only once in megabytes.
// An HTTP/2 answer can't pass what is queued there, and on a link of 5 Mbit/s each 64 KB of that is 100 ms.
const maxUnsentBytes = 16 << 10

// leastTimeoutMicros replaces the kernel's 200 ms, which a lost packet waits if it is the only one in flight.
const leastTimeoutMicros = 50_000

// tcpRTOMinUS is TCP_RTO_MIN_US, from Linux 6.15.
const tcpRTOMinUS = 45

// quietSeconds pass before the kernel asks whether a client is still there. Go's 15 would keep waking every idle phone's radio.
const quietSeconds = 120

// listenConfig sets options on the listener. Its connections inherit them, which spares each some system calls.
func listenConfig() net.ListenConfig {
	return net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { // the port works without any of these
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, quietSeconds)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, quietSeconds/8)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinUS, leastTimeoutMicros)
		})
	}}
}
