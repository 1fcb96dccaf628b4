package mesh

import (
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

// Silence on a spliced connection may be the other box's, or only its NAT relay's. A caller can't tell which, and soon takes the box for
// out of reach. So the mesh finds out first: it probes the NAT relay, and if that is silent too, it dials the box through another.

// suspicionPoll is how often a wait for a silent box looks at whether that has become a suspect.
const suspicionPoll = liveness.Turn / 4

var errNATRelaySilent = errors.New("the NAT relay that carried the connection has stopped answering")

// doubtIfSilent has a spliced connection's NAT relay probed, unless the connection is heard as soon as an answer is due, or stop is called.
func (c *connection) doubtIfSilent() (stop func() bool) {
	m := c.mesh
	began := time.Now()
	return time.AfterFunc(m.cfg.Liveness.Timeout(c.path()), func() {
		if c.heard.Load().After(began) {
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.doubtNATRelayLocked(c)
	}).Stop
}

// doubtNATRelayLocked watches a silent spliced connection until it or its NAT relay is heard, or it has been closed.
func (m *Mesh) doubtNATRelayLocked(c *connection) {
	if c.natRelayInDoubt || m.life.Err() != nil {
		return
	}
	c.natRelayInDoubt = true
	since := time.Now()
	c.Ping()
	m.probeLocked(m.linkLocked(c.natRelay))
	m.workers.Go(func() {
		for inDoubt := true; inDoubt && sleep.For(m.life, suspicionPoll); {
			m.mu.Lock()
			inDoubt = !m.failOverLocked(c, since)
			c.natRelayInDoubt = inDoubt
			m.mu.Unlock()
		}
	})
}

// failOverLocked takes the next step for a connection whose NAT relay was probed at since, and reports whether that was the last.
// The connection stays open while another is sought, so a NAT relay that is only late costs no call.
func (m *Mesh) failOverLocked(c *connection, since time.Time) (done bool) {
	l := c.link
	switch {
	case c.heard.Load().After(since):
		if l.current == c {
			m.endDialLocked(l)
		}
		return true
	case !slices.Contains(l.connections, c):
		return true
	case !m.suspectLocked(c.natRelay):
		return m.linkLocked(c.natRelay).alive.SilentSince().IsZero()
	case l.current != c || c.watch.unanswered >= replaceTicks-1: // a tick later the other box's site would be blamed
		c.Close(errNATRelaySilent)
		return true
	case time.Since(l.dialledAt) >= tick:
		m.dialLocked(l)
	}
	return false
}
