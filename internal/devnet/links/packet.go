package links

import (
	"math/bits"
	"time"
)

// A packet is what one read took from a sender, or a signal, on its way to the receiver.
type packet struct {
	flight
	stream *stream
	behind *packet // the next of its stream
	data   []byte
	unread time.Duration // the longest that it may have lain in its sender's socket while the shard dozed
	kind   packetKind
	stage  packetStage
	cabled bool // has had the delay of its cables
}

type packetKind uint8

const (
	payload packetKind = iota
	syn                // asks the far box for a connection
	synAck             // it accepted
	refusal            // nothing listens there
	fin                // the sender has no more to say
	reset              // the sender is gone
)

type packetStage uint8

const (
	waiting packetStage = iota // at its sender, for room in the queues
	flying
	lost    // to a cut; it is sent again on healing
	arrived // and is handed over once those before it have been
)

// A packetPool keeps spent packets by the size of their buffers, which are powers of two.
type packetPool [17][]*packet

const (
	smallestBuffer = 512
	// spareBytes bounds what is kept of each size, once a burst is over.
	spareBytes = 16 << 20
)

func sizeClass(bytes int) int { return bits.Len(uint(max(bytes, smallestBuffer) - 1)) }

func (pool *packetPool) get(bytes int) *packet {
	class := sizeClass(bytes)
	last := len(pool[class]) - 1
	if last < 0 {
		return &packet{data: make([]byte, bytes, 1<<class)}
	}
	p := pool[class][last]
	pool[class] = pool[class][:last]
	p.data = p.data[:bytes]
	return p
}

func (pool *packetPool) put(p *packet) {
	class := sizeClass(cap(p.data))
	if len(pool[class])<<class < spareBytes {
		*p = packet{data: p.data}
		pool[class] = append(pool[class], p)
	}
}

// shrink cuts a packet to the bytes that were read into it. A short message moves to a
// short buffer, so that it doesn't hold a long one for the whole of its flight.
func (pool *packetPool) shrink(p *packet, bytes int) *packet {
	if bytes > cap(p.data)/8 {
		p.data = p.data[:bytes]
		return p
	}
	small := pool.get(bytes)
	copy(small.data, p.data)
	pool.put(p)
	return small
}

// An eventQueue is a heap of packets, by when each next needs attention. It is written out
// because container/heap would allocate for every entry.
type eventQueue []scheduled

type scheduled struct {
	at     instant
	packet *packet
}

func (a *eventQueue) push(at instant, p *packet) {
	h := append(*a, scheduled{at, p})
	for i := len(h) - 1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*a = h
}

func (a *eventQueue) pop() *packet {
	h := *a
	last := len(*a) - 1
	first := h[0].packet
	h[0] = h[last]
	h[last] = scheduled{}
	h = h[:last]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].at < h[child].at {
			child++
		}
		if h[i].at <= h[child].at {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*a = h
	return first
}
