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
	// idle resumes a parked connection once it has been idle for too long. It is nil until the first request has been answered.
	idle *time.Timer
	// head is kept only for its memory.
	head []byte
	// later is serveLater, made once.
	later func(time.Duration)
}

// Serve answers a connection's requests in turn, and closes it in the end. It may return long before that.
// The socket's read deadline is for the first request.
func Serve(port *exchange.Port, w *wire.Conn) {
	c := &conn{port: port, wire: w, in: bufio.NewReaderSize(w, bufferBytes)}
	c.later = c.serveLater
	c.serve(c.peek())
}

func (c *conn) resume() {
	c.wire.SetRest()
	c.serve(c.await())
}

// serve goes on from a wait for a request, until the connection ends or is parked.
func (c *conn) serve(waitErr error) {
	for ; waitErr == nil; waitErr = c.await() {
		rationed, isNow := c.takeUp()
		if !isNow || !c.answerOrClose(rationed) {
			return
		}
	}
	if waitErr != wire.ErrParked {
		c.wire.SayGoodbye()
		c.close()
	}
}

// serveLater goes on from a request that has waited for its turn.
func (c *conn) serveLater(rationed time.Duration) {
	c.wire.Go(func() {
		if c.answerOrClose(rationed) {
			c.serve(c.await())
		}
	})
}

func (c *conn) answerOrClose(rationed time.Duration) (isOpen bool) {
	isOpen = c.answer(rationed)
	if !isOpen {
		c.close()
	}
	return isOpen
}

// answer reports whether another request may follow.
func (c *conn) answer(rationed time.Duration) bool {
	w := c.wire
	s := &stream{conn: c}
	isWhole := s.serve(rationed)
	switch {
	case !isWhole:
		return false
	case !s.endBody() || s.isFinal && c.in.Buffered()+w.Socket.Unread() > 0:
		w.Linger()
		return false
	case s.isFinal:
		w.SayGoodbye()
		return false
	}
	c.lastAnswered = time.Now()
	if c.idle == nil || s.hasMovedDeadline.Load() {
		w.SetRest()
	}
	if c.idle == nil {
		w.OnResume(c.resume)
		c.idle = time.AfterFunc(c.port.Timeouts.Idle, w.Unpark)
	}
	return true
}

// await returns nil when another request has begun. Moving the deadline for each
// would wake a second thread, so it is moved only once it has passed.
func (c *conn) await() error {
	for c.in.Buffered() == 0 {
		idleAt := c.lastAnswered.Add(c.port.Timeouts.Idle)
		if time.Now().After(idleAt) {
			return c.peek()
		}
		err := c.wire.AwaitOrPark(c.peek)
		if err == wire.ErrParked {
			c.idle.Reset(time.Until(idleAt))
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		c.wire.SetRest()
	}
	return nil
}

func (c *conn) peek() error {
	_, err := c.in.Peek(1)
	return err
}

func (c *conn) close() {
	if c.idle != nil {
		c.idle.Stop()
	}
	c.wire.Slot.Close()
}

// takeUp reports false if a GET must wait for its turn. It does so with no goroutine, before any
// memory is spent on it, and the caller must not touch the connection again.
func (c *conn) takeUp() (rationed time.Duration, isNow bool) {
	first, _ := c.in.Peek(1)
	if first[0] != 'G' {
		return 0, true
	}
	return c.port.TakeUpOrQueue(c.later)
}

// allow sets how long reads may take from now.
func (c *conn) allow(d time.Duration) {
	_ = c.wire.Socket.SetReadDeadline(time.Now().Add(d)) // if the socket is closed, the next read says so
}
