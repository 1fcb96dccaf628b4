package mesh

import (
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A large network has too many pairs of boxes to keep warm, but not too many pairs of sites. So a call
// to a cold box is relayed: to the site-mate that is the gateway for its site, over that box's warm
// connection, and on to the box itself. Two hops inside sites cost less than two more round trips between them.

const (
	// A relayed call that has not answered by then is given up for a dial. The start of a read can't wait long.
	urgentRelayTimeout, relayTimeout = 600 * time.Millisecond, 2 * time.Second
	// With busyDials under way, a box keeps to relays however slow. Everything is then late because of
	// overload or a cut, and a handshake for each late answer would make that worse, and keep it so.
	busyDials, busyRelayTimeout = 8, 10 * time.Second
	// gatewayBackoff is how long a gateway is not asked again for a site that it could not reach.
	// With busyDials under way the reason is probably a cut, and when that heals the gateway must be used, or every miss would be a handshake.
	gatewayBackoff, busyGatewayBackoff = 10 * time.Second, time.Second
	// crossingBytes end each answer. They say how long the hop between the sites took, in microseconds.
	crossingBytes = 4
)

// A relayRule says who may relay a kind of call. Only a call that is safe to repeat may be carried at all.
type relayRule int

const (
	direct    relayRule = iota
	byAnyone            // its sender could be anyone, and its answer is either checked against a hash or only a hint
	byTrusted           // both ends must be able to believe each other
)

func relayRuleOf(kind peer.Kind) relayRule {
	switch kind {
	case peer.KindPing, peer.KindHave,
		peer.KindAskChunks, peer.KindChunkData, peer.KindNoChunks, peer.KindGossip:
		return byAnyone
	case peer.KindLedgerPropose: // or the leader would shake hands with every publisher
		return byTrusted
	}
	return direct
}

// An envelope is a relayed call.
type envelope struct {
	from, to roster.Box
	kind     peer.Kind
	body     []byte
}

func (p envelope) encode() []byte {
	b := make([]byte, 0, 3+len(p.from)+len(p.to)+len(p.body))
	b = append(b, byte(p.kind), byte(len(p.from)), byte(len(p.to)))
	return append(append(append(b, p.from...), p.to...), p.body...)
}

func parseEnvelope(b []byte) (p envelope, ok bool) {
	if len(b) < 3 || len(b) < 3+int(b[1])+int(b[2]) {
		return p, false
	}
	names, split := b[3:], int(b[1])
	end := split + int(b[2])
	return envelope{roster.Box(names[:split]), roster.Box(names[split:end]), peer.Kind(b[0]), names[end:]}, true
}

// callByRelay makes a call by other boxes' connections. If it reports false, the caller must dial.
func (m *Mesh) callByRelay(ctx context.Context, to roster.Box, msg peer.Message) (peer.Reply, bool) {
	rule := relayRuleOf(msg.Kind)
	m.mu.RLock()
	first, site := m.firstHopLocked(to, rule)
	m.mu.RUnlock()
	if first == nil {
		return peer.Reply{}, false
	}
	patience := relayTimeout
	if rule == byAnyone && msg.Class == peer.Urgent {
		patience = urgentRelayTimeout
	}
	limited, cancel := context.WithTimeout(ctx, busyRelayTimeout)
	defer cancel()
	defer time.AfterFunc(patience, func() {
		m.mu.RLock()
		defer m.mu.RUnlock()
		if m.dials < busyDials {
			cancel()
		}
	}).Stop()
	began := time.Now()
	answer, err := m.hop(limited, first, msg.Class, envelope{m.cfg.Self.Box, to, msg.Kind, msg.Body}.encode())

	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if err != nil {
		if limited.Err() == nil && first.peer.Site == m.cfg.Self.Site {
			if m.gatewayRetries[site] = now.Add(gatewayBackoff); m.dials >= busyDials {
				m.gatewayRetries[site] = now.Add(busyGatewayBackoff)
			}
		}
		return peer.Reply{}, false
	}
	m.traffic.relayed.Add(1)
	m.trips.of(site).sample(now.Sub(began)) // too long, but better than a first ping that met a busy box
	l := m.linkLocked(to)
	l.alive.Forget() // the way to the box works, but a relay could have made the answer up, so the box is not heard
	l.used.Store(now)
	// Callers judge the queues between sites by Transit, so it leaves out the hops inside them.
	end := len(answer) - crossingBytes
	return peer.Reply{Body: answer[:end], Transit: time.Duration(binary.BigEndian.Uint32(answer[end:])) * time.Microsecond}, true
}

// firstHopLocked is the first relay on the way to a box, or nil if the box is better called directly.
func (m *Mesh) firstHopLocked(box roster.Box, rule relayRule) (*connection, roster.Site) {
	if rule == direct || m.roster == nil {
		return nil, ""
	}
	to, listed := m.roster.Lookup(box)
	if l := m.links[box]; !listed || to.Site == m.cfg.Self.Site || l != nil && m.betterDirectLocked(l) {
		return nil, ""
	}
	if c := m.crossingLocked(to, rule); c != nil {
		return c, to.Site
	}
	mates := m.roster.In(m.cfg.Self.Site)
	if len(mates) == 0 || time.Now().Before(m.gatewayRetries[to.Site]) {
		return nil, ""
	}
	return m.relayLocked(mates[gatewayIndex(m.cfg.Self.Site, len(mates), to.Site)].Box, rule), to.Site
}

// betterDirectLocked is true of a box that is connected or soon will be, and of a suspect, since the fault may lie with a relay.
func (m *Mesh) betterDirectLocked(l *link) bool {
	return l.current != nil || l.planned && !l.crowded(time.Now()) || l.alive.Suspect() && m.dials < busyDials
}

// crossingLocked finds a warm connection to a box, or else to one of its site-mates.
func (m *Mesh) crossingLocked(to roster.Member, rule relayRule) *connection {
	if c := m.relayLocked(to.Box, byAnyone); c != nil {
		return c
	}
	theirs := m.roster.In(to.Site)
	start := int(roster.Score(to.Box, 0) >> 33)
	for i := range theirs {
		if c := m.relayLocked(theirs[(start+i)%len(theirs)].Box, rule); c != nil {
			return c
		}
	}
	return nil
}

func (m *Mesh) relayLocked(box roster.Box, rule relayRule) *connection {
	l := m.links[box]
	if l == nil || l.current == nil || l.alive.Suspect() || rule == byTrusted && !l.current.peer.Trusted {
		return nil
	}
	return l.current
}

// hop takes an envelope one box further, and times the hop if it is the one between the sites.
func (m *Mesh) hop(ctx context.Context, c *connection, class peer.Class, sealed []byte) ([]byte, error) {
	reply, err := c.Call(ctx, peer.Message{Kind: peer.KindForward, Class: class, Body: sealed})
	if err != nil {
		return nil, err
	}
	if len(reply.Body) < crossingBytes {
		return nil, object.Refuse(object.NotNow, "%s gave a broken answer", c.peer.Box)
	}
	if c.peer.Site != m.cfg.Self.Site {
		binary.BigEndian.PutUint32(reply.Body[len(reply.Body)-crossingBytes:], uint32(reply.Transit.Microseconds()))
	}
	return reply.Body, nil
}

// relayCall answers an envelope, or passes it on. It leaves only its sender's site and enters
// only its addressee's, so it can't go round in circles. No box dials for another.
func (m *Mesh) relayCall(ctx context.Context, previous roster.Member, msg peer.Message) ([]byte, error) {
	p, ok := parseEnvelope(msg.Body)
	members, self, rule := m.cfg.Roster(), m.cfg.Self, relayRuleOf(p.kind)
	from, knownFrom := members.Lookup(p.from)
	to, knownTo := members.Lookup(p.to)
	firstHand := previous.Box == from.Box
	if !ok || !knownFrom || !knownTo || from.Site == to.Site || rule == direct || rule == byTrusted && !firstHand && !previous.Trusted {
		return nil, object.Refuse(object.NotNow, "%s won't carry that", self.Box)
	}
	if to.Box == self.Box {
		from.Trusted = from.Trusted && rule == byTrusted
		body, err := m.serve(ctx, from, peer.Message{Kind: p.kind, Class: msg.Class, Body: p.body})
		return append(body[:len(body):len(body)], make([]byte, crossingBytes)...), err
	}
	var next *connection
	m.mu.RLock()
	if to.Site == self.Site {
		next = m.relayLocked(to.Box, byAnyone)
	} else if firstHand && from.Site == self.Site && m.roster != nil {
		next = m.crossingLocked(to, rule)
	}
	m.mu.RUnlock()
	if next == nil {
		return nil, object.Refuse(object.NotNow, "%s has no warm way to %s", self.Box, to.Box)
	}
	return m.hop(ctx, next, msg.Class, msg.Body)
}
