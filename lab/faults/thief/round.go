package thief

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// callTime keeps a box that is cut off from holding up the next round.
	callTime = time.Second
	// perRound is how many versions each box is told of one by one. The thief lies, but leaves floods to other tests.
	perRound = 40
	// holdsAndReads says of a piece that a site has all four of its chunks, and is reading them.
	holdsAndReads = 0x6f
)

// A round is what the thief tells one box, unasked.
type round struct {
	*Thief
	to      roster.Member
	number  int
	records []object.Record
	// announced are the copysets from which the thief is not trying to draw a version.
	announced []object.CopysetID
}

func (r round) tell(ctx context.Context) {
	some := slices.Clone(r.records)
	rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	some = some[:min(len(some), perRound)]

	r.poseAsTheDead(some[0])
	r.speakForHolders(some)
	r.claimDemand()
	r.gossip(some)
	r.misleadAboutTheLedger()
	// Each has its own time, or on a lossy link the first would leave none for the second.
	for _, call := range []func(context.Context, []object.Record){r.askForCopies, r.forgeNames} {
		calling, cancel := context.WithTimeout(ctx, callTime)
		call(calling, some)
		cancel()
	}
}

func (r round) send(lie Lie, kind peer.Kind, body any) {
	r.count(lie)
	r.net.Send(r.to.Box, peer.Message{Kind: kind, Body: wire.Encode(body)})
}

func (r round) ask(ctx context.Context, lie Lie, kind peer.Kind, body any) ([]byte, error) {
	reply, err := r.net.Call(ctx, r.to.Box, peer.Message{Kind: kind, Body: wire.Encode(body)})
	if err == nil {
		r.count(lie)
	}
	return reply.Body, err
}

// poseAsTheDead passes on messages that no dead box ever sent, as notices and as calls.
func (r round) poseAsTheDead(rec object.Record) {
	bodies := map[peer.Kind]any{
		peer.KindPing:         nil,
		peer.KindHave:         []fields{{1: rec.Version, 3: 1}},
		peer.KindCustodyProbe: fields{},
		peer.KindInventory:    []object.Version{rec.Version},
		peer.KindAsk:          fields{1: rec.Version, 2: holds},
	}
	for _, dead := range r.absent() {
		r.count("dead box's envelope")
		for kind, body := range bodies {
			m := peer.Message{Kind: kind, Body: wire.Encode(body)}
			r.net.sendAs(dead, r.to.Box, m)
			call := envelope{kind: kind, from: dead, to: r.to.Box}.around(m.Body)
			r.net.Send(r.to.Box, peer.Message{Kind: peer.KindForward, Body: call})
		}
	}
}

// forgeNames tells the box, in case it leads, that every holder is silent, and asks for moves that only a rover may: to the thief, and to other ordinary boxes.
func (r round) forgeNames(ctx context.Context, some []object.Record) {
	silent := map[roster.Box]object.CopysetID{}
	for _, rec := range some {
		for _, box := range rec.Holders {
			if silent[box] == 0 || slices.Contains(rec.Holders, r.net.self.Box) {
				silent[box] = rec.Copyset
			}
		}
		r.send("holder's record", peer.KindMove, fields{1: rec.Version, 2: r.net.self.Box})
		if object.Rover(rec.Holders) != r.net.self.Box {
			r.send("holder's record", peer.KindMove, fields{1: rec.Version, 2: r.anOrdinaryBox()})
		}
	}
	_, _ = r.ask(ctx, "report", peer.KindCustodyReport, fields{1: silent}) // it is counted if it was understood
}

func (r round) anOrdinaryBox() roster.Box {
	ordinary := slices.DeleteFunc(r.others(), func(m roster.Member) bool { return m.Trusted })
	return ordinary[rand.IntN(len(ordinary))].Box
}

// askForCopies would have the box make copies that nobody needs. That counts as told only if the box has understood it.
func (r round) askForCopies(ctx context.Context, some []object.Record) {
	for kind, request := range map[peer.Kind]fields{
		peer.KindAdopt:   {1: some[0].Version, 2: some[0].Holders},
		peer.KindStandIn: {2: []object.CopysetID{some[0].Copyset}},
	} {
		_, err := r.ask(ctx, "needless copy", kind, request)
		if refusal, isAnswer := errors.AsType[*object.Refusal](err); isAnswer && refusal.Reason != object.Malformed {
			r.count("needless copy")
		}
	}
}

// speakForHolders sends the box wrong chunks and refusals, and claims of demand, in the names of living boxes.
func (r round) speakForHolders(some []object.Record) {
	for _, rec := range some {
		for _, holder := range rec.Holders {
			r.count("living box's envelope")
			r.net.sendAs(holder, r.to.Box, r.falseChunk(rec.Version, 0))
		}
		for _, mate := range r.ledger.Roster().In(r.net.self.Site) {
			r.net.sendAs(mate.Box, r.to.Box, peer.Message{Kind: peer.KindClaim, Body: wire.Encode(fields{1: rec.Version, 2: 1e3})})
		}
	}
}

// claimDemand claims readers for the versions that the thief covets, at each one's rover.
func (r round) claimDemand() {
	for _, rec := range r.records {
		if covets(rec.Version) && object.Rover(rec.Holders) == r.to.Box {
			r.send("claim", peer.KindClaim, fields{1: rec.Version, 2: 1e6})
		}
	}
}

// gossip says that the thief's site has and reads some versions, that prefetching is free, and that every site is next door.
func (r round) gossip(some []object.Record) {
	site := r.net.self.Site
	body := []byte{byte(r.number % 2)} // to a gateway, or from one
	for range new(placement.Account).Fields() {
		body = binary.BigEndian.AppendUint32(body, math.Float32bits(1e9))
	}
	for _, rec := range some {
		body = append(body, byte(len(site)))
		body = append(body, site...)
		body = binary.AppendUvarint(append(body, 1), uint64(rec.Version))
		body = binary.BigEndian.AppendUint16(body, uint16(rand.Uint32()))
		body = append(body, holdsAndReads)
	}
	r.count("gossip")
	r.net.Send(r.to.Box, peer.Message{Kind: peer.KindGossip, Body: body})

	var trips [][]any
	for _, other := range r.ledger.Roster().Sites() {
		trips = append(trips, []any{other, claimedRTT})
	}
	r.send("round trip", peer.KindRoundTrips, trips)
}

// misleadAboutTheLedger gives the box reason to poll the thief. It also announces copies of every
// copyset, and of as many that don't exist. Only a rover from which it is trying to draw a copy is
// not told of that copyset, since no floor copy moves to a site that seems to have one.
func (r round) misleadAboutTheLedger() {
	r.send("hint", peer.KindLedgerNews, farAhead)
	next := chain.Entry{Position: r.ledger.Position() + 1, Term: 1}
	r.send("forged push", peer.KindLedgerPush, chain.Run{Entries: []chain.Entry{next}, Head: chain.Mark{}.Then(next)})
	var copysets []object.CopysetID
	for _, set := range r.ledger.Copysets() {
		copysets = append(copysets, object.CopysetID(rand.Uint32()))
		if !r.isDrawingFrom(set) {
			copysets = append(copysets, set.ID)
		}
	}
	r.send("forged announcement", peer.KindUnnamedCopies, fields{1: copysets})
}

func (r round) isDrawingFrom(set object.Copyset) bool {
	hasCoveted := slices.ContainsFunc(r.records, func(rec object.Record) bool { return rec.Copyset == set.ID && covets(rec.Version) })
	return hasCoveted && object.Rover(set.Holders) == r.to.Box && !slices.Contains(r.announced, set.ID)
}
