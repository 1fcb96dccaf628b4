// Package poll waits for many sockets with one goroutine. A goroutine for each would be a stack for the collector to scan.
package poll

import (
	"sync"
	"syscall"
)

// A Poller has the watches that are armed.
type Poller struct {
	kernel

	mu sync.Mutex
	// Tickets, and not descriptors, name the watches: a closed socket's descriptor is soon another's.
	armed      map[uint64]*Watch
	lastTicket uint64
}

// New starts a Poller, which runs until Close.
func New() (*Poller, error) {
	p := &Poller{armed: map[uint64]*Watch{}}
	err := p.start(p.fire)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// A Watch is one socket's place in a Poller. A socket may have only one that is armed.
type Watch struct {
	poller *Poller
	socket syscall.RawConn
	ticket uint64
	ready  func()
}

// Watch makes a Watch that is not armed. ready must not wait.
func (p *Poller) Watch(socket syscall.RawConn, ready func()) *Watch {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTicket++
	return &Watch{poller: p, socket: socket, ticket: p.lastTicket, ready: ready}
}

// Arm has ready called once, when the socket can be read or at Fire. If it reports false, that will not happen.
// The Poller does not see a socket being closed, so whoever closes one must call Fire afterwards.
func (w *Watch) Arm() bool {
	p := w.poller
	p.mu.Lock()
	p.armed[w.ticket] = w
	p.mu.Unlock()
	return p.listenOnce(w.socket, w.ticket) || p.disarm(w.ticket) == nil
}

// Fire calls ready now, if the watch is armed.
func (w *Watch) Fire() { w.poller.fire(w.ticket) }

func (p *Poller) fire(ticket uint64) {
	w := p.disarm(ticket)
	if w != nil {
		w.ready()
	}
}

// disarm gives nil if the watch was not armed.
func (p *Poller) disarm(ticket uint64) *Watch {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.armed[ticket]
	delete(p.armed, ticket)
	return w
}
