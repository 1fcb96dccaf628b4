package shape

import (
	"container/heap"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/lab/bench/packets/frame"
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// lookAhead is how early a burst may be given its place in a link's queue, to save waking again for it.
const lookAhead = 250 * time.Microsecond

// A Shaper holds the packets that are on their way along some routes. It is not safe for concurrent use.
type Shaper struct {
	random *rand.Rand
	// queued have a link still to pass, and flying only their delay.
	queued, flying schedule
	sent           uint64
	heldBytes      int
	// spare keeps finished Transits by the logarithm of their room, so that a steady flow allocates nothing.
	spare [bits.UintSize][]*Transit
}

// A Transit is a frame on its way.
type Transit struct {
	Frame frame.Frame
	Route *Route
	// Due is when it reaches its next link, or at last its destination.
	Due time.Duration

	burst burst
	ahead []*Link
	order uint64
}

// New gives a Shaper whose losses and jitter come from seed.
func New(seed uint64) *Shaper { return &Shaper{random: rand.New(rand.NewPCG(seed, 0))} }

// Send takes a copy of a frame that left its host at the given time.
func (s *Shaper) Send(r *Route, f frame.Frame, at time.Duration) {
	first := 0
	packets := f.Packets()
	loss := r.loss + (1-r.loss)*r.ExtraLoss
	for i := range packets {
		if loss > 0 && s.random.Float64() < loss {
			s.start(r, r.links, f, first, i, at)
			first = i + 1
		} else if i+1-first == r.burstPackets || i+1 == packets {
			s.start(r, r.links, f, first, i+1, at)
			first = i + 1
		}
	}
}

// SendUncapped is Send with the route's delay and nothing else.
func (s *Shaper) SendUncapped(r *Route, f frame.Frame, at time.Duration) {
	s.start(r, nil, f, 0, f.Packets(), at)
}

func (s *Shaper) start(r *Route, links []*Link, f frame.Frame, first, end int, at time.Duration) {
	if first == end {
		return
	}
	t := s.transit(f.SliceBytes(end - first))
	s.sent++
	t.Frame = f.Slice(t.Frame.Bytes, first, end)
	t.Route = r
	t.ahead = links
	t.order = s.sent
	t.burst = burst{first: at, last: at, packets: end - first, packetBytes: t.Frame.PacketBytes(), bytes: t.Frame.WireBytes()}
	s.schedule(t)
}

func (s *Shaper) schedule(t *Transit) {
	if len(t.ahead) > 0 {
		t.Due = t.burst.first
		heap.Push(&s.queued, t)
		return
	}
	t.Due = max(t.burst.last+t.Route.delay+t.Route.ExtraDelay, t.Route.arrived)
	t.Route.arrived = t.Due
	heap.Push(&s.flying, t)
}

// Arrival gives the next frame that is due by now, or nil. The caller hands it back to Release.
func (s *Shaper) Arrival(now time.Duration) *Transit {
	for s.queued.next() <= now+lookAhead {
		t := heap.Pop(&s.queued).(*Transit)
		before := t.burst.packets
		t.burst = t.ahead[0].pass(t.burst, s.random)
		t.ahead = t.ahead[1:]
		if t.burst.packets == 0 {
			s.Release(t)
			continue
		} else if t.burst.packets < before {
			t.Frame = t.Frame.Slice(t.Frame.Bytes, 0, t.burst.packets)
		}
		s.schedule(t)
	}
	if s.flying.next() > now {
		return nil
	}
	return heap.Pop(&s.flying).(*Transit)
}

// Next is when Arrival should be called again, or Never.
func (s *Shaper) Next() time.Duration { return min(s.queued.next(), s.flying.next()) }

// HeldBytes is the memory of the frames that have not been released.
func (s *Shaper) HeldBytes() int { return s.heldBytes }

// Release lets a Transit be used again.
func (s *Shaper) Release(t *Transit) {
	size := bits.Len(uint(cap(t.Frame.Bytes) - 1))
	s.spare[size] = append(s.spare[size], t)
	s.heldBytes -= 1 << size
}

func (s *Shaper) transit(room int) (t *Transit) {
	size := bits.Len(uint(room - 1))
	s.heldBytes += 1 << size
	if n := len(s.spare[size]); n > 0 {
		t = s.spare[size][n-1]
		s.spare[size] = s.spare[size][:n-1]
		return t
	}
	return &Transit{Frame: frame.Frame{Bytes: make([]byte, 1<<size)}}
}

// A schedule is a heap of Transits by time, and then in the order that they were sent.
type schedule []*Transit

func (h schedule) next() time.Duration {
	if len(h) == 0 {
		return Never
	}
	return h[0].Due
}

func (h schedule) Len() int      { return len(h) }
func (h schedule) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *schedule) Push(t any)   { *h = append(*h, t.(*Transit)) }

func (h schedule) Less(i, j int) bool {
	return h[i].Due < h[j].Due || h[i].Due == h[j].Due && h[i].order < h[j].order
}

func (h *schedule) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
