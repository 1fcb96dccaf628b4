// Package pacing keeps bulk transfers from queueing in front of the start of a read.
//
// The queue that matters is in the link, where a box can't reorder it, so the only cure is
// not to fill it. The box that wants a transfer paces it, one chunk at a time, and slows
// down when round trips grow. Each transfer passes two lanes: one for this box's own link,
// and one for the other site's, so that a congested source doesn't slow the rest.
package pacing

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// unmeasuredRTT is assumed for a site never spoken to: the longest link in the network.
	unmeasuredRTT = 80 * time.Millisecond
	// handshakeTrips is what TCP and TLS add to the first message on a connection.
	handshakeTrips = 2
	// detourHops is what a shared connection adds instead: at most one hop inside each site.
	detourHops = 2
)

// A Transfer is the bytes that one call will move.
type Transfer struct {
	Class peer.Class
	Bytes int
	// Deep marks bulk that lies far into a long read. Short reads are not made to wait for all of it.
	Deep bool
	// Hurry, when closed, ends any waiting: a reader has come to need these bytes first.
	Hurry <-chan struct{}
}

// A Pacer paces one direction of a box's links.
type Pacer struct {
	net      peer.Network
	outbound bool
	members  func() *roster.Roster // nil unless it shares the uplink
	inside   *lane                 // this box's link to its site-mates
	uplink   *lane                 // its share of the site's uplink

	mu    sync.Mutex
	sites map[roster.Site]*lane // bounded by the roster
}

// NewInbound paces calls whose replies carry the bytes.
func NewInbound(net peer.Network) *Pacer {
	return &Pacer{net: net, inside: newLane(), uplink: newLane(), sites: map[roster.Site]*lane{}}
}

// NewOutbound paces calls whose requests carry the bytes.
func NewOutbound(net peer.Network) *Pacer {
	p := NewInbound(net)
	p.outbound = true
	return p
}

// AdmitUplink waits for room on this site's uplink. It is apart from Call so that
// the other end can be chosen afterwards, on the latest news.
func (p *Pacer) AdmitUplink(ctx context.Context, t Transfer) error {
	if err := p.uplink.admit(ctx, t); err != nil {
		return err
	}
	p.tellMates(t)
	if t.Class == peer.Urgent {
		p.uplink.mu.Lock()
		wait := p.uplink.pace.space(t.Bytes, time.Now())
		p.uplink.mu.Unlock()
		sleep.For(ctx, wait)
	}
	return ctx.Err()
}

// Admit waits for room on the path to one box.
func (p *Pacer) Admit(ctx context.Context, to roster.Member, t Transfer) error {
	return p.lane(to.Site).admit(ctx, t)
}

// Push admits a message that carries bytes, and sends it.
func (p *Pacer) Push(ctx context.Context, to roster.Member, m peer.Message) (peer.Reply, error) {
	return p.Move(ctx, to, m, len(m.Body))
}

// Move admits a call that will move this many bytes, and makes it.
func (p *Pacer) Move(ctx context.Context, to roster.Member, m peer.Message, bytes int) (peer.Reply, error) {
	if to.Box == p.net.Self().Box {
		return p.net.Call(ctx, to.Box, m)
	}
	t := Transfer{Class: m.Class, Bytes: bytes}
	if to.Site != p.net.Self().Site {
		if err := p.AdmitUplink(ctx, t); err != nil {
			return peer.Reply{}, err
		}
	}
	if err := p.Admit(ctx, to, t); err != nil {
		return peer.Reply{}, err
	}
	return p.Call(ctx, to, m, t.Bytes)
}

// Call makes a call that was admitted for this many bytes, and learns from how long it took.
func (p *Pacer) Call(ctx context.Context, to roster.Member, m peer.Message, bytes int) (peer.Reply, error) {
	path, ahead := p.lane(to.Site), 0
	if m.Class == peer.Urgent {
		ahead = path.add(&path.starting, bytes)
		defer path.add(&path.starting, -bytes)
	}
	reply, err := p.net.Call(ctx, to.Box, m)
	rtt, known := p.net.RTT(to.Site)
	if err != nil || !known {
		return reply, err
	}
	if !p.outbound {
		bytes = len(reply.Body)
	}
	now, extra := time.Now(), reply.Transit-rtt

	path.mu.Lock()
	path.pace.measure(bytes, extra, now)
	// The chunks of one start are asked for together, and their wait for each other is not congestion.
	queue := max(0, extra-path.pace.wireTime(ahead+bytes))
	path.pace.react(queue, reply.Transit, now)
	path.mu.Unlock()

	if path != p.inside {
		p.uplink.mu.Lock()
		p.uplink.pace.measure(bytes, extra, now)
		p.uplink.pace.react(queue, reply.Transit, now)
		p.uplink.mu.Unlock()
	}
	return reply, nil
}

// Expect is how long a transfer would take from now, apart from any wait for AdmitUplink.
func (p *Pacer) Expect(to roster.Member, t Transfer) time.Duration {
	total := p.RTT(to.Site)
	if link := p.net.Link(to.Box); link.Shared {
		total += detourHops * p.RTT(p.net.Self().Site)
	} else if !link.Warm {
		total *= 1 + handshakeTrips
	}
	path, now := p.lane(to.Site), time.Now()
	path.mu.Lock()
	starting := path.starting
	wire, behind := path.wireTimeLocked(t.Bytes), path.wireTimeLocked(starting)
	total += path.pace.queued(now)
	if t.Class != peer.Urgent {
		total += path.pace.wait(now) + seconds(float64(path.waiting)/path.pace.rate)
	}
	path.mu.Unlock()
	if path != p.inside {
		wire = max(wire, p.WireTime(t.Bytes))
		// Asking elsewhere gets round a slow source, but not round this site's own uplink.
		behind = max(0, behind-p.WireTime(starting))
	}
	return total + behind + wire
}

// Unloaded is how long bytes would take to come from a site, with nothing else on the way.
func (p *Pacer) Unloaded(site roster.Site, bytes int) time.Duration {
	path := p.lane(site)
	path.mu.Lock()
	wire := path.wireTimeLocked(bytes)
	path.mu.Unlock()
	return p.RTT(site) + max(wire, p.WireTime(bytes))
}

// WireTime is how long bytes take on this site's uplink when it is empty.
func (p *Pacer) WireTime(bytes int) time.Duration {
	p.uplink.mu.Lock()
	defer p.uplink.mu.Unlock()
	return p.uplink.pace.wireTime(bytes)
}

// UplinkQueue is the queueing delay that transfers with all other sites have lately met.
func (p *Pacer) UplinkQueue() time.Duration {
	p.uplink.mu.Lock()
	defer p.uplink.mu.Unlock()
	return p.uplink.pace.queued(time.Now())
}

// RTT is the round trip to a site, or a pessimistic guess.
func (p *Pacer) RTT(site roster.Site) time.Duration {
	if rtt, ok := p.net.RTT(site); ok {
		return rtt
	}
	if site == p.net.Self().Site {
		return 0
	}
	return unmeasuredRTT
}

func (p *Pacer) lane(site roster.Site) *lane {
	if site == p.net.Self().Site {
		return p.inside
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.sites[site]
	if l == nil {
		l = newLane()
		p.sites[site] = l
	}
	return l
}
