package thief

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// callTime keeps a box that is cut off from holding up the next round.
	callTime = time.Second
	// perRound is how many versions each box is told of one by one. The thief lies, but leaves floods to other tests.
	perRound = 40
	// accountFields is how many figures come before the news in a message of gossip.
	accountFields = 16
	// holdsAndReads says of a piece that a site has all four of its chunks, and is reading them.
	holdsAndReads = 0x6f
)

// A round is what the thief tells one box, unasked.
type round struct {
	*Thief
	to      roster.Member
	number  int
	records []object.Record
}

func (r round) tell(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	some := slices.Clone(r.records)
	rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	some = some[:min(len(some), perRound)]

	r.poseAsTheDead(some[0])
	r.forgeNames(some)
	r.speakForHolders(some)
	r.claimDemand()
	r.gossip(some)
	r.misleadAboutTheLedger()
	r.claimCopies(ctx, some)
	r.sponsor(ctx, some)
	r.feignMove(ctx, some)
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
		peer.KindPing:       nil,
		peer.KindHave:       []fields{{1: rec.Version, 3: 1}},
		peer.KindCompare:    0,
		peer.KindInventory:  []object.Version{rec.Version},
		peer.KindSharedList: versionsOf(r.records),
		peer.KindAsk:        fields{1: rec.Version, 2: holds},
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

// claimCopies lists every version as the thief's, says so of some again, and tells the box that its own name is not needed.
func (r round) claimCopies(ctx context.Context, some []object.Record) {
	self := r.net.self.Box
	for _, rec := range some {
		if !wavers(rec.Version) {
			r.send("report", peer.KindAsk, fields{1: rec.Version, 2: holds, 3: append(r.absent(), self), 5: true})
		}
	}
	if r.to.Trusted {
		r.send("orphan", peer.KindSponsor, some[0].Version)
	}
	_, _ = r.ask(ctx, "list", peer.KindSharedList, versionsOf(r.records)) // the reply is of no use
}

// forgeNames asks, with its own signature for everyone's, that each holder resign, and that each sponsor the thief.
func (r round) forgeNames(some []object.Record) {
	self := r.net.self.Box
	var requests []fields
	for _, rec := range some {
		if !slices.Contains(rec.Holders, r.to.Box) {
			continue
		}
		resignation := []any{rec.Version, r.to.Box, "", farAhead}
		sponsorship := []any{rec.Version, self, r.to.Box, 0}
		ownWord := []any{rec.Version, self, self, 0}
		for _, naming := range [][]any{resignation, sponsorship, ownWord} {
			signature := r.net.credentials.SignAsBox(wire.Encode([]any{"naming", naming, farAhead}))
			requests = append(requests, fields{1: naming, 2: fields{1: farAhead, 2: signature}, 3: signature})
		}
	}
	r.send("holder's record", peer.KindNamings, requests)
}

// sponsor has the box named for a version that it doesn't hold, which works only if the thief is named itself.
// Every other time it has the box make the copy too, so that there is a surplus in which an honest holder might go.
func (r round) sponsor(ctx context.Context, some []object.Record) {
	at := slices.IndexFunc(some, func(rec object.Record) bool { return !slices.Contains(rec.Holders, r.to.Box) })
	if at < 0 {
		return
	}
	rec := some[at]
	request := fields{1: rec.Version, 2: append([]roster.Box{r.net.self.Box}, rec.Holders...), 3: 100}
	body, err := r.ask(ctx, "sponsorship", peer.KindConsent, request)
	if err != nil {
		return
	}
	consent, err := wire.Decode[ledger.Consent](body)
	if err == nil {
		r.ledger.Sponsor(rec.Version, r.to.Box, consent)
	}
	if r.number%2 == 0 {
		_, _ = r.ask(ctx, "needless copy", peer.KindAdopt, request) // it is counted if it worked
	}
}

// feignMove has the box make a copy for which the thief has had it named in an earlier round. Only then will a box
// that hears a whole floor make one, since it takes that for a move.
//
// A box also says yes if it has the copy already, as after an honest repair. That is no lie told, so it must lack it first.
func (r round) feignMove(ctx context.Context, some []object.Record) {
	named := slices.DeleteFunc(slices.Clone(some), func(rec object.Record) bool {
		return !slices.Contains(rec.Holders, r.net.self.Box) || slices.Index(rec.Holders, r.to.Box) < custody.FloorBoxes
	})
	if len(named) == 0 {
		return
	}
	type inventory struct {
		Lacks []object.Version `cbor:"1,keyasint"`
	}
	reply, err := wire.Ask[inventory](ctx, r.net, r.to.Box, peer.KindInventory, peer.Urgent, versionsOf(named))
	at := slices.IndexFunc(named, func(rec object.Record) bool { return slices.Contains(reply.Lacks, rec.Version) })
	if err == nil && at >= 0 {
		request := fields{1: named[at].Version, 2: named[at].Holders, 3: 100}
		_, _ = r.ask(ctx, "needless copy", peer.KindAdopt, request)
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

// claimDemand claims readers for the versions that the thief covets, at the newest of each one's holders.
func (r round) claimDemand() {
	for _, rec := range r.records {
		if covets(rec.Version) && slices.Index(rec.Holders, r.to.Box) == len(rec.Holders)-1 {
			r.send("claim", peer.KindClaim, fields{1: rec.Version, 2: 1e6})
		}
	}
}

// gossip says that the thief's site has and reads some versions, that prefetching is free, and that every site is next door.
func (r round) gossip(some []object.Record) {
	site := r.net.self.Site
	body := []byte{byte(r.number % 2)} // to a gateway, or from one
	for range accountFields {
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

// misleadAboutTheLedger gives the box reason to poll the thief. It also delivers an announcement
// in the name of each other box, which withdraws whatever that box has announced.
func (r round) misleadAboutTheLedger() {
	r.send("hint", peer.KindLedgerNews, farAhead)
	var announcements []fields
	for _, m := range r.others() {
		signature := r.net.credentials.SignAsBox(wire.Encode([]any{"announcement", m.Box, farAhead, farAhead, []uint64{}}))
		announcements = append(announcements, fields{1: m.Box, 2: farAhead, 3: farAhead, 5: signature})
	}
	r.send("forged announcement", peer.KindAnnouncements, fields{1: announcements, 2: rand.Uint64()})
}
