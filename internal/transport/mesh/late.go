package mesh

import (
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// When a whole site is short of CPU none of its boxes is an outlier, and a reader in another site
// has no connection by which to learn of it. So a box that is late says so, to whichever box has just
// brought it a request for chunks. That one then turns such requests back, if their senders have
// another source. They lose a hop inside their own site, and the late box is spared the work.

const (
	// A box is late from lateLag on, which is more than any other holder would add to a read.
	lateLag = 100 * time.Millisecond
	// Its word lasts lateLifeFactor times its lag, up to longestLateLife. The next request then finds out.
	lateLifeFactor  = 50
	longestLateLife = 20 * time.Second
)

func (m *Mesh) isLate() bool { return m.cfg.Liveness.Lag() >= lateLag }

// sayIfLate answers a request's arrival. It runs on the connection's reader.
func (c *connection) sayIfLate() {
	lag := c.mesh.cfg.Liveness.Lag()
	now := time.Now()
	if lag < lateLag || now.Before(c.saidLateUntil.Load()) {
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

// turnBack returns a notice to its sender, if it may be and its next hop is late, and reports
// whether it did. A box that is late itself passes it on, since the other sources may be no better.
func (m *Mesh) turnBack(n notice, next *connection) bool {
	if n.Kind != peer.KindAskChunks || n.Tag != peer.MayTurnBack() || !time.Now().Before(next.lateUntil.Load()) || m.isLate() {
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
