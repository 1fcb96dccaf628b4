package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/mux"
)

const (
	// connectTimeout is short because a fresh attempt finds a healed link sooner than the kernel's retries would.
	connectTimeout = 1400 * time.Millisecond
	// handshakeTimeout is long because the other box is known to be there, and may only be busy.
	handshakeTimeout = 6 * time.Second
	// Dials that nobody waits on back off from the first of these to the second, counted from when the last began.
	minBackoff = 200 * time.Millisecond
	maxBackoff = 1200 * time.Millisecond
	// refusedBackoff is longer: each attempt costs a whole handshake, and a revoked box is refused for ever.
	refusedBackoff = 15 * time.Second
	// failFastFor is how long after a failure calls are refused without another dial.
	failFastFor = 100 * time.Millisecond
)

var errNoAddress = errors.New("it is not in this box's roster")

// A dial is an effort to connect. A link has at most one under way.
type dial struct {
	cancel context.CancelFunc
	done   chan struct{} // closed when the link has a new connection, or the attempt has failed
	again  bool          // the attempt under way is to be followed by another
	// ended, if set, is called under the mesh's lock, with whether the link now has a working connection.
	ended func(connected bool)
}

// dialLocked begins a dial, unless one is under way. It returns the one that it began, if any.
func (m *Mesh) dialLocked(l *link) *dial {
	if l.dialing != nil || m.life.Err() != nil {
		return nil
	}
	d := &dial{done: make(chan struct{})}
	l.dialing = d
	m.attemptLocked(l, d)
	return d
}

// restartLocked gives up a dial's attempt for a new one, since its first packet may have been lost in a cut that has now healed.
func (d *dial) restartLocked() {
	d.again = true
	d.cancel()
}

func (m *Mesh) attemptLocked(l *link, d *dial) {
	ctx, cancel := context.WithCancel(m.life)
	d.cancel = cancel
	d.again = false
	began := time.Now()
	l.dialledAt = began
	m.traffic.dials.Add(1)
	m.workers.Go(func() {
		err := m.connect(ctx, l.box)
		m.mu.Lock()
		defer m.mu.Unlock()
		// If the dial is no longer the link's, a connection has been adopted, this one or the other box's.
		failed := l.dialing == d && err != nil && m.life.Err() == nil
		if failed && d.again {
			m.attemptLocked(l, d)
			return
		}
		if l.dialing == d {
			m.endDialLocked(l)
		}
		if failed {
			if !errors.Is(err, errRefused) {
				m.unansweredLocked(l)
			}
			m.failedLocked(l, began, err)
			if errors.Is(err, errAbsent) {
				m.noteAbsenceLocked(l, began)
			}
		}
		if d.ended != nil {
			d.ended(!failed)
		}
	})
}

// endDialLocked wakes whoever waits on the link's dial, and abandons it if it has not yet connected.
func (m *Mesh) endDialLocked(l *link) {
	m.heldBytes -= l.held.bytes
	l.held = pendingNotices{}
	if d := l.dialing; d != nil {
		l.dialing = nil
		d.cancel()
		close(d.done)
	}
}

// failedLocked records a failed dial or a broken connection, and when to try again.
func (m *Mesh) failedLocked(l *link, began time.Time, why error) {
	// Boxes come and go all day, so only a refusal, which needs an operator, is worth a warning.
	level := slog.LevelDebug
	if errors.Is(why, errRefused) && (l.failure == nil || l.failure.Error() != why.Error()) {
		level = slog.LevelWarn
	}
	m.cfg.Log.Log(m.life, level, "no connection", "to", l.box, "err", why)
	l.nextDial = began.Add(min(minBackoff<<min(l.failures, 8), maxBackoff))
	if errors.Is(why, errRefused) {
		l.nextDial = began.Add(refusedBackoff)
	}
	m.restLocked(l, why)
	l.failures++
	l.rejected = l.rejected || errors.Is(why, errRejected)
	l.failedAt = time.Now()
	l.failure = why
	// If there is a current connection, this was an attempt to replace it, and its own silence decides.
	if l.current == nil {
		l.alive.Fail()
	}
}

func (m *Mesh) connect(ctx context.Context, box roster.Box) error {
	select {
	case <-m.running:
	case <-ctx.Done():
		return ctx.Err()
	}
	return m.race(ctx, m.routes(box), func(r route) error { return m.connectBy(ctx, box, r) })
}

func (m *Mesh) connectBy(ctx context.Context, box roster.Box, r route) error {
	wire, stream, err := m.handshake(ctx, box, r, m.protocols()...)
	if err == nil {
		m.adopt(wire, stream, true)
	}
	return err
}

// handshake dials a box, and makes sure that it is that box.
func (m *Mesh) handshake(ctx context.Context, box roster.Box, r route, protocols ...string) (*mux.Wire, *secured, error) {
	if m.cfg.Revoked(box) {
		return nil, nil, errors.New("it has been revoked")
	}
	began := time.Now()
	socket, how, err := m.openRoute(ctx, box, r)
	if err != nil {
		m.pace.noteFailure()
		return nil, nil, err
	}
	wire := mux.NewWire(socket)
	// From here it is seen through, even if no longer needed: the other box
	// may already have put calls on it by the time that it could be abandoned.
	stream, err := m.secureOutbound(m.life, wire, box, protocols...)
	if err != nil {
		socket.Close()
		return nil, nil, fmt.Errorf("at %s: %w", cmp.Or(r.addr, string(r.natRelay)), explain(err))
	}
	m.pace.noteHandshake(time.Since(began))
	stream.passage = how
	return wire, stream, nil
}
