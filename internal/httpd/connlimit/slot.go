package connlimit

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Delivery says how many bytes a connection's client has acknowledged in all, how long ago it was last sent any,
// and whether the kernel has more waiting for it.
type Delivery func() (bytes int64, ago time.Duration, more bool)

// A Slot is one connection's account.
type Slot struct {
	Accepted time.Time
	// Fence is the port's own: a position in the ledger at which the client had yet to leave.
	Fence atomic.Uint64
	// SeenOpen is the port's too: a position at which that leaving had yet to be seen.
	SeenOpen atomic.Uint64
	// Kept ends when the connection is evicted or closed.
	Kept context.Context

	limiter *Limiter
	conn    io.Closer
	cancel  context.CancelFunc

	mu sync.Mutex // taken after the limiter's
	// since is how far, on the limiter's clock, the connection's progress has paid for its stay.
	since time.Duration
	// excusedUntil is how long the wait is the box's doing, and not the client's.
	excusedUntil time.Duration
	// paced is how long it has waited for turns since it last finished a request.
	paced                     time.Duration
	held                      int64
	requests, vouched, signed int // in progress
	served, gone              bool
	// clientWaits counts those who wait for the client to send or to take. activeAt is when that or requests last changed.
	clientWaits int
	activeAt    time.Duration
	// takingUntil is how long the client counts as still taking an answer, since it last asked for more of one.
	takingUntil time.Duration
	// sendAway may be nil.
	sendAway func()
	// delivery may be nil. It was last asked at lookedAt, and had then counted delivered bytes.
	delivery  Delivery
	lookedAt  time.Duration
	delivered int64
}

// Hold adds to the memory that the connection is reckoned to hold, or takes from it.
func (s *Slot) Hold(bytes int) {
	if bytes == 0 {
		return
	}
	s.mu.Lock()
	over := !s.gone && s.holdLocked(int64(bytes)) > s.limiter.limits.Bytes
	s.mu.Unlock()
	if over && bytes > 0 {
		s.limiter.makeRoom()
	}
}

// IsPortCrowded reports whether all connections together are close to the memory at which some are evicted.
func (s *Slot) IsPortCrowded() bool { return s.limiter.held.Load() > s.limiter.limits.Bytes/4*3 }

// holdLocked returns what all connections then hold.
func (s *Slot) holdLocked(bytes int64) int64 {
	s.limiter.bySize[sizeOf(s.held)].Add(-s.held)
	s.held += bytes
	if s.signed > 0 {
		s.limiter.signedHeld.Add(bytes)
	}
	s.limiter.bySize[sizeOf(s.held)].Add(s.held)
	return s.limiter.held.Add(bytes)
}

// Moved records bytes that the client has sent or taken.
func (s *Slot) Moved(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.movedLocked(int64(bytes), s.limiter.now())
}

// movedLocked pays for the connection's stay, up to a time at the latest.
func (s *Slot) movedLocked(bytes int64, until time.Duration) {
	paid := time.Duration(min(float64(turnover)*float64(bytes)/float64(max(s.held, 1)), float64(until-s.since)))
	s.since += max(paid, 0)
}

// Watch gives the slot a way to see progress that Moved has yet to hear of.
func (s *Slot) Watch(delivery Delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delivery = delivery
}

// creditDelivered is a last look before an eviction, and reports whether it found progress. A write returns only
// when the kernel's queue has half emptied, so a steady download on a slow link seems to stand still for seconds.
func (s *Slot) creditDelivered(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.delivery == nil || !s.isBusyLocked() || now-s.since <= grace || s.lookedAt == now {
		return false
	}
	bytes, ago, more := s.delivery()
	if !more { // so no write is waiting
		return false
	}
	before := s.since
	s.movedLocked(bytes-s.delivered, now-ago)
	s.delivered = bytes
	s.lookedAt = now
	return s.since > before
}

// WaitsForBox says whether the request in progress now waits for the box, or for something that its client chose.
// The first is not held against it, within the grace.
func (s *Slot) WaitsForBox(waits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.excusedUntil = 0
	if waits {
		s.excusedUntil = s.limiter.now() + grace
	}
}

// ForfeitGrace says that the request in progress waits for something that may never come. It is then behind from the start,
// and so gives way to connections that are only a few round trips into their handshake, however fast a flood replaces it.
func (s *Slot) ForfeitGrace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since = min(s.since, s.limiter.now()-grace)
}

// FirstBytesCame says that the connection has spoken. Until the box has dealt with that, the wait is the box's, however long it is.
func (s *Slot) FirstBytesCame() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.excusedUntil = math.MaxInt64
}

// FirstBytesRead says that the box has dealt with the connection's first bytes, and asks for more.
// If those began no request, the wait is the client's from now on.
func (s *Slot) FirstBytesRead() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests == 0 && !s.served {
		s.since = s.limiter.now()
		s.excusedUntil = 0
	}
}

// Begin marks the start of a request, which waits for the box if it is whole.
func (s *Slot) Begin(isWhole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests++
	s.activeAt = s.limiter.now()
	if s.requests == 1 && s.clientWaits == 0 {
		s.since = s.activeAt
	}
	s.excusedUntil = 0
	if isWhole {
		s.excusedUntil = s.activeAt + grace
	}
}

// End marks the end of a request. That is progress, unless something else on the connection is still open.
func (s *Slot) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests--
	s.activeAt = s.limiter.now()
	if !s.isBusyLocked() {
		s.since = s.activeAt
	}
	s.served = true
	s.paced = 0
	s.excusedUntil = 0
}

// Answered counts an answer, which may have said "not now".
func (s *Slot) Answered(isRefusal bool) {
	if isRefusal {
		s.limiter.refused.Add(1)
	} else {
		s.limiter.served.Add(1)
	}
}

// AwaitClient says that something has begun to wait for the client to send or to take, and holds some bytes meanwhile.
func (s *Slot) AwaitClient(bytes int) {
	s.mu.Lock()
	s.clientWaits++
	s.activeAt = s.limiter.now()
	s.excusedUntil = 0
	s.mu.Unlock()
	s.Hold(bytes)
}

// Resume undoes AwaitClient.
func (s *Slot) Resume(bytes int) {
	s.mu.Lock()
	s.clientWaits--
	s.activeAt = s.limiter.now()
	s.mu.Unlock()
	s.Hold(-bytes)
}

// Busy reports whether a request or an answer is in progress.
func (s *Slot) Busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isBusyLocked()
}

func (s *Slot) isBusyLocked() bool { return s.requests+s.clientWaits > 0 }

// Vouch adds 1 or -1 to the requests in progress that have shown a token. While there is one, the connection is not evicted.
func (s *Slot) Vouch(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vouched += change
}

// Close closes the connection, and frees its slot.
func (s *Slot) Close() error {
	s.limiter.mu.Lock()
	s.limiter.removeLocked(s)
	s.limiter.mu.Unlock()
	return s.conn.Close()
}

// standing gives how long the connection has gone without progress, what it holds, and whether it has shown a token.
func (s *Slot) standing(now time.Duration) (behind time.Duration, held int64, vouched bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now >= s.excusedUntil {
		behind = max(now-s.since, 0)
	}
	return behind, s.held, s.vouched > 0
}
