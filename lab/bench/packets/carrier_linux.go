package packets

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/packets/frame"
	"harborline.example/tidewater/lab/bench/packets/shape"
)

const (
	// tick is the least time from one of a carrier's rounds to the next. Waking costs more than a frame does, so it gathers several.
	tick = 200 * time.Microsecond
	// longestWait bounds how long an idle carrier takes to see that the network has closed.
	longestWait = 100 * time.Millisecond
	// mostHeldBytes is several times what a carrier can move in the longest delay and queues.
	mostHeldBytes = 1 << 30
	// batchesPerRound keeps a flood from one host from holding up the others' frames.
	batchesPerRound = 8
)

// A carrier takes what a few hosts send, and delivers it to any host when it is due.
type carrier struct {
	*network
	sender  int
	taps    []unix.PollFd
	sources []int                     // the host at each tap
	routes  map[routeKey]*shape.Route // made when first used
	shaper  *shape.Shaper
	inbox   *inbox
	outbox  outbox

	mu sync.Mutex
	// in and out are the bytes between sites, by site.
	in, out []int64
	late    links.Histogram
	// dropped counts frames that were lost for want of room in the lab, and not on a link.
	dropped int64
}

type routeKey struct {
	from, to   int
	ridersPort uint16
}

func (c *carrier) run() {
	allowThreads(+1)
	defer allowThreads(-1)
	for !c.closed.Load() {
		began := c.now()
		c.collect()
		c.deliver()
		if pause := began + tick - c.now(); pause > 0 {
			await(nil, pause)
		}
		await(c.taps, min(longestWait, c.shaper.Next()-c.now()))
	}
}

func (c *carrier) collect() {
	for tap, file := range c.taps {
		for batches, full := 0, file.Revents != 0; full && batches < batchesPerRound; batches++ {
			n := c.inbox.fill(int(file.Fd))
			now := time.Now()
			for i := range n {
				bytes, sent := c.inbox.frame(i)
				// The stamp is by the wall clock, which may be set meanwhile, so only a plausible age is taken from it.
				c.accept(tap, bytes, now.Sub(c.began)-min(max(now.Sub(sent), 0), time.Second))
			}
			full = n == batchFrames
		}
	}
}

func (c *carrier) accept(tap int, bytes []byte, sent time.Duration) {
	f, ok := frame.Parse(bytes)
	if !ok || f.PacketBytes() > shape.MTU {
		return
	}
	from, to, ok := c.ends(c.sources[tap], f)
	if !ok || c.areApart(from, to) {
		return
	}
	route := c.routeOf(from, to, f)
	f.Address(mac(carrierEnd), mac(hostEnd))
	switch {
	case c.shaper.HeldBytes() > mostHeldBytes:
		c.mu.Lock()
		c.dropped++
		c.mu.Unlock()
	case c.capped.Load():
		c.shaper.Send(route, f, sent)
	default:
		c.shaper.SendUncapped(route, f, sent)
	}
}

func (c *carrier) routeOf(from, to int, f frame.Frame) *shape.Route {
	key := routeKey{from: from, to: to, ridersPort: c.ridersPort(from, to, f)}
	if c.isByRadio(from, to) {
		if c.routes[key] == nil {
			c.routes[key] = c.radioRoute(from, to)
		}
		return c.routes[key]
	}
	if c.routes[key] == nil {
		c.routes[key] = c.route(from, to)
	}
	route := c.routes[key]
	cable := c.cableBetween(from, to)
	route.ExtraDelay = cable.Delay
	route.ExtraLoss = cable.Loss
	return route
}

func (c *carrier) deliver() {
	var room [batchFrames]*shape.Transit
	for now := c.now(); ; {
		batch := room[:0]
		for len(batch) < batchFrames {
			t := c.shaper.Arrival(now)
			if t == nil {
				break
			} else if c.areApart(t.Route.From, t.Route.To) {
				c.shaper.Release(t)
				continue
			}
			batch = append(batch, t)
			c.outbox.add(t.Frame.Bytes, c.entrance(t.Route.From, t.Route.To))
		}
		if len(batch) == 0 {
			return
		}
		c.account(batch, c.outbox.send(c.sender))
	}
}

func (c *carrier) account(batch []*shape.Transit, refused int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropped += refused
	now := c.now()
	for _, t := range batch {
		if from, to := &c.hosts[t.Route.From], &c.hosts[t.Route.To]; from.site != to.site && !from.isRival && !c.isByRadio(t.Route.From, t.Route.To) {
			c.out[from.site] += int64(t.Frame.WireBytes())
			c.in[to.site] += int64(t.Frame.WireBytes())
		}
		c.late.Add(now - t.Due)
		c.shaper.Release(t)
	}
}
