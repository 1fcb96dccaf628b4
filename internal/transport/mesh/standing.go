package mesh

import (
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// Boxes that disagreed about a lead would each bring its chunks over the uplink. So a box tells a site-mate when it finds it slow,
// and one that most of its site-mates find slow stands aside: it asks all of its peers to pass it over, and passes itself over too.
// A box can say that only of itself, so the word of a stolen one costs no other its roles.

// invitationLife ends the trials of a box that is ailing, but no slower than the others.
const invitationLife = 10 * time.Second

// A standing is what a box has said on one connection, and ends with that connection.
type standing struct {
	serial uint64 // notices can overtake each other
	// aside is whether the sender stands aside, and accuses whether it finds the receiver slow.
	aside, accuses bool
	// ailing invites a site-mate to try the sender, whose disk is slow, or which another finds slow. One that asks it for nothing would not find out.
	ailing bool
}

func (s standing) tag() (tag [16]byte) {
	binary.BigEndian.PutUint64(tag[:], s.serial)
	if s.aside {
		tag[8] = 1
	}
	if s.accuses {
		tag[9] = 1
	}
	if s.ailing {
		tag[10] = 1
	}
	return tag
}

func parseStanding(tag [16]byte) standing {
	return standing{serial: binary.BigEndian.Uint64(tag[:]), aside: tag[8] != 0, accuses: tag[9] != 0, ailing: tag[10] != 0}
}

// StandAside has every peer pass this box over for every role, or with false, no longer. It goes on answering
// whatever it is asked. It doesn't wait: a peer knows after half a round trip, or as soon as it connects.
func (m *Mesh) StandAside(aside bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setStandingLocked(aside, m.outvoted)
}

func (m *Mesh) isAsideLocked() bool { return m.withdrawn || m.outvoted }

// reviewStandingsLocked is a tick's work.
func (m *Mesh) reviewStandingsLocked() {
	m.countAccusersLocked()
	for _, c := range m.mates {
		m.tellStandingLocked(c)
		if c.theirs.ailing && time.Since(c.ailingAt) < invitationLife {
			m.doubtLocked(c.link)
		}
	}
}

// countAccusersLocked has this box stand aside while most of its site-mates find it slow.
func (m *Mesh) countAccusersLocked() {
	accusers := 0
	for _, c := range m.mates {
		if c.theirs.accuses {
			accusers++
		}
	}
	m.accused = accusers > 0
	outvoted := accusers >= liveness.Witnesses && 2*accusers > len(m.mates)
	if outvoted && !m.outvoted {
		m.cfg.Log.Warn("standing aside, because site-mates find this box slow: check its cable, processor and disk", "site_mates", accusers)
	} else if m.outvoted && !outvoted {
		m.cfg.Log.Info("site-mates no longer find this box slow")
	}
	m.setStandingLocked(m.withdrawn, outvoted)
}

func (m *Mesh) setStandingLocked(withdrawn, outvoted bool) {
	was := m.isAsideLocked()
	m.withdrawn = withdrawn
	m.outvoted = outvoted
	if m.isAsideLocked() == was {
		return
	}
	for _, l := range m.links {
		if l.current != nil {
			m.tellStandingLocked(l.current)
		}
	}
}

// tellStandingLocked brings the other end of a connection up to date.
func (m *Mesh) tellStandingLocked(c *connection) {
	now := standing{serial: c.ours.serial, aside: m.isAsideLocked()}
	if !c.isFar() {
		now.accuses = c.link.alive.Trial.Outlier()
		now.ailing = m.accused || m.cfg.Liveness.Disk.Ailing()
	}
	if now != c.ours {
		now.serial++
		c.ours = now
		c.Send(peer.Message{Kind: peer.KindStanding, Tag: now.tag()}, nil)
	}
}

// takeStanding notes what the other end says.
func (c *connection) takeStanding(said standing) {
	c.mesh.mu.Lock()
	defer c.mesh.mu.Unlock()
	if said.serial <= c.theirs.serial {
		return
	}
	if said.ailing && !c.theirs.ailing {
		c.ailingAt = time.Now()
	}
	isNewVerdict := said.accuses != c.theirs.accuses
	c.theirs = said
	if isNewVerdict {
		c.mesh.countAccusersLocked()
	}
}
