// Package h1 adapts HTTP/1.1 to package exchange.
//
// It parses only the plainest reads itself (plain.go). Any other header is net/http's to judge, and so is a chunked body.
package h1

import (
	"bufio"
	"errors"
	"os"
	"time"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/wire"
)

const (
	// bufferBytes holds a browser's request with its cookies.
	bufferBytes = 4 << 10
	// ConnectionBytes is roughly the memory of an idle connection, without TLS.
	ConnectionBytes = 12 << 10
)

type conn struct {
	port *exchange.Port
	wire *wire.Conn
	in   *bufio.Reader
	// lastAnswered is zero until the first request has been.
	lastAnswered time.Time
	// head is kept only for its memory.
	head []byte
}

// Serve answers a connection's requests in turn, and closes it. The socket's read deadline is for the first of them.
func Serve(port *exchange.Port, w *wire.Conn) {
	defer w.Slot.Close()
	c := &conn{port: port, wire: w, in: bufio.NewReaderSize(w, bufferBytes)}
	for c.await() {
		rationed := c.takeUp()
		s := &stream{conn: c}
		isWhole := s.serve(rationed)
		switch {
		case !isWhole:
			return
		case !s.endBody() || s.isFinal && c.in.Buffered()+w.Socket.Unread() > 0:
			w.Linger()
			return
		case s.isFinal:
			w.SayGoodbye()
			return
		}
		c.lastAnswered = time.Now()
		if s.hasMovedDeadline.Load() {
			c.allow(port.Timeouts.Idle)
		}
	}
	w.SayGoodbye()
}

// await reports whether another request has begun. Moving the deadline for each
// would wake a second thread, so it is moved only once it has passed.
func (c *conn) await() bool {
	for {
		_, err := c.in.Peek(1)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err == nil
		}
		idle := time.Since(c.lastAnswered)
		if idle >= c.port.Timeouts.Idle {
			return false
		}
		c.allow(c.port.Timeouts.Idle - idle)
	}
}

// takeUp has a GET wait for its turn in an overload, before any memory is spent on it.
func (c *conn) takeUp() time.Duration {
	first, _ := c.in.Peek(1)
	if first[0] != 'G' {
		return 0
	}
	return c.port.TakeUp()
}

// allow sets how long reads may take from now.
func (c *conn) allow(d time.Duration) {
	_ = c.wire.Socket.SetReadDeadline(time.Now().Add(d)) // if the socket is closed, the next read says so
}
