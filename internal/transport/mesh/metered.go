package mesh

import (
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// meteredService is longer than any read waits, so a metered box ranks after every one that is merely slow.
const meteredService = time.Minute

// isSpared reports whether a box is in another site, which is metered.
func (m *Mesh) isSpared(box roster.Box) bool {
	if m.roster() == nil || len(m.roster().Venues()) == 0 {
		return false
	}
	member, _ := m.roster().Lookup(box)
	return member.Metered && m.isOther(member.Site)
}

// spareIfMetered makes a box of another site Slow if that site pays for its bytes. It then has no role that another box can fill.
func (m *Mesh) spareIfMetered(box roster.Box, link *peer.Link) {
	if m.isSpared(box) {
		link.Slow = true
		link.Service += meteredService
	}
}

// routeSparingLocked finds another way to a hidden box, however long, if the NAT relay of the present one is behind a thinner uplink, or a metered one.
func (m *Mesh) routeSparingLocked(c *connection, other roster.Member) (r route, found bool) {
	present, _ := m.roster().Lookup(c.natRelay)
	cost := m.spliceCostLocked(present, other)
	if present.CanBeNATRelay() && cost == 0 {
		return route{}, false
	}
	for _, natRelay := range m.roster().NATRelays(other.Box, other.Reach.Unpack().NATRelays) {
		isBetter := !present.CanBeNATRelay() || m.spliceCostLocked(natRelay, other) < cost && !c.link.shuns(natRelay.Box)
		if isBetter && !m.suspectLocked(natRelay.Box) {
			return route{natRelay: natRelay.Box}, true
		}
	}
	return route{}, false
}

func (m *Mesh) spliceCostLocked(natRelay, other roster.Member) int {
	return min(m.roster().NATRelayCost(natRelay, m.cfg.Self.Box), m.roster().NATRelayCost(natRelay, other.Box))
}
