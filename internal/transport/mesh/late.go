package mesh

import (
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// When a whole site is short of CPU none of its boxes is an outlier, and a reader in another site
// has no connection by which to learn of it. So a box that is late says so, to whichever box has just
// brought it a request for chunks. That one then turns such requests back, if their senders have
// another source. They lose a hop inside their own site, and the late box is spared the work.
// It says so to publishers and trusted holders too, who can then give their copies to another.

const (
	// Its word lasts lateLifeFactor times its lag, up to longestLateLife. The next request then finds out.
	lateLifeFactor  = 100
	longestLateLife = 20 * time.Second
)

func (m *Mesh) isLate() bool { return m.cfg.Liveness.Lag() >= liveness.LateLag }

// isTheirsLate reports whether the other end says that it is late. A box that is late itself
// disregards that, since the rest may be no better.
func (c *connection) isTheirsLate() bool {
	return c.lateUntil.IsAhead() && !c.mesh.isLate()
}

// isWorthAWord reports whether the sender of a message could have turned to another box.
func isWorthAWord(m peer.Message) bool {
	switch m.Kind {
	case peer.KindStage, peer.KindKeep, peer.KindKeptSurvey:
		return true
	}
	return mayTurnBack(m)
}

func mayTurnBack(m peer.Message) bool {
	return m.Kind == peer.KindAskChunks && m.Tag == peer.MayTurnBack()
}

// sayIfLate answers a message's arrival. It may run on the connection's reader.
func (c *connection) sayIfLate(m peer.Message) {
	if !isWorthAWord(m) {
		return
	}
	lag := c.mesh.cfg.Liveness.Lag()
	now := time.Now()
	if lag < liveness.LateLag || now.Before(c.saidLateUntil.Load()) {
		return
	}
	life := min(lateLifeFactor*lag, longestLateLife)
	c.saidLateUntil.Store(now.Add(life))
	word := peer.Message{Kind: peer.KindLate}
	binary.BigEndian.PutUint32(word.Tag[:], uint32(life.Milliseconds()))
	c.Send(word, nil)
}

// takeLate notes the other end's word. A box can give it only of itself.
func (c *connection) takeLate(tag [16]byte) {
	life := time.Duration(binary.BigEndian.Uint32(tag[:])) * time.Millisecond
	c.lateUntil.Store(time.Now().Add(min(life, longestLateLife)))
}

// turnBack returns a notice to its sender, if it may be and its next hop is late, and reports whether it did.
func (m *Mesh) turnBack(n notice, next *connection) bool {
	if !mayTurnBack(n.Message) || !next.isTheirsLate() {
		return false
	}
	back := peer.Message{Kind: peer.KindTurnedBack, Body: n.Body}
	if n.from != m.cfg.Self.Box {
		m.forward(notice{Message: back, from: n.to, to: n.from})
		return true
	}
	addressee, _ := m.cfg.Roster().Lookup(n.to)
	addressee.Trusted = false
	go m.takeInline(addressee, back) // Send calls no handler
	return true
}
