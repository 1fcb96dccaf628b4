package express

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	tcp "harborline.example/tidewater/internal/sys/socket"
)

// HeaderLineBytes is the memory that net/http makes of a header's line, besides its text. So unparsedCost is about the most for each byte.
const (
	HeaderLineBytes = 128
	unparsedCost    = 16
)

// MaxHeaderBytes leaves room for the longest key, a signature, metadata and a full cookie.
const MaxHeaderBytes = 32 << 10

// MaxHeaderLines is a limit that net/http lacks. The thousands that would fit cost it more than a TLS handshake does.
const MaxHeaderLines = 256

// WindowBytes is how much an HTTP/2 client may send before any handler has read it. That lies in the box's memory, not the kernel's.
const WindowBytes = 1 << 20

// A Socket is a client's TCP connection, in the fast path and afterwards. It reports to the connection's slot.
type Socket struct {
	*tcp.Conn
	Slot *connlimit.Slot
	// HiddenTLS is set in HTTP/2, where net/http takes the connection for a plain one.
	HiddenTLS *tls.ConnectionState

	// stallTimeout, unless zero, bounds each send.
	stallTimeout time.Duration
	// gathered, unless nil, takes what is written in place of the network.
	gathered *[]byte
	// reads counts the calls of Read, which are never concurrent.
	reads uint64
	// readBytes is what they have given, and handled is how much that was when the last began.
	readBytes int64
	handled   atomic.Int64
	// passedOn is set when the connection has become net/http's.
	passedOn bool
	// unparsed is what is held for a header that net/http is still reading.
	unparsed  atomic.Int64
	unclaimed unclaimedStreams
	openings  openings
	// bodies is how much the client may send unasked on all its streams, if the connection's own window allows.
	bodies atomic.Int64
	// While inHeader, an HTTP/1.1 client may send linesLeft more lines.
	inHeader  atomic.Bool
	linesLeft atomic.Int32
	outlive   atomic.Bool
}

// SocketOf finds the Socket under a connection that FastPath.Serve has returned.
func SocketOf(conn net.Conn) *Socket {
	for {
		if s, ok := conn.(*Socket); ok {
			return s
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

func (s *Socket) Read(p []byte) (int, error) {
	s.reads++
	if s.reads == 2 { // the first read's bytes have been dealt with
		s.Slot.FirstBytesRead()
	}
	s.handled.Store(s.readBytes)
	n, err := s.Conn.Read(p)
	s.readBytes += int64(n)
	if s.passedOn && n > 0 {
		if s.Slot.Busy() {
			s.Slot.Moved(n)
		} else {
			// Whatever comes beyond the longest header is a body: in HTTP/2 that is read before its handler has begun.
			header := min(n, max(0, MaxHeaderBytes-int(s.unparsed.Load())/unparsedCost))
			s.holdUnparsed(header*unparsedCost + n - header)
		}
	}
	return n, err
}

// Handled is how many of the client's bytes have been dealt with. In HTTP/2, no more are asked for until each whole frame has taken effect.
func (s *Socket) Handled() int64 { return s.handled.Load() }

func (s *Socket) holdUnparsed(bytes int) {
	s.unparsed.Add(int64(bytes))
	s.Slot.Hold(bytes)
}

func (s *Socket) freeUnparsed() { s.Slot.Hold(-int(s.unparsed.Swap(0))) }

// Parsed says that a request has reached its handler, which accounts for its header from now on. The result is for HTTP/2.
func (s *Socket) Parsed() Opening {
	s.inHeader.Store(false)
	s.freeUnparsed()
	s.Slot.Hold(s.unclaimed.add(-1, 0))
	return s.openings.claim()
}

// ExpectBody adds to what the client may send unasked in HTTP/2, or takes from it. All its streams share one window.
func (s *Socket) ExpectBody(bytes int) {
	after := int(s.bodies.Add(int64(bytes)))
	s.Slot.Hold(min(after, WindowBytes) - min(after-bytes, WindowBytes))
}

// ExpectHeader says that net/http has finished with every request, and will read another.
func (s *Socket) ExpectHeader() {
	s.Slot.Hold(s.unclaimed.add(-s.unclaimed.count(), 0))
	s.linesLeft.Store(MaxHeaderLines)
	s.inHeader.Store(true)
}

// OutliveClient has answers dropped, without an error, once the client has gone. A publisher may send many
// requests and close, and net/http would give up those that it has yet to read at the first write that failed.
func (s *Socket) OutliveClient() { s.outlive.Store(true) }

func (s *Socket) Write(p []byte) (int, error) {
	if s.gathered != nil {
		*s.gathered = append(*s.gathered, p...)
		return len(p), nil
	}
	err := s.send(p, nil)
	if err == nil || s.outlive.Load() && clientHasGone(err) {
		return len(p), nil
	}
	return 0, err
}

func clientHasGone(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// Close frees the slot too.
func (s *Socket) Close() error { return s.Slot.Close() }

// send writes head and then body. Nearly always they fit the kernel's buffer, and need no deadline.
func (s *Socket) send(head, body []byte) (err error) {
	all := len(head) + len(body)
	if n := s.Offer(head, body); n < all {
		if s.stallTimeout != 0 {
			s.SetWriteDeadline(time.Now().Add(s.stallTimeout))
			defer s.SetWriteDeadline(time.Time{})
			s.Slot.WaitsForBox(false)
			defer s.Slot.WaitsForBox(true)
			s.Slot.Hold(all)
			defer s.Slot.Hold(-all)
		}
		rest := net.Buffers{head[min(n, len(head)):], body[max(0, n-len(head)):]}
		_, err = rest.WriteTo(s.TCPConn)
	}
	s.Slot.Moved(all)
	return err
}
