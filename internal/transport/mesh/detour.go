package mesh

import (
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Two hidden boxes have four NAT relays between them, and any of those can carry their connection. Each box can work out
// the paths through the other's two, and opens a new connection if one is clearly shorter. So the pair ends up on the best.

const (
	// The end that opened a spliced connection reviews it after reviewAfter, and the other a little later, so that they don't cross.
	reviewAfter      = crossingWindow + tick
	otherReviewAfter = reviewAfter + 3*tick
	// A path is clearly shorter if it saves leastSaving, and one part in leastSavingParts.
	leastSaving      = 2 * time.Millisecond
	leastSavingParts = 10
	// A NAT relay is blamed if answers through it lately take slowNATRelayDelay too long. It may be the other box's fault, so once in slowNATRelayPause at most.
	slowNATRelayDelay = 150 * time.Millisecond
	slowNATRelayPause = time.Minute
)

// pathThrough estimates the round trip to a hidden box by way of its ith NAT relay.
func (m *Mesh) pathThrough(members *roster.Roster, reach roster.Reach, i int) time.Duration {
	natRelay, _ := members.Lookup(reach.NATRelays[i])
	toNATRelay, measured := m.RTT(natRelay.Site)
	if !measured {
		toNATRelay = peer.UnmeasuredRTT
	}
	return toNATRelay + time.Duration(reach.NATRelayMs[i])*time.Millisecond
}

// natRelaysByPath puts first the listed NAT relay through which the path is shorter.
func (m *Mesh) natRelaysByPath(members *roster.Roster, reach roster.Reach) [2]roster.Box {
	if reach.NATRelays[1] != "" && m.pathThrough(members, reach, 1) < m.pathThrough(members, reach, 0) {
		return [2]roster.Box{reach.NATRelays[1], reach.NATRelays[0]}
	}
	return reach.NATRelays
}

// reviewSpliceLocked gives a NAT relay its room back if a spliced connection is not needed, and replaces one that could take a shorter path.
func (m *Mesh) reviewSpliceLocked(c *connection, now time.Time) {
	l := c.link
	if c.outbound && !l.kept() && now.Sub(l.used.Load()) >= interestSpan {
		m.detachLocked(c)
		c.Retire(false)
		return
	}
	other, _ := m.roster().Lookup(l.box)
	age := now.Sub(c.opened)
	isYoung := age < reviewAfter || !c.outbound && age < otherReviewAfter
	hasJustTried := l.reroutedFor == other.Reach && l.reroutedFrom == c.natRelay && now.Sub(l.reroutedAt) < shunSpan
	if isYoung || hasJustTried || m.life.Err() != nil {
		return
	}
	present := time.Duration(c.splicedRTT.Load())
	isSlow := l.alive.Service() >= slowNATRelayDelay && now.Sub(l.shunnedAt) >= slowNATRelayPause
	if isSlow {
		present += l.alive.Service()
	}
	r, found := m.shorterRouteLocked(c, other, present)
	if !found {
		return
	}
	if isSlow {
		l.shun(c.natRelay)
	}
	l.reroutedFor = other.Reach
	l.reroutedFrom = c.natRelay
	l.reroutedAt = now
	m.workers.Go(func() { _ = m.connectBy(m.life, l.box, r) }) // if it fails, the old connection stays
}

func (m *Mesh) shorterRouteLocked(c *connection, other roster.Member, present time.Duration) (best route, found bool) {
	reach := other.Reach.Unpack()
	if !reach.Hidden {
		return route{addr: other.Addr}, other.Addr != ""
	}
	if r, found := m.routeSparingLocked(c, other); found {
		return r, true
	}
	shortest := present - max(leastSaving, present/leastSavingParts)
	carrier, _ := m.roster().Lookup(c.natRelay)
	for i, natRelay := range reach.NATRelays {
		listed, _ := m.roster().Lookup(natRelay)
		costsMore := m.spliceCostLocked(listed, other) > m.spliceCostLocked(carrier, other)
		if natRelay == "" || !listed.CanBeNATRelay() || costsMore || natRelay == c.natRelay || c.link.shuns(natRelay) || m.suspectLocked(natRelay) {
			continue
		}
		if path := m.pathThrough(m.roster(), reach, i); path < shortest {
			shortest = path
			best = route{natRelay: natRelay}
		}
	}
	return best, best.natRelay != ""
}

// plannedSplices is how many spliced connections a hidden box may plan, so that all plans together take half of the NAT relays' room at most.
func plannedSplices(members *roster.Roster) int {
	hidden, natRelays := members.CountHidden()
	return natRelays * maxSplices / (2 * max(hidden, 1))
}
