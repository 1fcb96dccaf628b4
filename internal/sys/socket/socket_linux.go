package socket

import (
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/sys/tune"
)

// calls reads and writes without telling the scheduler. That is safe, as the socket never
// blocks. Telling it wakes the runtime's monitor thread, which in a quiet box costs more than the read.
// Waiting, deadlines and closing are still the runtime's, through raw.
type calls struct {
	raw      syscall.RawConn
	settings Settings

	// The callbacks are made once, and take their arguments from here, so that a call allocates nothing.
	onReadable, onWritable, onRoom func(fd uintptr) bool
	into                           []byte
	expected, lowWater             int // see Expect; and what the kernel has been told
	readBytes                      int
	readErr                        syscall.Errno
	from                           [2]unix.Iovec
	message                        unix.Msghdr
	apart                          atomic.Bool
	wroteBytes                     int
	writeErr                       syscall.Errno
}

// New wraps a connection.
func New(tcp *net.TCPConn) (s *Conn, err error) {
	s = &Conn{TCPConn: tcp}
	s.onReadable = s.tryRead
	s.onWritable = s.tryWrite
	s.onRoom = s.trySend
	s.message.Iov = &s.from[0]
	s.message.SetIovlen(len(s.from))
	s.raw, err = tcp.SyscallConn()
	return s, err
}

// Read implements io.Reader.
func (s *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.into = p
	err := s.raw.Read(s.onReadable)
	s.into = nil
	tune.NoteWork()
	switch {
	case err != nil:
		return 0, err
	case s.readErr != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: s.readErr}
	case s.readBytes == 0:
		return 0, io.EOF
	}
	return s.readBytes, nil
}

func (c *calls) tryRead(fd uintptr) (done bool) {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&c.into[0])), uintptr(len(c.into)), 0, 0, 0)
		if errno == unix.EAGAIN && c.expected != c.lowWater {
			c.lowWater = c.expected
			bytes := int32(max(c.lowWater, 1))
			_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&bytes)), unsafe.Sizeof(bytes), 0)
		}
		if errno != unix.EINTR {
			c.readBytes = int(n)
			c.readErr = errno
			return errno != unix.EAGAIN
		}
	}
}

// Expect says that at least so many more bytes are sure to come. A Read that must wait is then woken once for them all.
func (c *calls) Expect(bytes int) { c.expected = bytes }

// Write implements io.Writer.
func (s *Conn) Write(p []byte) (n int, err error) {
	for n < len(p) {
		err = s.write(p[n:], nil, s.onRoom)
		n += s.wroteBytes
		if err != nil {
			return n, err
		}
		if s.writeErr != 0 {
			return n, &net.OpError{Op: "write", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: s.writeErr}
		}
	}
	return n, nil
}

// Offer writes as much of head and body as the kernel takes at once. An error is left for the write of the rest to find.
func (c *calls) Offer(head, body []byte) int {
	_ = c.write(head, body, c.onWritable)
	return c.wroteBytes
}

// write has try called until it reports that it is done.
func (c *calls) write(head, body []byte, try func(fd uintptr) bool) error {
	for i, part := range [...][]byte{head, body} {
		c.from[i].Base = unsafe.SliceData(part)
		c.from[i].SetLen(len(part))
	}
	c.wroteBytes = 0
	err := c.raw.Write(try)
	clear(c.from[:]) // or an idle connection would keep a chunk alive
	return err
}

// tryWrite never waits.
func (c *calls) tryWrite(fd uintptr) (done bool) {
	c.trySend(fd)
	return true
}

// trySend is done unless the socket is full.
func (c *calls) trySend(fd uintptr) (done bool) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if c.apart.Load() {
		flags |= unix.MSG_EOR
	}
	for {
		n, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&c.message)), flags)
		c.writeErr = errno
		if errno == 0 {
			c.wroteBytes = int(n)
		}
		if errno != unix.EINTR {
			return errno != unix.EAGAIN
		}
	}
}

// SinceData is how long ago the kernel last received bytes on the connection, or zero if it won't say.
func (c *calls) SinceData() time.Duration {
	return time.Duration(c.tcpInfo().Last_data_recv) * time.Millisecond
}

// Delivered is how many bytes the other end has acknowledged, how long ago it was last sent any,
// and whether more wait to be sent. All are zero if the kernel won't say.
func (c *calls) Delivered() (bytes int64, ago time.Duration, more bool) {
	info := c.tcpInfo()
	return int64(info.Bytes_acked), time.Duration(info.Last_data_sent) * time.Millisecond, info.Notsent_bytes > 0
}

// Received is how many bytes have come from the other end, whether or not they have been read. It is zero if the kernel won't say.
func (c *calls) Received() int64 { return int64(c.tcpInfo().Bytes_received) }

// RoundTrip is the kernel's estimate, or zero if it won't say.
func (c *calls) RoundTrip() time.Duration { return time.Duration(c.tcpInfo().Rtt) * time.Microsecond }

// IsWindowOpen reports whether the other end was last told that it may send a whole segment more. Linux says so from 6.2 on.
func (c *calls) IsWindowOpen() bool {
	const jumboFrameBytes = 9000
	return c.tcpInfo().Rcv_wnd >= jumboFrameBytes
}

// Unread is how many bytes wait to be read.
func (c *calls) Unread() (bytes int) {
	_ = c.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return bytes
}

// tcpInfo is zero if the kernel won't say.
func (c *calls) tcpInfo() (info unix.TCPInfo) {
	_ = c.raw.Control(func(fd uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}

// HungUp reports whether either end has closed the connection.
func (c *calls) HungUp() (gone bool) {
	err := c.raw.Control(func(fd uintptr) {
		events, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = events > 0
	})
	return gone || err != nil
}
