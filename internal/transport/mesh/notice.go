package mesh

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxHeldBytes bounds the notices that wait for all dials together, since a relay holds other boxes' too.
	maxHeldBytes = 4 * mux.MaxNoticeBacklogBytes
	// wayBackSpan is how long notices to a box retrace the way by which its last request came. It covers the slowest answer.
	wayBackSpan = 5 * time.Second
)

// A notice is a message with no reply, and the boxes at the two ends of its way.
type notice struct {
	peer.Message
	from, to roster.Box
}

// held is the notices that wait for a dial.
type held struct {
	notices []notice
	bytes   int
}

// HandleInline implements peer.Network.
func (m *Mesh) HandleInline(kind peer.Kind, h peer.InlineHandler) {
	if m.handlers[kind] != nil || m.inline[kind] != nil {
		panic(fmt.Sprintf("mesh: two handlers for messages of kind %d", kind))
	}
	m.inline[kind] = h
}

// Send implements peer.Network.
func (m *Mesh) Send(to roster.Box, msg peer.Message) {
	switch {
	case len(msg.Body) > peer.MaxBodyBytes:
		m.cfg.Log.Error("dropped a notice", "kind", msg.Kind, "err", tooLarge(msg.Body))
	case to == m.cfg.Self.Box:
		msg.Body = slices.Clip(bytes.Clone(msg.Body))
		go func() {
			if self := m.cfg.Credentials.Self(); !m.takeInline(self, msg) {
				_, _ = m.serve(m.life, self, msg) // nobody is waiting for an answer
			}
		}()
	default:
		m.forward(notice{msg, m.cfg.Self.Box, to})
	}
}

// forward sends a notice one hop on its way. A box that has no warm way holds it, and dials the addressee.
func (m *Mesh) forward(n notice) {
	if c := m.nextHop(n); c != nil && c.send(n) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkLocked(n.to)
	if c := l.current; c != nil {
		if c.send(n) {
			return
		}
		m.detachLocked(c)
	}
	// A stream of notices to a box that is down must not become a stream of dials.
	if l.used.Store(time.Now()); l.failures == 0 {
		m.dialOnDemandLocked(l)
	}
	if l.dialing != nil && l.held.bytes < mux.MaxNoticeBacklogBytes && m.heldBytes < maxHeldBytes {
		m.heldBytes += len(n.Body) + mux.FrameOverheadBytes
		l.held = held{append(l.held.notices, n), l.held.bytes + len(n.Body) + mux.FrameOverheadBytes}
	}
}

// nextHop is the warm connection that takes a notice nearer, if there is one.
func (m *Mesh) nextHop(n notice) (c *connection) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	l := m.links[n.to]
	if l != nil && l.current != nil {
		return l.current
	}
	if relayRuleOf(n.Kind) != byAnyone || m.roster == nil {
		return nil
	}
	if back := m.wayBackLocked(l); back != nil && (n.from == m.cfg.Self.Box || back.peer.Site != m.cfg.Self.Site) {
		c = back
	} else if n.from == m.cfg.Self.Box {
		c, _ = m.firstHopLocked(n.to, byAnyone)
	} else if to, _ := m.roster.Lookup(n.to); to.Site != m.cfg.Self.Site {
		c = m.crossingLocked(to, byAnyone)
	}
	return c
}

// wayBackLocked is the relay that has just brought a request from a box. Any other may have been paused since it
// was last used, and would swallow the answer while the asker's pings, which go by the asker's way, found nothing wrong.
func (m *Mesh) wayBackLocked(l *link) *connection {
	if l == nil || l.wayBack == "" || time.Since(l.askedAt) > wayBackSpan {
		return nil
	}
	return m.relayLocked(l.wayBack, byAnyone)
}

func (m *Mesh) noteWayBack(to roster.Box, relay roster.Box) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkLocked(to)
	l.wayBack, l.askedAt = relay, time.Now()
}

// send reports false if the connection is ending.
func (c *connection) send(n notice) bool {
	var route []byte
	if n.from != c.mesh.cfg.Self.Box || n.to != c.peer.Box {
		route = envelope{from: n.from, to: n.to, kind: n.Kind}.encode()
	}
	return c.Send(n.Message, route)
}

// Take passes on a notice that is for another box, or gives it to its inline handler if it has one.
func (c *connection) Take(msg peer.Message, route []byte) bool {
	m := c.mesh
	if route == nil {
		return m.takeInline(c.peer, msg)
	}
	from, to, ok := m.routed(c.peer, msg.Kind, route)
	if !ok {
		return true
	}
	if msg.Kind == peer.KindAskChunks && c.peer.Box != from.Box && (c.peer.Site == from.Site || c.peer.Site == to.Site) {
		m.noteWayBack(from.Box, c.peer.Box)
	}
	if to.Box != m.cfg.Self.Box {
		m.forward(notice{msg, from.Box, to.Box})
		return true
	}
	m.mu.Lock()
	l, now := m.linkLocked(from.Box), time.Now()
	m.mu.Unlock()
	l.used.Store(now) // but it is not heard: any box could have put that name on the notice
	return m.takeInline(from, msg)
}

// routed reads a relayed notice's two ends, and reports whether this box may take it from previous. A notice
// leaves only its sender's site and enters only its addressee's, so it can't go round in circles.
func (m *Mesh) routed(previous roster.Member, kind peer.Kind, route []byte) (from, to roster.Member, ok bool) {
	p, ok := parseEnvelope(route)
	members, self := m.cfg.Roster(), m.cfg.Self
	from, knownFrom := members.Lookup(p.from)
	to, knownTo := members.Lookup(p.to)
	from.Trusted = false // a relay could have made it up
	leaving := previous.Box == from.Box && from.Site == self.Site
	return from, to, ok && knownFrom && knownTo && from.Site != to.Site && relayRuleOf(kind) == byAnyone && (leaving || to.Site == self.Site)
}

func (m *Mesh) takeInline(from roster.Member, msg peer.Message) (taken bool) {
	h := m.inline[msg.Kind]
	if h == nil {
		return false
	}
	defer func() {
		if p := recover(); p != nil {
			m.panicked(p, from, msg.Kind)
			taken = true
		}
	}()
	h(from, msg)
	return true
}
