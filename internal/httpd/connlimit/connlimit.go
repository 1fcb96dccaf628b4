// Package connlimit keeps a port's connections, and the memory that they hold, within limits.
//
// It has one rule, and knows nothing of addresses or of kinds of attack: when room is short, evict the
// connection that has gone longest without progress, weighted by what it holds. An honest request is over
// in milliseconds, so whoever sits idle, trickles, waits or doesn't read is always ahead of it in line.
// A flood can replace every connection before anyone has been still for long. Then a large honest request
// would look worst by weight, and a small one by age, so it takes the least active connection of the size class that holds most memory.
package connlimit

import (
	"context"
	"io"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection makes full progress if it moves as many bytes as it holds in each turnover.
	// Counting any byte as progress would let one a second keep megabytes.
	turnover = 8 * time.Second
	// Within grace, a connection may be only a few round trips behind.
	grace = 2 * time.Second
	// leastStay is time enough for an honest client to send its request, which seldom holds more than usualBytes.
	// While such connections are being evicted younger, newcomers should wait.
	leastStay  = 100 * time.Millisecond
	usualBytes = 128 << 10
	// sample is how many connections are compared to choose one.
	sample = 16
	// sizeClasses has one for each result of sizeOf.
	sizeClasses = 64
)

// Limits are a port's room.
type Limits struct {
	Connections int
	Bytes       int64
}

// A Limiter is one port's connections.
type Limiter struct {
	limits          Limits
	began           time.Time
	held            atomic.Int64
	bySize          [sizeClasses]atomic.Int64 // held, by sizeOf each connection
	open            atomic.Int64              // len(slots), for those who can't wait for the lock
	evicted         atomic.Uint64
	served, refused atomic.Uint64
	// These are the parts of open and held that have a signed read.
	signedOpen, signedHeld atomic.Int64

	mu    sync.Mutex
	slots map[*Slot]struct{}
	// calmAt is when the last to be evicted would have had its leastStay.
	calmAt time.Duration
	// Until pressedUntil, further streams take turns. lastTurn is the latest that has been given out.
	pressedUntil, lastTurn time.Duration
}

// New makes an empty Limiter.
func New(limits Limits) *Limiter {
	return &Limiter{limits: limits, began: time.Now(), slots: map[*Slot]struct{}{}}
}

// Admit takes a connection that holds some bytes, at another's cost if need be.
func (c *Limiter) Admit(conn io.Closer, accepted time.Time, bytes int) *Slot {
	s := &Slot{limiter: c, conn: conn, Accepted: accepted, since: c.now()}
	s.Kept, s.cancel = context.WithCancel(context.Background())
	s.activeAt = s.since
	s.Hold(bytes)
	c.mu.Lock()
	c.slots[s] = struct{}{}
	c.open.Store(int64(len(c.slots)))
	c.mu.Unlock()
	c.makeRoom()
	return s
}

// Stats gives the open connections, the bytes that they are reckoned to hold, and how many have been evicted.
func (c *Limiter) Stats() (connections int, bytes int64, evicted uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.slots), c.held.Load(), c.evicted.Load()
}

// Answers counts those that said "not now", and the rest.
func (c *Limiter) Answers() (served, refused uint64) { return c.served.Load(), c.refused.Load() }

// Churning reports whether connections are being evicted before they have had a fair chance.
func (c *Limiter) Churning() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now() < c.calmAt
}

// Limits are what it was made with.
func (c *Limiter) Limits() Limits { return c.limits }

// FreeSlots is how many more connections the limit allows.
func (c *Limiter) FreeSlots() int { return c.limits.Connections - int(c.open.Load()) }

// FreeBytes is how much more memory the limit allows.
func (c *Limiter) FreeBytes() int64 { return c.limits.Bytes - c.held.Load() }

func (c *Limiter) now() time.Duration { return time.Since(c.began) }

func (c *Limiter) makeRoom() {
	for victim := c.takeVictim(); victim != nil; victim = c.takeVictim() {
		c.evicted.Add(1)
		if tcp, ok := victim.conn.(*net.TCPConn); ok && victim.Busy() {
			tcp.SetLinger(0) // or the kernel would keep what the client isn't reading
		}
		victim.conn.Close()
	}
}

// takeVictim evicts the worst of a sample, if the limiter is over a limit.
func (c *Limiter) takeVictim() *Slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.slots) <= c.limits.Connections && c.held.Load() <= c.limits.Bytes {
		return nil
	}
	now := c.now()
	victim := c.worstLocked(now)
	for victim != nil && victim.creditDelivered(now) {
		victim = c.worstLocked(now)
	}
	if victim == nil {
		return nil
	}
	behind, held, _ := victim.standing(now)
	if held <= usualBytes {
		c.calmAt = now + leastStay - behind
	}
	if held > usualBytes || victim.Busy() { // so large a connection has streams, even if none has reached a handler
		c.pressedUntil = now + pressedSpan
	}
	c.removeLocked(victim)
	return victim
}

func (c *Limiter) worstLocked(now time.Duration) (victim *Slot) {
	heaviest := c.heaviestSize()
	worst := 0.0
	seen := 0
	for s := range c.slots { // a map is ranged over from a random place
		behind, held, vouched := s.standing(now)
		waste := behind.Seconds()
		switch {
		case vouched || s.isKeptAsSigned():
			continue
		case behind > grace:
			waste *= float64(held)
		case sizeOf(held) != heaviest && len(c.slots) <= c.limits.Connections:
			waste = -1 / (1 + waste) // below all the others, for when the heaviest are all vouched for
		}
		if victim == nil || waste > worst {
			victim = s
			worst = waste
		}
		if waste >= 0 {
			seen++
		}
		if seen == sample {
			break
		}
	}
	return victim
}

// heaviestSize is the size class whose connections hold the most memory between them, or a larger one that holds over half as much.
// A flood's requests grow through several classes on their way in, and the honest ones are in the lower of those.
func (c *Limiter) heaviestSize() (heaviest int) {
	var most int64
	for size := range c.bySize {
		held := c.bySize[size].Load()
		most = max(most, held)
		if 2*held > most {
			heaviest = size
		}
	}
	return heaviest
}

func (c *Limiter) removeLocked(s *Slot) {
	delete(c.slots, s)
	c.open.Store(int64(len(c.slots)))
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdLocked(-s.held)
	s.signLocked(-s.signed)
	s.gone = true
}

// sizeOf groups amounts that are within a factor of two.
func sizeOf(held int64) int { return bits.Len64(uint64(max(held, 0))) }
