package pacing

import (
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Boxes that pace alone each fill the uplink, and most transfers are over before a growing queue
// can tell them so. On a thin uplink they therefore tell each other of every chunk that they ask
// for, and each charges its own lane. The site then keeps one pace, with nobody in charge.
const (
	// thinChunkTime marks a link on which a few chunks make a noticeable queue: 350 Mbit/s or less.
	thinChunkTime = 1500 * time.Microsecond
	// maxSharingBoxes bounds the notices that one chunk sets off.
	maxSharingBoxes = 12
	// maxYield is the furthest that site-mates' starts can put off this box's next chunk.
	maxYield = 100 * time.Millisecond
	// maxYieldedChunks is how much of their bulk may go before it.
	maxYieldedChunks = 2
	// A notice is the chunk's class, then its size.
	noticeBytes = 5
)

// ShareUplink has this box keep one pace with its site-mates. Call it before the network runs, on one Pacer only.
func (p *Pacer) ShareUplink(members func() *roster.Roster) {
	p.members = members
	p.net.Handle(peer.KindTaken, func(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		if len(m.Body) != noticeBytes {
			return nil, object.Refuse(object.Malformed, "a notice has %d bytes, not %d", noticeBytes, len(m.Body))
		}
		class, bytes := peer.Class(m.Body[0]), binary.BigEndian.Uint32(m.Body[1:])
		if from.Site == p.net.Self().Site {
			p.uplink.yield(Transfer{Class: class, Bytes: int(min(bytes, object.ChunkBytes))}, time.Now())
		}
		return nil, nil
	})
}

// yield charges the lane for what a site-mate has taken. Two boxes never judge the pace quite alike, and the
// slower would wait for ever if it paid for all that the faster took.
func (l *lane) yield(t Transfer, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit := maxYield
	if t.Class != peer.Urgent {
		limit = maxYieldedChunks * l.pace.wireTime(object.ChunkBytes)
		if l.waiting > 0 {
			if l.yielded++; l.yielded > maxYieldedChunks {
				return
			}
		}
	}
	if l.pace.wait(now) < limit {
		l.pace.take(t.Bytes, now)
	}
}

func (p *Pacer) tellMates(t Transfer) {
	if p.members == nil || t.Bytes < object.ChunkBytes/2 || p.WireTime(object.ChunkBytes) < thinChunkTime {
		return
	}
	self := p.net.Self()
	if site := p.members().In(self.Site); len(site) <= maxSharingBoxes {
		body := binary.BigEndian.AppendUint32([]byte{byte(t.Class)}, uint32(t.Bytes))
		for _, mate := range site {
			if mate.Box != self.Box && !p.net.Link(mate.Box).Suspect {
				p.net.Send(mate.Box, peer.Message{Kind: peer.KindTaken, Body: body})
			}
		}
	}
}
