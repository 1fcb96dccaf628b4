package mesh

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
	minBackoff, maxBackoff = 200 * time.Millisecond, 1200 * time.Millisecond
	// refusedBackoff is longer: each attempt costs a whole handshake, and a revoked box is refused for ever.
	refusedBackoff = 15 * time.Second
	// failFastFor is how long after a failure calls are refused without another dial.
	failFastFor = 100 * time.Millisecond
	// maxUpkeep dials that nobody waits on may be under way. Boxes too starved to answer in time would otherwise each
	// dial their whole plan every second, which keeps them starved. If all of them hang, a plan is gone round in 6 s.
	maxUpkeep = 32
)

var errNoAddress = errors.New("it is not in this box's roster")

// A dial is one attempt to connect. A link has at most one under way.
type dial struct {
	cancel context.CancelFunc
	done   chan struct{} // closed when the link has a new connection, or the attempt has failed
	guess  roster.Site   // the box's, if it was begun for a guess
	upkeep bool
}

// dialOnAGuessLocked is dialOnDemandLocked for a guess, and reports false if the box's site is already being dialled for one.
// Behind a cut, a box has thousands of boxes to guess at. One connection to a site is a way to all of its boxes.
// Other calls are never limited, and nor do they use up this room.
func (m *Mesh) dialOnAGuessLocked(l *link) bool {
	if l.current != nil || l.dialing != nil || !m.strangerLocked(l) {
		m.dialOnDemandLocked(l)
		return true
	}
	to, _ := m.roster.Lookup(l.box)
	if m.guessedAt[to.Site] {
		return false
	}
	if m.dialOnDemandLocked(l); l.dialing != nil {
		l.dialing.guess, m.guessedAt[to.Site] = to.Site, true
	}
	return true
}

func (m *Mesh) dialOnDemandLocked(l *link) {
	now := time.Now()
	if l.used.Store(now); l.current == nil && now.Sub(l.failedAt) >= failFastFor {
		m.dialLocked(l)
	}
}

// keepUpLocked begins as many of the dials that are due as there is room for.
func (m *Mesh) keepUpLocked() {
	for now := time.Now(); m.upkeep < maxUpkeep && len(m.due) > 0; m.due = m.due[1:] {
		if l := m.due[0]; l.current == nil && l.dialing == nil && !now.Before(l.nextDial) {
			if m.dialLocked(l); l.dialing != nil {
				l.dialing.upkeep = true
				m.upkeep++
			}
		}
	}
}

// setDueLocked replaces the links that wait for an upkeep dial.
func (m *Mesh) setDueLocked(due []*link) {
	slices.SortFunc(due, func(a, b *link) int { return a.nextDial.Compare(b.nextDial) })
	m.due = due
	m.keepUpLocked()
}

func (m *Mesh) dialLocked(l *link) {
	if l.dialing != nil || m.life.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(m.life)
	d := &dial{cancel: cancel, done: make(chan struct{})}
	l.dialing = d
	m.dials++
	m.workers.Go(func() {
		began := time.Now()
		err := m.connect(ctx, l.box)
		m.mu.Lock()
		defer m.mu.Unlock()
		if d.upkeep {
			m.upkeep--
			defer m.keepUpLocked()
		}
		delete(m.guessedAt, d.guess)
		if m.dials--; l.dialing != d {
			return // a connection has been adopted, this one or the other box's
		}
		if m.endDialLocked(l); err != nil && m.life.Err() == nil {
			m.failedLocked(l, began, err)
		}
	})
}

// endDialLocked wakes whoever waits on the link's dial, and abandons it if it has not yet connected.
func (m *Mesh) endDialLocked(l *link) {
	m.heldBytes -= l.held.bytes
	l.held = held{}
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
	l.failures++
	l.rejected = l.rejected || errors.Is(why, errRejected)
	l.failedAt, l.failure = time.Now(), why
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
	wire, stream, err := m.handshake(ctx, box, protocol)
	if err == nil {
		m.adopt(wire, stream, true)
	}
	return err
}

// handshake dials a box, and makes sure that it is that box.
func (m *Mesh) handshake(ctx context.Context, box roster.Box, protocols ...string) (*mux.Wire, *secured, error) {
	if m.cfg.Revoked(box) {
		return nil, nil, errors.New("it has been revoked")
	}
	addr := m.address(box)
	if addr == "" {
		return nil, nil, errNoAddress
	}
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := m.cfg.Dial(connecting, addr)
	if err != nil {
		return nil, nil, err
	}
	wire := mux.NewWire(socket)
	// From here it is seen through, even if no longer needed: the other box
	// may already have put calls on it by the time that it could be abandoned.
	stream, err := m.secureOutbound(m.life, wire, box, protocols...)
	if err != nil {
		socket.Close()
		return nil, nil, fmt.Errorf("at %s: %w", addr, explain(err))
	}
	return wire, stream, nil
}

func (m *Mesh) address(box roster.Box) string {
	if member, ok := m.cfg.Roster().Lookup(box); ok {
		return member.Addr
	}
	for _, seed := range m.cfg.Seeds {
		if seed.Box == box {
			return seed.Addr
		}
	}
	return ""
}
