package links

import (
	"sync/atomic"
	"time"
)

const (
	// uplinkDepth is how long a full uplink makes a packet wait. Routers are commonly given
	// a buffer of one typical round trip, and ours run from 5 to 80 ms.
	uplinkDepth = 50 * time.Millisecond
	// boxDepth is the same for a box's own port. Switches have shallower buffers.
	boxDepth = 10 * time.Millisecond
	// steerTime is how slowly a full link's queue is steered to its depth. It would swing if
	// this were not well over a packet's longest trip to a link, about 100 ms.
	steerTime = 300 * time.Millisecond

	// frameBytes is an Ethernet frame. A hop forwards a packet once it has this much of it.
	frameBytes = 1500
	// packetTime is how long the largest packet occupies the slowest link of its path, and
	// so how coarsely connections take turns. Shorter costs more system calls.
	packetTime = time.Millisecond
	// maxPacketBytes is what a network card with segmentation offload sends in one burst.
	maxPacketBytes = 64 << 10
)

// An instant is a reading of the machine's monotonic clock, which all shards share.
type instant = time.Duration

type linkSpec struct {
	NanosPerByte float64
	Depth        time.Duration
}

// A link is one direction of one capped wire.
type link struct {
	linkSpec
	*clocks
}

// clocks is all the state of a link. It lives in memory that every shard maps.
type clocks struct {
	// busy is when the link will have sent all the packets that have reached it.
	busy atomic.Int64
	// promised is when it would have sent all the packets that are bound for it, had each
	// reached it on leaving its sender. It stands in for TCP's congestion control: holding
	// senders back by this clock bounds the queue even when they are a long way off.
	promised atomic.Int64
	_        [48]byte // a cache line each
}

func (l *link) cost(bytes int) time.Duration {
	return time.Duration(float64(bytes) * l.NanosPerByte)
}

// charge is what a packet adds to the promised clock. Promises include bytes that are still
// on their way, so the real queue of a full link would be off its depth by however far off
// the senders happen to be. Charging a little less or more steers it back.
func (l *link) charge(now instant, bytes int) time.Duration {
	cost := l.cost(bytes)
	if full := instant(l.promised.Load())-now > l.Depth*3/4; !full {
		return cost
	}
	queue := max(0, instant(l.busy.Load())-now)
	return cost + cost*min(queue-l.Depth, steerTime)/steerTime
}

// enqueue adds cost to a clock, starting no sooner than at, and returns that start.
func enqueue(clock *atomic.Int64, at instant, cost time.Duration) instant {
	for {
		old := clock.Load()
		start := max(instant(old), at)
		if clock.CompareAndSwap(old, int64(start+cost)) {
			return start
		}
	}
}

// A path leads from one host to another.
type path struct {
	hops     []hop
	delay    time.Duration // after the last hop
	from, to int           // sites
	// countsOut and countsIn are set for those of the two sites' uplinks that the path crosses on this machine.
	countsOut, countsIn bool
	// packetBytes is the most that one packet carries while the caps are on.
	packetBytes int
}

// A hop is a link, and the distance to it from the one before.
type hop struct {
	delay time.Duration
	*link
}

func (p *plan) path(all []link, from, to int) path {
	a, b, crossesUplinks := p.ends(from, to)
	r := path{from: a.Site, to: b.Site, packetBytes: maxPacketBytes}
	if from == to {
		return r
	}
	r.countsOut = crossesUplinks && from != outside && !a.Elsewhere
	r.countsIn = crossesUplinks && to != outside && !b.Elsewhere
	add := func(index int) {
		if index == noLink {
			return
		}
		l := &all[index]
		r.hops = append(r.hops, hop{r.delay, l})
		r.delay = 0
		r.packetBytes = min(r.packetBytes, max(frameBytes, int(float64(packetTime)/l.NanosPerByte)))
	}
	add(a.Out)
	if crossesUplinks {
		add(a.UplinkOut)
	}
	if from != outside && to != outside {
		r.delay = p.OneWay[a.Site][b.Site]
	}
	if crossesUplinks {
		add(b.UplinkIn)
	}
	add(b.In)
	return r
}

// admit promises a packet to every link of the path, and says when it may leave its
// sender. Each link is charged from now, not from that time, so that waiting for one link
// leaves no hole in another.
func (p *path) admit(now instant, bytes int) instant {
	leave := now
	for _, h := range p.hops {
		leave = max(leave, enqueue(&h.promised, now, h.charge(now, bytes))-h.Depth)
	}
	return leave
}

// A flight is a packet's progress along a path.
type flight struct {
	// head and tail are when its first and last frames reach the next hop, or the far end.
	head, tail instant
	next       int // index of that hop
}

// depart starts a flight.
func (p *path) depart(at instant) flight {
	at += p.distanceTo(0)
	return flight{head: at, tail: at}
}

// direct is a flight that ignores the caps.
func (p *path) direct(at instant) flight {
	for i := range len(p.hops) + 1 {
		at += p.distanceTo(i)
	}
	return flight{head: at, tail: at, next: len(p.hops)}
}

// cross takes a flight through its next hop. Call it when the flight is due there and no
// sooner: a place taken early in a queue would keep the link idle until then.
func (p *path) cross(f flight, bytes int) flight {
	h := p.hops[f.next]
	whole := h.cost(bytes)
	frame := h.cost(min(bytes, frameBytes))
	start := enqueue(&h.busy, f.head, whole)
	onward := p.distanceTo(f.next + 1)
	return flight{
		head: start + frame + onward,
		tail: max(start+whole, f.tail+frame) + onward,
		next: f.next + 1,
	}
}

func (p *path) landed(f flight) bool { return f.next == len(p.hops) }

// due is when a flight next needs attention.
func (p *path) due(f flight) instant {
	if p.landed(f) {
		return f.tail
	}
	return f.head
}

func (p *path) distanceTo(hop int) time.Duration {
	if hop == len(p.hops) {
		return p.delay
	}
	return p.hops[hop].delay
}
