// Package network is TCP between simulated machines. A write waits for its sender's CPU and takes its turn on each link that
// it crosses. Behind a cut or at a dead machine it is lost, and sent again with TCP's backoff. There is no congestion window.
package network

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// firstSYNRetry is how long the kernel waits before it tries a connection again. It doubles.
	firstSYNRetry = time.Second
	// backlog is how many connections may wait to be accepted. More are ignored, as Linux does.
	backlog = 4096
)

// A Network is some sites, and the machines in them.
type Network struct {
	hosts   map[string]*Host // by address
	rtt     [][]time.Duration
	sites   int
	courier courier
}

// New makes a Network, given the round trip between each two sites. Add the sites in that order.
func New(rtt [][]time.Duration) *Network {
	n := &Network{hosts: map[string]*Host{}, rtt: rtt}
	go n.courier.run()
	return n
}

// A Site is machines that share an uplink.
type Site struct {
	number   int
	up, down link
	cutOff   atomic.Bool
}

// AddSite adds the next site.
func (n *Network) AddSite(uplinkMbit float64) *Site {
	s := &Site{number: n.sites}
	s.up.setSpeed(uplinkMbit)
	s.down.setSpeed(uplinkMbit)
	n.sites++
	return s
}

// CutOff moves the site to the far side of a cut, or back. Sites on one side reach each other.
func (s *Site) CutOff(cutOff bool) { s.cutOff.Store(cutOff) }

// A Host is a machine on the network.
type Host struct {
	network *Network
	machine *machine.Machine
	site    *Site
	addr    string
	out, in link
	// dead machines answer nothing. One that is up, with no process, refuses connections.
	dead    atomic.Bool
	process atomic.Pointer[Process]
}

// AddHost adds a machine. Add them all before any is used.
func (n *Network) AddHost(addr string, site *Site, mbit float64, m *machine.Machine) *Host {
	h := &Host{network: n, machine: m, site: site, addr: addr}
	h.out.setSpeed(mbit)
	h.in.setSpeed(mbit)
	n.hosts[addr] = h
	return h
}

// SetDead cuts the machine's power, or restores it. Kill its process too.
func (h *Host) SetDead(dead bool) { h.dead.Store(dead) }

func (h *Host) reaches(other *Host) bool {
	return !h.dead.Load() && !other.dead.Load() && h.site.cutOff.Load() == other.site.cutOff.Load()
}

func (h *Host) rttTo(other *Host) time.Duration {
	return h.network.rtt[h.site.number][other.site.number]
}

// oneWayTo is half the round trip, in whole steps. An odd step goes to one direction.
func (h *Host) oneWayTo(other *Host) time.Duration {
	rtt := h.rttTo(other)
	half := (rtt / 2).Truncate(machine.Step)
	if h.site.number < other.site.number {
		return rtt - half
	}
	return half
}

// queueFor puts bytes on each link that leads to another host, and returns how long the slowest will take to carry them.
func (h *Host) queueFor(other *Host, now time.Duration, bytes int) time.Duration {
	wait := max(h.out.carry(now, bytes), other.in.carry(now, bytes))
	if h.site != other.site {
		wait = max(wait, h.site.up.carry(now, bytes), other.site.down.carry(now, bytes))
	}
	return wait
}

// A link carries bytes one way, in the order that they come.
type link struct {
	nsPerByte float64
	idleAt    atomic.Int64
}

func (l *link) setSpeed(mbit float64) { l.nsPerByte = 8000 / mbit }

func (l *link) carry(now time.Duration, bytes int) time.Duration {
	for {
		idleAt := l.idleAt.Load()
		done := max(idleAt, int64(now)) + int64(float64(bytes)*l.nsPerByte)
		if l.idleAt.CompareAndSwap(idleAt, done) {
			return time.Duration(done) - now
		}
	}
}

// A Process is one run of a box, which listens and dials. It implements net.Listener.
type Process struct {
	host   *Host
	killed atomic.Bool

	mu      sync.Mutex
	changed sync.Cond
	waiting []*conn
	closed  bool
}

// Start makes the host's process.
func (h *Host) Start() *Process {
	p := &Process{host: h}
	p.changed.L = &p.mu
	h.process.Store(p)
	return p
}

// Kill keeps the process from sending anything more. Its connections are reset as it closes them, if the machine is up.
func (p *Process) Kill() {
	p.killed.Store(true)
	p.Close()
}

// Accept implements net.Listener.
func (p *Process) Accept() (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.waiting) == 0 && !p.closed {
		p.changed.Wait()
	}
	if p.closed {
		return nil, net.ErrClosed
	}
	c := p.waiting[0]
	p.waiting[0] = nil
	p.waiting = p.waiting[1:]
	p.host.machine.Charge(machine.DialCost)
	return c, nil
}

// Close implements net.Listener.
func (p *Process) Close() error {
	p.mu.Lock()
	waiting := p.waiting
	p.waiting = nil
	p.closed = true
	p.mu.Unlock()
	p.changed.Broadcast()
	for _, c := range waiting {
		c.Close()
	}
	return nil
}

// Addr implements net.Listener.
func (p *Process) Addr() net.Addr { return address{name: p.host.addr} }

// Dial opens a connection, which takes a round trip.
func (p *Process) Dial(ctx context.Context, addr string) (net.Conn, error) {
	from := p.host
	to := from.network.hosts[addr]
	if to == nil || p.killed.Load() {
		return nil, fmt.Errorf("dial %s: %w", addr, syscall.EHOSTUNREACH)
	}
	from.machine.Dials.Add(1)
	from.machine.Spend(machine.DialCost)
	for retry := firstSYNRetry; ; retry *= 2 {
		wait := retry
		sent := from.reaches(to)
		if sent {
			now := from.network.courier.now()
			wait = from.rttTo(to) + (from.queueFor(to, now, headerBytes) + to.queueFor(from, now, headerBytes)).Round(machine.Step)
		}
		err := sleep(ctx, wait)
		if err != nil {
			return nil, fmt.Errorf("dial %s: %w", addr, err)
		}
		if !sent || !from.reaches(to) {
			continue
		}
		c, err := to.process.Load().connect(p)
		if err != nil {
			return nil, fmt.Errorf("dial %s: %w", addr, err)
		}
		if c != nil {
			return c, nil
		}
	}
}

// connect returns the dialler's end of a new connection, or nil if the backlog is full. p is nil if the host has never run one.
func (p *Process) connect(dialler *Process) (*conn, error) {
	if p == nil {
		return nil, syscall.ECONNREFUSED
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, syscall.ECONNREFUSED
	}
	if len(p.waiting) >= backlog {
		return nil, nil
	}
	outbound, inbound := newPair(dialler, p)
	p.waiting = append(p.waiting, inbound)
	p.changed.Signal()
	return outbound, nil
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
