package mesh

import (
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// meteredService is longer than any read waits, so a metered box ranks after every one that is merely slow.
const meteredService = time.Minute

// isSparedLocked reports whether a box is in another site, which is metered.
func (m *Mesh) isSparedLocked(box roster.Box) bool {
	if m.roster == nil || len(m.roster.Venues()) == 0 {
		return false
	}
	member, _ := m.roster.Lookup(box)
	return member.Metered && m.isOther(member.Site)
}

// spareIfMeteredLocked makes a box of another site Slow if that site pays for its bytes. It then has no role that another box can fill.
func (m *Mesh) spareIfMeteredLocked(box roster.Box, link *peer.Link) {
	if m.isSparedLocked(box) {
		link.Slow = true
		link.Service += meteredService
	}
}

// routeSparingLocked finds another way to a hidden box, however long, if the home of the present one is behind a thinner uplink, or a metered one.
func (m *Mesh) routeSparingLocked(c *connection, other roster.Member) (r route, found bool) {
	present, _ := m.roster.Lookup(c.home)
	cost := m.spliceCostLocked(present, other)
	if present.CanBeHome() && cost == 0 {
		return route{}, false
	}
	for _, home := range m.roster.Homes(other.Box, other.Reach.Unpack().Homes) {
		isBetter := !present.CanBeHome() || m.spliceCostLocked(home, other) < cost && !c.link.shuns(home.Box)
		if isBetter && !m.suspectLocked(home.Box) {
			return route{home: home.Box}, true
		}
	}
	return route{}, false
}

func (m *Mesh) spliceCostLocked(home, other roster.Member) int {
	return min(m.roster.HomeCost(home, m.cfg.Self.Box), m.roster.HomeCost(home, other.Box))
}
