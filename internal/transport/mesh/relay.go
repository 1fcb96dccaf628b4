package mesh

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/peer"
)

// relayable reports whether other boxes may carry a kind of message. Its sender could then be anyone,
// so it must be signed or need no right, and its answer must be either checked against a hash or only a hint.
func relayable(kind peer.Kind) bool {
	switch kind {
	case peer.KindPing, peer.KindHave, peer.KindAskChunks, peer.KindChunkData, peer.KindNoChunks, peer.KindGossip, peer.KindClaim, peer.KindHandover, peer.KindLetter:
		return true
	case peer.KindOrder, peer.KindOrderEnd, peer.KindOrderRegister, peer.KindParcel, peer.KindTurnedBack, peer.KindCallOff:
		return true
	case peer.KindWatch: // signed both ways
		return true
	}
	return false
}

// An outcome is the last byte of the answer to a relayed call, and says how far the call got.
type outcome byte

const (
	delivered   outcome = iota
	noWayToSite         // it could not leave the sender's site
	noWayToBox          // it reached the addressee's site, but not the addressee
)

// maxWays is how many a relay tries, if they fail at once: one that breaks, the same before that has been noticed, and a dial of the addressee.
// The first may be another box's, and to say for that box's death that there is no way to the site would count it twice. In a cut nothing fails at once.
const maxWays = 3

// An envelope is a relayed call.
type envelope struct {
	from, to roster.Box
	kind     peer.Kind
	body     []byte
}

// envelopeHeaderBytes are the kind, and the lengths of the two names.
const envelopeHeaderBytes = 3

func (e envelope) encode() []byte {
	b := make([]byte, 0, envelopeHeaderBytes+len(e.from)+len(e.to)+len(e.body))
	b = append(b, byte(e.kind), byte(len(e.from)), byte(len(e.to)))
	b = append(b, e.from...)
	b = append(b, e.to...)
	return append(b, e.body...)
}

func parseEnvelope(b []byte) (envelope, bool) {
	if len(b) < envelopeHeaderBytes {
		return envelope{}, false
	}
	rest := b[envelopeHeaderBytes:]
	split := int(b[1])
	end := split + int(b[2])
	if len(rest) < end {
		return envelope{}, false
	}
	return envelope{from: roster.Box(rest[:split]), to: roster.Box(rest[split:end]), kind: peer.Kind(b[0]), body: rest[end:]}, true
}

// callThrough makes a call by way of a relay, and learns what it can from the outcome. A failure causes no dial.
func (m *Mesh) callThrough(ctx context.Context, relay *connection, to roster.Box, msg peer.Message) (peer.Reply, error) {
	began := time.Now()
	answer, err := m.hop(ctx, relay, msg.Class, envelope{from: m.cfg.Self.Box, to: to, kind: msg.Kind, body: msg.Body})
	if err != nil {
		return peer.Reply{}, err
	}
	end := len(answer) - 1
	got := outcome(answer[end])
	now := time.Now()

	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkLocked(to)
	l.used.Store(now)
	site := m.siteOf(to)
	if got == noWayToSite {
		m.unansweredLocked(l)
	} else {
		m.sites.Of(site)
		m.sites.Rumour(site, now)
	}
	if got != delivered {
		if l.current == nil {
			l.alive.Fail()
		}
		return peer.Reply{}, fmt.Errorf("%w: %s found no way to %s", peer.ErrUnreachable, relay.peer.Box, to)
	}
	m.traffic.relayed.Add(1)
	l.relayedAt.Store(now)
	l.alive.Forget() // the way to the box works, but a relay could have made the answer up, so the box is not heard
	return peer.Reply{Body: answer[:end], Transit: now.Sub(began)}, nil
}

// hop takes an envelope one box further. The answer is not empty.
func (m *Mesh) hop(ctx context.Context, next *connection, class peer.Class, e envelope) ([]byte, error) {
	if e.kind == peer.KindPing {
		m.Probe(next.peer.Box) // so that if the relay is what has stopped, the next message goes round it
	}
	reply, err := next.Call(ctx, peer.Message{Kind: peer.KindForward, Class: class, Body: e.encode()})
	if err == nil && len(reply.Body) == 0 {
		return nil, fmt.Errorf("%w: %s relayed an empty answer", peer.ErrUnreachable, next.peer.Box)
	}
	return reply.Body, err
}

// relayCall answers an envelope, or passes it on.
func (m *Mesh) relayCall(ctx context.Context, previous roster.Member, msg peer.Message) ([]byte, error) {
	e, ok := parseEnvelope(msg.Body)
	if !ok {
		return nil, object.Refuse(object.Malformed, "%s was sent a broken envelope", m.cfg.Self.Box)
	}
	from, to, ok := m.routed(previous, e)
	if !ok {
		return nil, object.Refuse(object.NotNow, "%s won't carry a message from %s to %s", m.cfg.Self.Box, e.from, e.to)
	}
	if to.Box == m.cfg.Self.Box {
		body, err := m.serve(ctx, from, peer.Message{Kind: e.kind, Class: msg.Class, Body: e.body, Account: msg.Account})
		return append(slices.Clip(body), byte(delivered)), err
	}
	for began, tries := time.Now(), 0; tries < maxWays && time.Since(began) < connectTimeout/2; tries++ {
		answer, err := m.passOn(ctx, msg.Class, e)
		if _, refused := errors.AsType[*object.Refusal](err); err == nil || refused {
			return answer, err
		}
	}
	if to.Site == m.cfg.Self.Site {
		return []byte{byte(noWayToBox)}, nil
	}
	return []byte{byte(noWayToSite)}, nil
}

// passOn takes an envelope one box further, by the best way that there now is.
func (m *Mesh) passOn(ctx context.Context, class peer.Class, e envelope) ([]byte, error) {
	next, err := m.way(ctx, e.to, othersMessage)
	if err != nil {
		return nil, err
	}
	answer, err := m.hop(ctx, next, class, e)
	if err == mux.ErrRetired {
		m.detach(next)
	}
	return answer, err
}

// routed looks up an envelope's two ends, and reports whether this box may take it from previous. A relayed
// message leaves only its sender's site and enters only its addressee's, so it can't go round in circles.
func (m *Mesh) routed(previous roster.Member, e envelope) (from, to roster.Member, ok bool) {
	members := m.cfg.Roster()
	from, knownFrom := members.Lookup(e.from)
	to, knownTo := members.Lookup(e.to)
	from.Trusted = false // a relay could have made it up
	leaving := previous.Box == from.Box && from.Site == m.cfg.Self.Site
	// No third site is ever on the way, so a thief elsewhere can't speak for either end.
	entering := to.Site == m.cfg.Self.Site && (previous.Site == from.Site || previous.Site == to.Site)
	return from, to, knownFrom && knownTo && from.Site != to.Site && relayable(e.kind) && (leaving || entering)
}
