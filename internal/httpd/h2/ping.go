package h2

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// maxPingWait is how long a ping's answer is waited for while the client's other frames keep coming, as an upload's do on a thin link.
const maxPingWait = 5 * time.Second

// pings are those that the box has sent, which are numbered from one. The connection's lock guards them.
type pings struct {
	lastSent, lastAnswered uint64
	// overdue is the last that was waited for in vain.
	overdue uint64
	// answered, unless nil, is closed at the next answer.
	answered chan struct{}
}

// Ping reports whether the client has answered a ping that was sent after the call. A reset that it had sent before has then been dealt with,
// however long that lay behind other streams' bytes. Other clients' writes may be in line behind this one, so a late client is waited for only once.
func (s *stream) Ping() bool {
	c := s.conn
	left := s.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.err != nil || c.pings.overdue > c.pings.lastAnswered {
		return false
	}
	c.pings.lastSent++
	own := c.pings.lastSent
	c.appendFrameLocked(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, own))
	c.flushLocked()
	giveUp := time.Now().Add(maxPingWait)
	for c.pings.lastAnswered < own {
		handled := c.wire.Handled()
		isAnswered := c.awaitPingLocked(left, min(frameWait, time.Until(giveUp)))
		switch {
		case s.Err() != nil:
			return false
		case !isAnswered && (c.wire.Handled() == handled || !time.Now().Before(giveUp)):
			c.pings.overdue = max(c.pings.overdue, own)
			return false
		}
	}
	return true
}

// awaitPingLocked waits without the lock, and reports whether any ping was answered meanwhile.
func (c *conn) awaitPingLocked(left <-chan struct{}, patience time.Duration) bool {
	if c.pings.answered == nil {
		c.pings.answered = make(chan struct{})
	}
	answered := c.pings.answered
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-answered:
		return true
	case <-left:
	case <-time.After(patience):
	}
	return false
}

// takePingLocked answers a client's ping, or notes its answer to the box's. Only an answer that was owed is free.
func (c *conn) takePingLocked(f *http2.PingFrame) {
	number := binary.BigEndian.Uint64(f.Data[:])
	switch {
	case !f.IsAck():
		c.budget.spend(frameCost)
		c.appendFrameLocked(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
	case number <= c.pings.lastAnswered || number > c.pings.lastSent:
		c.budget.spend(frameCost)
	default:
		c.pings.lastAnswered = number
		if c.pings.answered != nil {
			close(c.pings.answered)
			c.pings.answered = nil
		}
	}
}
