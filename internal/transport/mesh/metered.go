package mesh

import (
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// meteredService is longer than any read waits, so a metered box ranks after every one that is merely slow.
const meteredService = time.Minute

// spareIfMeteredLocked makes a box of another site Slow if that site pays for its bytes. It then has no role that another box can fill.
func (m *Mesh) spareIfMeteredLocked(box roster.Box, link *peer.Link) {
	if m.roster == nil || len(m.roster.Venues()) == 0 {
		return
	}
	member, _ := m.roster.Lookup(box)
	if member.Metered && m.isOther(member.Site) {
		link.Slow = true
		link.Service += meteredService
	}
}
