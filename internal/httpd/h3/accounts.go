package h3

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// What TCP keeps in the kernel, QUIC keeps in the box's own memory, and quic-go doesn't say how much that is. So it is reckoned
// from the bytes that a connection has moved, less those that its requests explain.
const (
	// connectionBytes is the 64 KB of an idle connection and its four goroutines, and a little for packets in flight.
	connectionBytes = 80 << 10
	// A byte that has come and is unread may take strangersSwell times its size, since each small frame has a whole packet's buffer.
	strangersSwell  = 12
	publishersSwell = 2
	// handshakeAllowance and requestAllowance are for packets that bring no part of a request.
	handshakeAllowance = 8 << 10
	requestAllowance   = 256
	// A body's packets have heads of one part in bodyOverhead at most, and an answer's acknowledgements one in answerOverhead.
	bodyOverhead   = 8
	answerOverhead = 16
	// firstFlightBytes of unsent and unacknowledged packets are in connectionBytes.
	firstFlightBytes = 48 << 10
	// remnantBytes is what a stream keeps after its handler, until its answer has been acknowledged.
	remnantBytes = 3 << 10

	// Every connection is reckoned each time that the port has received reviewBytes, and reviewBytesEach for each of them.
	reviewBytes     = 256 << 10
	reviewBytesEach = 128
)

// accounts are a port's connections. No timer reviews them, so a quiet port sleeps.
type accounts struct {
	due chan struct{}
	// receivedBytes belongs to the goroutine that reads the socket.
	receivedBytes int
	count         atomic.Int64

	mu    sync.Mutex
	conns map[*conn]struct{}
}

func (a *accounts) open() {
	a.due = make(chan struct{}, 1)
	a.conns = map[*conn]struct{}{}
}

func (a *accounts) add(c *conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns[c] = struct{}{}
	a.count.Add(1)
}

func (a *accounts) remove(c *conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.conns, c)
	a.count.Add(-1)
}

func (a *accounts) all() []*conn {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.conns))
}

func (a *accounts) noteReceived(bytes int) {
	a.receivedBytes += bytes
	if a.receivedBytes < reviewBytes+reviewBytesEach*int(a.count.Load()) {
		return
	}
	a.receivedBytes = 0
	select {
	case a.due <- struct{}{}:
	default:
	}
}

func (a *accounts) run(ctx context.Context) {
	for {
		select {
		case <-a.due:
		case <-ctx.Done():
			return
		}
		for _, c := range a.all() {
			c.reckon(progress{})
		}
	}
}

// An account is one connection's.
type account struct {
	// receivedBytes and sentBytes are quic-go's counts at the last reckoning.
	receivedBytes, sentBytes uint64
	// unreadBytes and unsentBytes are what those leave unexplained.
	unreadBytes, unsentBytes int64
	// remnants counts the streams that have ended since the last sign of an acknowledgement, which is a change of roundTrip.
	remnants  int64
	roundTrip time.Duration
	heldBytes int64
}

// progress is what a connection's requests have done since it was last reckoned.
type progress struct {
	// readBytes have been taken from quic-go. givenBytes are about to be given to it.
	readBytes, givenBytes int
	endedStreams          int
}

// reckon brings the connection's charge up to date, and says how many bytes wait to be sent.
func (c *conn) reckon(p progress) (unsentBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.quic.ConnectionStats()
	a := &c.account
	explained := p.readBytes + p.readBytes/bodyOverhead + p.givenBytes/answerOverhead + p.endedStreams*requestAllowance
	a.unreadBytes += int64(stats.BytesReceived-a.receivedBytes) - int64(explained)
	a.unreadBytes = min(max(a.unreadBytes, -handshakeAllowance), sharedWindow)
	a.unsentBytes = max(a.unsentBytes-int64(stats.BytesSent-a.sentBytes), 0) + int64(p.givenBytes)
	a.receivedBytes = stats.BytesReceived
	a.sentBytes = stats.BytesSent
	if a.unsentBytes == 0 && stats.LatestRTT != a.roundTrip {
		a.remnants = 0
	}
	if p.endedStreams > 0 {
		a.remnants = min(a.remnants+int64(p.endedStreams), maxStreams)
		a.roundTrip = stats.LatestRTT
	}
	swell := int64(strangersSwell)
	if c.isPublisher.Load() {
		swell = publishersSwell
	}
	held := swell*max(a.unreadBytes, 0) + a.remnants*remnantBytes
	held += max(min(a.unsentBytes, queuedBytes)+int64(stats.CongestionWindow)-firstFlightBytes, 0)
	c.slot.Hold(int(held - a.heldBytes))
	a.heldBytes = held
	return a.unsentBytes
}
