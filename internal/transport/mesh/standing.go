package mesh

import (
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// Boxes that disagreed about a lead would each bring its chunks over the uplink. So a box tells a site-mate when it finds it slow,
// and one that most of its site-mates find slow stands aside: it asks all of its peers to pass it over, and passes itself over too.
// So does one that knows itself to be short of CPU, if enough of the site is not.
// A box can say that only of itself, so the word of a stolen one costs no other its roles.

const (
	// invitationLife ends the trials of a box that is ailing, but no slower than the others.
	invitationLife = 10 * time.Second
	// A late box stands aside if one in idleOneIn of its site's boxes have time to spare. Fewer would be swamped in their turn.
	idleOneIn = 4
	// A box is stalling from a lag of stallingLag, two of which would outlast a reader's question, until it runs freely again.
	stallingLag = 500 * time.Millisecond
)

// A standing is what a box has said on one connection, and ends with that connection.
type standing struct {
	serial uint64 // notices can overtake each other
	// aside is whether the sender stands aside, and accuses whether it finds the receiver slow.
	aside, accuses bool
	// ailing invites a site-mate to try the sender, whose disk is slow, or which another finds slow. One that asks it for nothing would not find out.
	ailing bool
	// busy and late are the sender's liveness.Strain. Only site-mates are told.
	busy, late bool
	// stalling is peer.Link's Stalling.
	stalling bool
}

func (s standing) tag() (tag [16]byte) {
	binary.BigEndian.PutUint64(tag[:], s.serial)
	for i, isSet := range [...]bool{s.aside, s.accuses, s.ailing, s.busy, s.late, s.stalling} {
		if isSet {
			tag[8+i] = 1
		}
	}
	return tag
}

func parseStanding(tag [16]byte) standing {
	return standing{
		serial:   binary.BigEndian.Uint64(tag[:]),
		aside:    tag[8] != 0,
		accuses:  tag[9] != 0,
		ailing:   tag[10] != 0,
		busy:     tag[11] != 0,
		late:     tag[12] != 0,
		stalling: tag[13] != 0,
	}
}

// StandAside has every peer pass this box over for every role, or with false, no longer. It goes on answering
// whatever it is asked. It doesn't wait: a peer knows after half a round trip, or as soon as it connects.
func (m *Mesh) StandAside(aside bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setStandingLocked(&m.withdrawn, aside)
}

// theirs is what the other end has last said.
func (c *connection) theirs() standing {
	if said := c.said.Load(); said != nil {
		return *said
	}
	return standing{}
}

// reviewStandingsLocked is a tick's work.
func (m *Mesh) reviewStandingsLocked() {
	m.countAccusersLocked()
	m.weighStrainLocked()
	for _, c := range m.mates {
		m.tellStandingLocked(c)
		if c.theirs().ailing && time.Since(c.ailingAt) < invitationLife {
			m.beginTrialLocked(c.link, 0)
		}
	}
}

// countAccusersLocked has this box stand aside while most of its site-mates find it slow.
func (m *Mesh) countAccusersLocked() {
	accusers := 0
	for _, c := range m.mates {
		if c.theirs().accuses {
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
	m.setStandingLocked(&m.outvoted, outvoted)
}

// weighStrainLocked has this box stand aside while it is short of CPU, and its site-mates can do its work.
func (m *Mesh) weighStrainLocked() {
	idle := 0
	for _, c := range m.mates {
		if !c.theirs().busy && !c.theirs().aside && !c.link.alive.Suspect() {
			idle++
		}
	}
	lag := m.cfg.Liveness.Lag()
	m.strain.Look(lag, idleOneIn*idle > len(m.mates), time.Now())
	m.isBusy.Store(m.strain.Busy())
	overstrained := m.strain.Aside()
	if overstrained && !m.overstrained {
		m.cfg.Log.Warn("standing aside, because this box is short of CPU", "lag", lag.Round(time.Millisecond))
	} else if m.overstrained && !overstrained {
		m.cfg.Log.Info("no longer standing aside for want of CPU")
	}
	m.setStandingLocked(&m.overstrained, overstrained)
	m.setStandingLocked(&m.stalling, lag >= stallingLag || m.stalling && m.cfg.Liveness.Starved())
}

// setStandingLocked changes one of the things that bear on what every peer is told.
func (m *Mesh) setStandingLocked(state *bool, holds bool) {
	if *state == holds {
		return
	}
	*state = holds
	m.isAside.Store(m.withdrawn || m.outvoted || m.overstrained)
	for _, l := range m.links {
		if l.current != nil {
			m.tellStandingLocked(l.current)
		}
	}
}

// tellStandingLocked brings the other end of a connection up to date.
func (m *Mesh) tellStandingLocked(c *connection) {
	now := standing{serial: c.ours.serial, aside: m.isAside.Load(), stalling: m.stalling}
	if !c.isFar() {
		now.accuses = c.link.alive.Trial.Outlier()
		now.ailing = m.accused || m.cfg.Liveness.Disk.Ailing()
		now.busy = m.strain.Busy()
		now.late = m.strain.Late()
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
	if said.serial <= c.theirs().serial {
		return
	}
	if said.ailing && !c.theirs().ailing {
		c.ailingAt = time.Now()
	}
	isNewVerdict := said.accuses != c.theirs().accuses
	c.said.Store(&said)
	if isNewVerdict {
		c.mesh.countAccusersLocked()
	}
}
