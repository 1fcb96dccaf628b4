package mesh

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// This file is what a box does as a NAT relay. The hidden boxes that stay connected to it are its wards.

const (
	// maxWards bounds a NAT relay's wards, and maxSplices the connections that it carries. Each comes to about 100 MB.
	maxWards   = 2048
	maxSplices = 4096
	// maxSplicesPerAsker is more than a box's connections usually are, and keeps a stolen one from taking all the room.
	maxSplicesPerAsker = 256
	// A NAT relay lets itself be chosen by wardShareFactor times its even share of the hidden boxes, or by leastWardShare if that is more.
	wardShareFactor = 3
	leastWardShare  = 8
	// wardLease outlasts several of a ward's visits.
	wardLease = 20 * time.Second
	// summonsTimeout covers a ward's dial, and the longest round trip to it.
	summonsTimeout = connectTimeout + 400*time.Millisecond
)

// hosting counts what this box does for hidden ones. It is guarded by Mesh.mu.
type hosting struct {
	wards, splices int
	splicesOf      map[roster.Box]int // by asker
}

func (l *link) isWard() bool { return !l.wardUntil.IsZero() }

// answerVisit tells a box the address that it is seen at, and takes it as a ward if it asks and there is room.
func (m *Mesh) answerVisit(_ context.Context, from roster.Member, visit peer.Visit) (string, error) {
	seen := m.SeenAt(from.Box)
	if visit == peer.Passing {
		return seen, nil
	}
	room := maxWards
	if visit == peer.Choosing {
		hidden, natRelays := m.cfg.Roster().CountHidden()
		room = min(maxWards, max(leastWardShare, wardShareFactor*keptNATRelays*hidden/max(natRelays, 1)))
	}
	// A box that has just joined may be hidden, and not know it yet.
	unproven := visit == peer.Choosing && !m.cfg.Self.Trusted && m.DialledFrom(time.Time{}) == 0
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkLocked(from.Box)
	if m.hidden.Load() || unproven || !l.isWard() && m.hosting.wards >= room {
		return "", object.Refuse(object.NotNow, "%s can't be a NAT relay for %s", m.cfg.Self.Box, from.Box)
	}
	if !l.isWard() {
		m.hosting.wards++
	}
	l.wardUntil = time.Now().Add(wardLease)
	return seen, nil
}

func (m *Mesh) expireWardLocked(l *link, now time.Time) {
	if l.isWard() && now.After(l.wardUntil) {
		l.wardUntil = time.Time{}
		m.hosting.wards--
	}
}

func (m *Mesh) answerIntroduction(ctx context.Context, from roster.Member, request introduction) (summonsResult, error) {
	if !request.Splice {
		return m.summon(ctx, request.To, summons{Dial: from.Box, Ticket: request.Ticket}), nil
	}
	abandon, err := m.beginSplice(from.Box, request.Ticket)
	if err != nil {
		return notDialled, err
	}
	result := m.summon(ctx, request.To, summons{Dial: m.cfg.Self.Box, Ticket: request.Ticket})
	if result != dialled {
		abandon()
	}
	return result, nil
}

// summon uses only a connection that is open already.
func (m *Mesh) summon(ctx context.Context, box roster.Box, s summons) summonsResult {
	c := m.current(box)
	m.mu.Lock()
	usable := c != nil && !c.stalled()
	m.mu.Unlock()
	if !usable {
		return absent
	}
	ctx, cancel := context.WithTimeout(ctx, m.allowed(summonsTimeout))
	defer cancel()
	reply, err := c.Call(ctx, peer.Message{Kind: peer.KindSummon, Body: wire.Encode(s)})
	if err != nil {
		return absent
	}
	result, _ := wire.Decode[summonsResult](reply.Body) // nonsense reads as absent
	return result
}

// beginSplice waits for the two connections that will bring a ticket, and joins them. abandon ends the wait.
func (m *Mesh) beginSplice(asker roster.Box, ticket splice.Ticket) (abandon func(), err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := &m.hosting
	if m.life.Err() != nil || h.splices >= maxSplices || h.splicesOf[asker] >= maxSplicesPerAsker {
		return nil, object.Refuse(object.NotNow, "%s carries all the connections that it can", m.cfg.Self.Box)
	}
	reservation, free := m.reservations.Reserve(ticket)
	if !free {
		return nil, object.Refuse(object.Malformed, "that ticket is in use")
	}
	h.splices++
	h.splicesOf[asker]++
	waiting, abandon := context.WithTimeout(m.life, m.allowed(handshakeTimeout))
	m.workers.Go(func() {
		defer m.endSplice(asker)
		first, err := reservation.Next(waiting)
		if err != nil {
			reservation.Close()
			return
		}
		second, err := reservation.Next(waiting)
		reservation.Close()
		if err != nil {
			first.Close()
			return
		}
		splice.Join(m.life, first, second, &m.traffic.splicedBytes)
	})
	return abandon, nil
}

func (m *Mesh) endSplice(asker roster.Box) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := &m.hosting
	h.splices--
	h.splicesOf[asker]--
	if h.splicesOf[asker] == 0 {
		delete(h.splicesOf, asker)
	}
}
