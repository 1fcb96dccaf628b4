package mesh

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A large network has too many pairs of boxes to keep warm, but not too many pairs of sites. So a read of a cold box is relayed:
// to the site-mate that is the gateway for its site, over that box's connection, and on to the box itself. Two hops inside sites
// cost less than two more round trips between them. Only a gateway dials for such a message, and only if it has no connection to the site.

// A sender says whose message needs a way.
type sender bool

const (
	ownMessage sender = true
	// othersMessage is one that this box is relaying. Its sender thought the way worth trying, and may know of a heal first.
	othersMessage sender = false
)

// way returns the connection that takes a relayable request nearer to a box. It waits for a dial if this box must open one.
func (m *Mesh) way(ctx context.Context, to roster.Box, from sender) (*connection, error) {
	if c := m.warmWay(to, from); c != nil {
		return c, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if c := m.warmWay(to, from); c != nil { // it has just opened
		return c, nil
	}
	l := m.openWayLocked(to, from)
	if l == nil {
		return nil, m.linkLocked(to).unreachable()
	}
	return m.awaitDialLocked(ctx, l)
}

// warmWay is the open connection that takes a relayable message nearer to a box, if there is one.
func (m *Mesh) warmWay(to roster.Box, from sender) *connection {
	if c := m.current(to); c != nil {
		return c
	}
	site := m.siteOf(to)
	if !m.isOther(site) || from == ownMessage && m.sites.Silent(site) {
		return nil
	}
	return m.wayToSite(site, to, from)
}

// wayToSite is warmWay for a box of another site, to which this one has no connection.
func (m *Mesh) wayToSite(site roster.Site, to roster.Box, from sender) *connection {
	crossing := m.crossing(site, roster.Score(to, 0))
	if from == ownMessage && (crossing == nil || crossing.theirs().aside) {
		if c := m.gateway(site); c != nil {
			return c
		}
	}
	if crossing != nil {
		return crossing
	}
	// A connection that is only late is no reason for a handshake, which would make a busy box later still.
	crossings := m.crossings(site)
	if i := slices.IndexFunc(crossings, func(c *connection) bool { return !c.stalled() }); i >= 0 {
		return crossings[i]
	}
	return nil
}

// crossing picks, by a key, one of this box's connections to a site that are in good standing. A slow box's is the last choice.
func (m *Mesh) crossing(site roster.Site, key uint64) (slow *connection) {
	crossings := m.crossings(site)
	for i := range crossings {
		c := crossings[(key+uint64(i))%uint64(len(crossings))]
		if c.fit() {
			return c
		}
		if slow == nil && !c.link.alive.Suspect() {
			slow = c
		}
	}
	return slow
}

// bypassLocked opens another way to a site, if the only boxes there that this one is connected to stand aside.
// Only the gateway does, and its site-mates go by way of it.
//
// When many boxes start together they all do, until their connections have settled. So one that stands aside itself seeks no
// way, and none tries a third box: otherwise each would dial every other, and none would ever settle.
func (m *Mesh) bypassLocked(site roster.Site) {
	if m.isAside.Load() || len(m.crossings(site)) > 1 || m.gateway(site) != nil {
		return
	}
	hasWay := slices.ContainsFunc(m.crossings(site), func(c *connection) bool { return !c.theirs().aside })
	isOpening := m.opening[site] != nil && m.opening[site].dialing != nil
	theirs := m.roster().In(site)
	if hasWay || isOpening || len(theirs) == 0 || m.sites.Silent(site) {
		return
	}
	if l := m.linkLocked(theirs[rand.IntN(len(theirs))].Box); l.current == nil && !l.crowded(time.Now()) {
		m.opening[site] = m.dialUnlessFailingLocked(l.box)
	}
}

// gateway is the connection to the site-mate that carries this site's messages to another, or nil if that is this box.
func (m *Mesh) gateway(to roster.Site) *connection {
	for mate := range gateways(m.cfg.Self, m.roster(), to) {
		if mate == m.cfg.Self.Box && !m.isAside.Load() {
			break
		}
		if c := m.usable(mate); c != nil && !c.slow() {
			return c
		}
	}
	return nil
}

// usable is the connection to a box, if there is one and it is in good standing.
func (m *Mesh) usable(box roster.Box) *connection {
	c := m.current(box)
	if c == nil || c.link.alive.Suspect() {
		return nil
	}
	return c
}

// openWayLocked returns the link whose dial will open a way to a box, or nil if that is not worth a dial.
// One connection is a way to all of a site's boxes, so a site has one such dial at a time.
func (m *Mesh) openWayLocked(to roster.Box, from sender) *link {
	site := m.siteOf(to)
	if !m.isOther(site) {
		return m.dialUnlessFailingLocked(to)
	}
	if from == ownMessage && m.sites.Silent(site) {
		return nil
	}
	if l := m.opening[site]; l != nil && l.dialing != nil {
		return l
	}
	m.opening[site] = m.dialUnlessFailingLocked(to)
	return m.opening[site]
}

// dialUnlessFailingLocked returns a box's link if it is being dialled, or may be. A stream of messages to a box that is down must not become a stream of dials.
func (m *Mesh) dialUnlessFailingLocked(box roster.Box) *link {
	l := m.linkLocked(box)
	now := time.Now()
	l.used.Store(now)
	if l.failures == 0 || now.Sub(l.failedAt) >= suspicionLife {
		m.dialLocked(l)
	}
	if l.dialing == nil {
		return nil
	}
	return l
}
