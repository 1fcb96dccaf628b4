package server

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api/contact"
	"harborline.example/tidewater/internal/object"
)

// A Ledger is what Fences needs of *ledger.Ledger.
type Ledger interface {
	Position() object.Version
	Changed() <-chan struct{}
}

// Fences gives each connection to some ports its first fence (api.Peer): a position that the ledger had reached before it was opened.
// The position at which it is accepted won't do. A box that has been paused may catch up first, long after the client has left.
type Fences struct {
	// Contact, if set before the ports serve, keeps a fence from rising past an outage.
	Contact *contact.Watch
	// AfterChange, if set before Run, is called at first and after each change of the ledger. It spares a box another goroutine to wake.
	AfterChange func()

	ledger    Ledger
	listeners []*fencedListener
}

// NewFences must be called before the ports serve. Any of them may be nil.
func NewFences(ledger Ledger, ports ...*Server) *Fences {
	f := &Fences{ledger: ledger}
	for _, port := range ports {
		if port != nil {
			port.fences = f
			f.listeners = append(f.listeners, port.listener)
		}
	}
	return f
}

// Run keeps the fences up with the ledger until ctx ends.
func (f *Fences) Run(ctx context.Context) error {
	for {
		changed := f.ledger.Changed()
		f.Advance()
		if f.AfterChange != nil {
			f.AfterChange()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// Position is zero for a nil Fences.
func (f *Fences) Position() object.Version {
	if f == nil {
		return 0
	}
	return f.ledger.Position()
}

// Attend implements exchange.Fences.
func (f *Fences) Attend() (done func()) {
	if f == nil || f.Contact == nil {
		return func() {}
	}
	return f.Contact.Attend()
}

// Limit implements exchange.Fences.
func (f *Fences) Limit(heard time.Time, position object.Version) object.Version {
	if f == nil || f.Contact == nil {
		return position
	}
	return f.Contact.Limit(heard, position)
}

// Advance gives the present position to the connections that have yet to be opened. A nil Fences does nothing.
func (f *Fences) Advance() {
	if f == nil {
		return
	}
	for _, listener := range f.listeners {
		listener.advance(f.ledger.Position())
	}
}

// A fencedListener knows a position that was read before its queue was last seen empty.
type fencedListener struct {
	*net.TCPListener
	// offered is the latest position that advance was given.
	offered atomic.Uint64

	// advancing is held while accept is being interrupted.
	advancing sync.Mutex
	// accepting is held from before a connection leaves the queue until it has its fence. It guards emptyAt.
	accepting sync.Mutex
	emptyAt   object.Version
}

// accept waits for a connection, and gives its fence.
func (l *fencedListener) accept() (tcp *net.TCPConn, fence object.Version, err error) {
	for {
		l.advancing.Lock()
		l.accepting.Lock()
		l.advancing.Unlock()
		l.lookLocked()
		tcp, err = l.AcceptTCP()
		fence = l.emptyAt
		l.accepting.Unlock()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return tcp, fence, err
		}
	}
}

// advance looks at the queue, given a position that has just been read. If that is not empty, accept looks again after each connection.
func (l *fencedListener) advance(position object.Version) {
	l.advancing.Lock()
	defer l.advancing.Unlock()
	if uint64(position) <= l.offered.Load() {
		return
	}
	l.offered.Store(uint64(position))
	_ = l.SetDeadline(time.Unix(1, 0)) // fails only once the port is closed
	l.accepting.Lock()
	defer l.accepting.Unlock()
	_ = l.SetDeadline(time.Time{})
	l.lookLocked()
}

// closeSoon first lets accept take the connections in the kernel's queue, which closing would reset.
func (l *fencedListener) closeSoon() {
	const patience = 100 * time.Millisecond
	for began := time.Now(); !isQueueEmpty(l.TCPListener) && time.Since(began) < patience; {
		time.Sleep(floodPause)
	}
	l.Close()
}

func (l *fencedListener) lookLocked() {
	offered := object.Version(l.offered.Load())
	if offered > l.emptyAt && isQueueEmpty(l.TCPListener) {
		l.emptyAt = offered
	}
}
