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

// pendingNotices is the notices that wait for a dial.
type pendingNotices struct {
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
		m.forward(notice{Message: msg, from: m.cfg.Self.Box, to: to})
	}
}

// forward sends a notice one hop on its way. With no warm way, it is held for the dial that will open one, if there may be one.
func (m *Mesh) forward(n notice) {
	c := m.nextHop(n)
	if c != nil && (m.turnBack(n, c) || c.send(n)) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for c = m.nextHop(n); c != nil; c = m.nextHop(n) {
		if c.send(n) {
			return
		}
		m.detachLocked(c) // it is ending
	}
	var l *link
	if relayable(n.Kind) {
		l = m.openWayLocked(n.to, m.senderOf(n))
	} else {
		l = m.dialUnlessFailingLocked(n.to)
	}
	if l == nil || l.held.bytes >= mux.MaxNoticeBacklogBytes || m.heldBytes >= maxHeldBytes {
		return
	}
	size := len(n.Body) + mux.FrameOverheadBytes
	m.heldBytes += size
	l.held.bytes += size
	l.held.notices = append(l.held.notices, n)
}

func (m *Mesh) senderOf(n notice) sender {
	if n.from == m.cfg.Self.Box {
		return ownMessage
	}
	return othersMessage
}

// nextHop is the warm connection that takes a notice nearer, if there is one.
func (m *Mesh) nextHop(n notice) *connection {
	if c := m.current(n.to); c != nil {
		return c
	}
	if !relayable(n.Kind) {
		return nil
	}
	from := m.senderOf(n)
	if back := m.wayBack(n.to); back != nil && (from == ownMessage || back.peer.Site != m.cfg.Self.Site) {
		return back
	}
	return m.warmWay(n.to, from)
}

// wayBack is the relay that has just brought a request from a box. Any other may have been paused since it
// was last used, and would swallow the answer while the asker's pings, which go by the asker's way, found nothing wrong.
func (m *Mesh) wayBack(box roster.Box) *connection {
	l := m.knownLink(box)
	if l == nil || time.Since(l.askedAt.Load()) > wayBackSpan {
		return nil
	}
	return m.usable(*l.wayBack.Load())
}

func (m *Mesh) noteWayBack(to roster.Box, relay roster.Box) {
	l := m.knownLink(to)
	if l == nil {
		m.mu.Lock()
		l = m.linkLocked(to)
		m.mu.Unlock()
	}
	now := time.Now()
	l.used.Store(now)
	l.wayBack.Store(&relay) // before askedAt, which says that there is one
	l.askedAt.Store(now)
}

// send reports false if the connection is ending.
func (c *connection) send(n notice) bool { return c.Send(n.Message, c.routeOf(n)) }

// routeOf is nil for a notice that goes between the connection's own two ends.
func (c *connection) routeOf(n notice) []byte {
	if n.from == c.mesh.cfg.Self.Box && n.to == c.peer.Box {
		return nil
	}
	return envelope{from: n.from, to: n.to, kind: n.Kind}.encode()
}

// Withdraw implements peer.Network. It looks only where the next such notice would go.
func (m *Mesh) Withdraw(to roster.Box, kind peer.Kind, isUnwanted func([16]byte) bool) [][16]byte {
	n := notice{Message: peer.Message{Kind: kind}, from: m.cfg.Self.Box, to: to}
	c := m.nextHop(n)
	if c == nil {
		return nil
	}
	return c.Withdraw(kind, c.routeOf(n), isUnwanted)
}

// TakeMayWait holds for readers' messages, which meet the locks of the relay or of the fetcher.
func (c *connection) TakeMayWait(kind peer.Kind, route []byte) bool {
	return route != nil || c.mesh.inline[kind] != nil && !kind.OfLedger()
}

// Take passes on a notice that is for another box, or gives it to its inline handler if it has one.
func (c *connection) Take(msg peer.Message, route []byte) bool {
	m := c.mesh
	if route == nil && msg.Kind == peer.KindStanding {
		c.takeStanding(parseStanding(msg.Tag))
		return true
	}
	if route == nil && msg.Kind == peer.KindLate {
		c.takeLate(msg.Tag)
		return true
	}
	c.sayIfLate(msg)
	if route == nil {
		return m.takeInline(c.peer, msg)
	}
	e, parsed := parseEnvelope(route)
	from, to, ok := m.routed(c.peer, e)
	if !parsed || !ok || e.kind != msg.Kind {
		return true
	}
	if msg.Kind == peer.KindAskChunks && c.peer.Box != from.Box {
		m.noteWayBack(from.Box, c.peer.Box)
	}
	if to.Box != m.cfg.Self.Box {
		m.forward(notice{Message: msg, from: from.Box, to: to.Box})
		return true
	}
	now := time.Now()
	if l := m.knownLink(from.Box); l != nil {
		l.relayedAt.Store(now)
	}
	m.sites.Rumour(from.Site, now) // but the box is not heard: any relay could have put that name on the notice
	return m.takeInline(from, msg)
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
