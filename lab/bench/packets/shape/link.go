// Package shape decides when, and whether, each packet arrives. It has no clock and does no I/O.
//
// A packet passes the links of its route in turn, and then takes the route's whole delay. Putting the
// delay last changes no round trip, and lets a packet that meets no queue be dealt with in one step.
package shape

import (
	"math/rand/v2"
	"sync"
	"time"
)

// MTU is the longest IP packet that a link carries.
const MTU = 1500

// A Link is one direction of a wire, with a first-in, first-out queue in front of it.
// Routes that are shaped on different threads may share it.
type Link struct {
	// NanosPerByte is zero if there is no cap.
	NanosPerByte float64
	// Queue is the longest that a packet waits. One that would wait longer is dropped.
	Queue time.Duration
	// Loss is the share of packets that are lost at random.
	Loss float64
	// Jitter is the most that is added at random to a packet's time. It never lets one pass another.
	Jitter time.Duration

	mu sync.Mutex
	// free is when the wire will have sent all that is queued, and released when jitter lets go of the last of it.
	free, released time.Duration
}

// A burst is a few packets in a row, with the times at which the first and the last have wholly arrived somewhere.
type burst struct {
	first, last                 time.Duration
	packets, packetBytes, bytes int
}

// pass moves b to the far end of the link, less the packets at its end for which the queue had no room.
func (l *Link) pass(b burst, random *rand.Rand) burst {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := max(b.first, l.free)
	each := l.timeFor(b.packetBytes)
	gap := (b.last - b.first) / time.Duration(max(1, b.packets-1))
	for i := range time.Duration(b.packets) {
		if start+i*each-(b.first+i*gap) > l.Queue {
			b.packets = int(i)
			b.bytes = int(i) * b.packetBytes
			b.last = b.first + (i-1)*gap
			break
		}
	}
	if b.packets == 0 {
		return b
	}
	l.free = start + l.timeFor(b.bytes)
	b.first = start + each
	b.last = max(l.free, b.last+l.timeFor(b.bytes-(b.packets-1)*b.packetBytes))
	if l.Jitter > 0 {
		l.released = max(l.released, b.last+time.Duration(random.Int64N(int64(l.Jitter))))
		b.first = l.released
		b.last = l.released
	}
	return b
}

func (l *Link) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) * l.NanosPerByte)
}

// burstTime is how much of a route's slowest link a burst may take. The packets of a burst arrive together,
// much as a network card gathers them for the kernel.
const burstTime = 500 * time.Microsecond

// A Route is the way from one host to another. It belongs to one Shaper.
type Route struct {
	// From and To are the caller's numbers for the hosts.
	From, To int
	// ExtraDelay and ExtraLoss are those of a fault, and may be changed between packets.
	ExtraDelay time.Duration
	ExtraLoss  float64

	delay        time.Duration
	links        []*Link
	loss         float64
	burstPackets int
	// arrived is the time of the latest arrival so far.
	arrived time.Duration
}

// NewRoute skips the links that are nil.
func NewRoute(from, to int, delay time.Duration, links ...*Link) *Route {
	r := &Route{From: from, To: to, delay: delay}
	slowest := time.Duration(1)
	for _, l := range links {
		if l != nil {
			r.links = append(r.links, l)
			r.loss = 1 - (1-r.loss)*(1-l.Loss)
			slowest = max(slowest, l.timeFor(MTU))
		}
	}
	r.burstPackets = int(max(1, burstTime/slowest))
	return r
}
