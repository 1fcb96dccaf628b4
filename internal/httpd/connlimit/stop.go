package connlimit

import (
	"maps"
	"math"
	"net"
	"slices"
	"time"
)

// idleAtStop is how long a stopping port keeps a connection with nothing in progress, in case a request is on its way.
const idleAtStop = 100 * time.Millisecond

// OnStop gives the slot a way to tell its client that the port is stopping. That must not wait, and may be called many times.
func (s *Slot) OnStop(sendAway func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendAway = sendAway
}

// AskedForMore says that the client has made room for more of an answer. A proxy may hold much that the kernel counts as
// delivered. It would drop that if the connection were closed, and the client's next such word drew a reset.
func (s *Slot) AskedForMore() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.served || s.requests > 0 {
		s.takingUntil = s.limiter.now() + grace
	}
}

// SendAway is one step in stopping the port, and says how many connections are left. It closes those that
// are idle, and those whose client has neither sent nor taken anything for the grace.
func (c *Limiter) SendAway(hasUnread func(net.Conn) bool) (left int) {
	for _, s := range c.all() {
		s.mu.Lock()
		sendAway := s.sendAway
		s.mu.Unlock()
		if sendAway != nil {
			sendAway()
		}
		socket, hasSocket := s.conn.(net.Conn)
		if s.isStill(hasSocket && hasUnread(socket)) {
			s.Close()
		} else {
			left++
		}
	}
	return left
}

// CloseAll closes every connection.
func (c *Limiter) CloseAll() {
	for _, s := range c.all() {
		s.Close()
	}
}

func (c *Limiter) all() []*Slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.slots))
}

// isStill reports whether a stopping port has waited long enough for the connection's client.
func (s *Slot) isStill(hasUnread bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	waitsForBox := s.requests > s.clientWaits || s.excusedUntil == math.MaxInt64
	if waitsForBox || s.limiter.now() < s.takingUntil {
		return false
	}
	still := s.limiter.now() - s.activeAt
	hasUnsent := false
	if s.delivery != nil {
		bytes, ago, more := s.delivery()
		hasUnsent = more
		if bytes > 0 {
			still = min(still, ago)
		}
	}
	if s.isBusyLocked() || hasUnread || hasUnsent {
		return still > grace
	}
	return still > idleAtStop
}
