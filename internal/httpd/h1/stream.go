package h1

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/wire"
)

const (
	// strayBytes may lie unread after a request, as the end of a body that its handler did not need.
	strayBytes = 1 << 10
	// A client that has sent nothing for quietTime and two round trips, though it had room to, has nothing more on its way.
	quietTime = 10 * time.Millisecond
)

// A stream is one request's turn on its connection. It implements exchange.Stream.
type stream struct {
	exchange.Exchange
	conn *conn
	// body is nil for a plain read.
	body *body
	// isOld is set for HTTP/1.0, and isFinal if the connection ends with this answer.
	isOld, isFinal   bool
	isRefused        bool
	hasMovedDeadline atomic.Bool

	// sending guards the connection's output, since whoever reads the body may have to invite it.
	sending               sync.Mutex
	isAnswered, isChunked bool
}

func (s *stream) serve(rationed time.Duration) (isWhole bool) {
	c := s.conn
	s.Open(c.port, c.wire, s, c.lastAnswered, time.Now())
	defer s.Close()
	verdict := s.readHeader()
	switch verdict {
	case accepted:
		return s.Serve(rationed)
	case cutOff:
		return false
	}
	s.isFinal = true
	s.isRefused = true
	return s.Refuse(verdict)
}

// endBody reports whether all of the request has been read.
func (s *stream) endBody() bool {
	if s.body == nil {
		return !s.isRefused
	}
	return s.body.end(!s.isFinal)
}

func (s *stream) WillWait() {}

// MayHaveLeft is for a client that has sent more requests. Its leaving can be held up behind those only while
// they are still coming, or the kernel has no room for more.
func (s *stream) MayHaveLeft() bool {
	socket := s.conn.wire.Socket
	if socket.Unread() <= strayBytes || socket.HungUp() {
		return false
	}
	wait := quietTime + 2*socket.RoundTrip() - socket.SinceData()
	if wait > 2*quietTime {
		return true
	}
	received := socket.Received()
	time.Sleep(wait)
	return socket.Received() != received || !socket.IsWindowOpen()
}

func (s *stream) SaidGoodbye() bool { return s.body != nil && s.body.isFollowedByGoodbye() }

func (s *stream) SetReadDeadline(t time.Time) error {
	s.hasMovedDeadline.Store(true)
	return s.conn.wire.Socket.SetReadDeadline(t)
}

func (s *stream) Inform(status int) {
	s.sending.Lock()
	defer s.sending.Unlock()
	if !s.isOld && !s.isAnswered {
		_ = s.conn.wire.Send(nil, append(appendStatus(nil, status), "\r\n"...)) // the answer will fail too
	}
}

func (s *stream) Send(head *exchange.Head, body []byte, isLast bool) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	c := s.conn
	b := c.head[:0]
	if head != nil {
		s.isAnswered = true
		b = s.appendHead(b, head, isLast)
		if cap(b) <= bufferBytes {
			c.head = b
		}
	}
	if !s.isChunked {
		return c.wire.Send(b, body)
	}
	framed := appendChunk(append(wire.Buffer(), b...), body, isLast)
	defer wire.Recycle(framed)
	return c.wire.Send(nil, framed)
}

func appendChunk(b, body []byte, isLast bool) []byte {
	if len(body) > 0 {
		b = strconv.AppendInt(b, int64(len(body)), 16)
		b = append(b, "\r\n"...)
		b = append(b, body...)
		b = append(b, "\r\n"...)
	}
	if isLast {
		b = append(b, "0\r\n\r\n"...)
	}
	return b
}

// appendHead also decides how the body's end is shown, and whether the connection outlasts it.
func (s *stream) appendHead(b []byte, head *exchange.Head, isLast bool) []byte {
	b = appendStatus(b, head.Status)
	if s.isOld {
		copy(b, "HTTP/1.0")
	}
	for _, f := range head.Fields {
		b = append(b, f.Name...)
		b = append(b, ": "...)
		b = append(b, f.Value...)
		b = append(b, "\r\n"...)
	}
	switch {
	case head.HasLength:
		b = append(b, "Content-Length: "...)
		b = strconv.AppendInt(b, head.Length, 10)
		b = append(b, "\r\n"...)
	case isLast: // so there is no body
	case s.isOld:
		s.isFinal = true
	default:
		s.isChunked = true
		b = append(b, "Transfer-Encoding: chunked\r\n"...)
	}
	s.isFinal = s.isFinal || s.body != nil && !s.body.isWorthSkipping() || s.isLastBeforeStop()
	if s.isFinal {
		b = append(b, "Connection: close\r\n"...)
	} else if s.isOld {
		b = append(b, "Connection: keep-alive\r\n"...)
	}
	return append(b, "\r\n"...)
}

// isLastBeforeStop spares a publisher that has sent more requests and left, since it can't send them elsewhere.
func (s *stream) isLastBeforeStop() bool {
	return s.conn.port.IsStopping() && !s.conn.wire.Socket.HungUp()
}

func appendStatus(b []byte, status int) []byte {
	b = append(b, "HTTP/1.1 "...)
	b = strconv.AppendInt(b, int64(status), 10)
	b = append(b, ' ')
	b = append(b, http.StatusText(status)...)
	return append(b, "\r\n"...)
}
