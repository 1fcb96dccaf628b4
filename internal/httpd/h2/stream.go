package h2

import (
	"errors"
	"time"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// streamBytes is roughly the memory of a stream that has no handler yet, beside its header.
	streamBytes = 4 << 10
	// framePoll is how often a connection is asked whether it has dealt with the frames that had come.
	framePoll = time.Millisecond
	// frameWait is how long it is given. A reader that is only busy takes milliseconds.
	frameWait = 2 * time.Second
)

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// A stream implements exchange.Stream. Its connection's lock guards it.
type stream struct {
	exchange.Exchange
	conn *conn
	id   uint32
	// refusal, unless zero, is the status that the request gets in place of a handler.
	refusal   int
	heldBytes int
	// body is nil if there is none.
	body *body
	// isReceived is set once the client has ended its side.
	isReceived, isBegun, isStuck bool
	// err is set once the stream is no longer open.
	err error
	answer
}

// holdLocked sets what the stream is charged.
func (s *stream) holdLocked(bytes int) {
	s.conn.wire.Slot.Hold(bytes - s.heldBytes)
	s.heldBytes = bytes
}

// beginLocked comes before run or runLocked.
func (s *stream) beginLocked() {
	s.unreadyLocked()
	s.isBegun = true
	s.conn.handlers++
}

func (s *stream) run() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.runLocked()
	s.conn.flushLocked()
}

// runLocked answers the request, without the lock meanwhile.
func (s *stream) runLocked() {
	c := s.conn
	c.mu.Unlock()
	switch {
	case s.refusal != 0:
		s.Refuse(s.refusal)
	case s.Request.IsRead():
		s.Serve(c.port.TakeUp())
	default:
		s.Serve(0)
	}
	c.mu.Lock()
	if s.err == nil { // so the answer was broken off
		s.resetLocked(http2.ErrCodeInternal)
	}
	c.handlers--
	s.releaseLocked()
}

func (s *stream) releaseLocked() {
	if s.body != nil {
		s.body.releaseLocked()
	}
	s.holdLocked(0)
	s.Close()
}

// resetLocked breaks the stream off, and tells the client.
func (s *stream) resetLocked(code http2.ErrCode) {
	s.conn.appendWordsLocked(http2.FrameRSTStream, s.id, uint32(code))
	s.abortLocked(errStreamClosed)
}

// abortLocked is closeLocked for a stream whose answer nobody will have.
func (s *stream) abortLocked(err error) {
	s.Cancel()
	s.closeLocked(err)
	if !s.isBegun {
		s.unreadyLocked()
		s.releaseLocked()
	}
}

// closeLocked leaves a body that has all come to be read, since a publisher may send one and not wait.
func (s *stream) closeLocked(err error) {
	s.err = err
	delete(s.conn.streams, s.id)
	if s.body != nil {
		s.body.endLocked(err)
	}
	s.setStuckLocked(false)
	s.dequeueLocked()
	signal(s.moved)
}

func (s *stream) WillWait() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.stepAsideLocked()
}

// MayHaveLeft waits until the frames that have come have been dealt with. If one resets the stream, that ends its context.
// The reader stands still while the client takes nothing, and other clients' writes may be in line behind this one. So it is waited for only once.
func (s *stream) MayHaveLeft() bool {
	w := s.conn.wire
	received := w.Socket.Received()
	began := time.Now()
	for handled := w.Handled(); handled < received; handled = w.Handled() {
		if time.Since(began) > frameWait {
			s.conn.stalledAt.Store(handled)
		}
		if s.conn.stalledAt.Load() == handled || !sleep.For(&s.Exchange, framePoll) {
			return true
		}
	}
	return false
}

func (s *stream) SaidGoodbye() bool { return false }

func (s *stream) SetReadDeadline(t time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.body != nil {
		s.body.deadline = t
		signal(s.body.changed)
	}
	return nil
}

// signal never waits. The channel has room for one, or is nil.
func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// awaitLocked waits for a signal without the lock, and reports whether it came before a deadline, which may be zero for none.
func (c *conn) awaitLocked(signalled <-chan struct{}, deadline time.Time) bool {
	c.mu.Unlock()
	defer c.mu.Lock()
	var passed <-chan time.Time
	if !deadline.IsZero() {
		passed = time.After(time.Until(deadline))
	}
	select {
	case <-signalled:
		return true
	case <-passed:
		return false
	}
}
