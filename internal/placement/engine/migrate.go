package engine

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxClaimsAtOnce bounds the claims that one review sends.
	maxClaimsAtOnce = 64
	// maxContests bounds the floor copies whose claims are remembered.
	maxContests = 4096
	// claimWait is how long one review's claims may take.
	claimWait = 3 * time.Second
	// moveLimit is how long a migration may take. The largest object, at a background pace, fits.
	moveLimit = 10 * time.Minute
)

// A claim tells a floor copy of steady demand at the box that sends it.
type claim struct {
	Version        object.Version `cbor:"1,keyasint"`
	ReadsPerSecond float64        `cbor:"2,keyasint"`
}

// serveClaim enters a claim, and answers with the version's holders as this box knows them.
func (p *Placer) serveClaim(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	var c claim
	if err := cbor.Unmarshal(m.Body, &c); err != nil || !(c.ReadsPerSecond > 0) || math.IsInf(c.ReadsPerSecond, 0) {
		return nil, object.Refuse(object.Malformed, "malformed claim")
	}
	if rec, ok := p.Catalog.Lookup(c.Version); ok && p.Cache.OnFloor(rec) {
		rtt, _ := p.Net.RTT(from.Site)
		p.mu.Lock()
		if p.contests[c.Version] == nil && len(p.contests) < maxContests {
			p.contests[c.Version] = new(placement.Contest)
		}
		if contest := p.contests[c.Version]; contest != nil {
			contest.Add(placement.Claim{From: from, ReadsPerSecond: c.ReadsPerSecond, Delay: rtt, At: p.now()})
		}
		p.mu.Unlock()
	}
	return cbor.Marshal(p.custody.Holders(c.Version))
}

// A mover makes this box's claims on floor copies, and moves its own floor copies to the claims of others.
type mover struct {
	*Placer
	// holders has what the last claim on each version was told.
	holders          *lru.Cache[object.Version, []roster.Box]
	claiming, moving sync.Mutex // held while under way: one round of claims, and one move, at a time
	work             sync.WaitGroup
}

func newMover(p *Placer) *mover {
	holders, _ := lru.New[object.Version, []roster.Box](maxContests) // the size is positive
	return &mover{Placer: p, holders: holders}
}

// claim sends each claim to the version's nearest floor copy. So each floor copy hears from
// the readers that it would serve, and the three don't all chase the same crowd.
func (m *mover) claim(ctx context.Context, claims []claim) {
	if len(claims) == 0 || !m.claiming.TryLock() {
		return
	}
	m.work.Go(func() {
		defer m.claiming.Unlock()
		ctx, cancel := context.WithTimeout(ctx, claimWait)
		defer cancel()
		var calls sync.WaitGroup
		for _, c := range claims {
			if rec, ok := m.Catalog.Lookup(c.Version); ok {
				calls.Go(func() { m.send(ctx, rec, c) })
			}
		}
		calls.Wait()
	})
}

func (m *mover) send(ctx context.Context, rec object.Record, c claim) {
	holders, ok := m.holders.Get(rec.Version)
	if !ok {
		holders = rec.Holders
	}
	if len(holders) == 0 {
		holders = m.custody.Locate(ctx, rec)
	}
	var now []roster.Box
	if to, ok := m.nearest(holders); ok {
		body, _ := cbor.Marshal(c) // two numbers
		if reply, err := m.Net.Call(ctx, to, peer.Message{Kind: peer.KindClaim, Class: peer.Background, Body: body}); err == nil {
			_ = cbor.Unmarshal(reply.Body, &now) // with none, the next claim asks the registrars
		}
	}
	m.holders.Add(rec.Version, now[:min(len(now), maxHolders)])
}

// maxHolders bounds what is kept of a holder's answer. There are three, but for a moment.
const maxHolders = 8

func (m *mover) nearest(boxes []roster.Box) (best roster.Box, ok bool) {
	shortest := time.Duration(math.MaxInt64)
	for _, box := range boxes {
		member, known := m.Catalog.Roster().Lookup(box)
		if !known || m.Net.Link(box).Suspect {
			continue
		}
		rtt, measured := m.Net.RTT(member.Site)
		switch {
		case member.Site == m.Net.Self().Site:
			rtt = 0
		case !measured:
			rtt = time.Second
		}
		if rtt < shortest {
			best, shortest, ok = box, rtt, true
		}
	}
	return best, ok
}

// judge applies the migrate rule to each floor copy that has claims on it.
func (m *mover) judge(ctx context.Context) {
	m.mu.Lock()
	versions := slices.Collect(maps.Keys(m.contests))
	m.mu.Unlock()
	for _, v := range versions {
		rec, ok := m.Catalog.Lookup(v)
		m.mu.Lock()
		contest := m.contests[v]
		to, reason := contest.Judge(m.Net.Self().Site, rec.Size, m.now(), m.Scales)
		moves := to != "" && ok && m.Cache.OnFloor(rec) && m.moving.TryLock()
		if moves || !contest.Open() {
			delete(m.contests, v) // a move that fails must be earned again
		}
		m.mu.Unlock()
		if moves {
			m.work.Go(func() {
				defer m.moving.Unlock()
				m.move(ctx, rec, to, reason)
			})
		}
	}
}

func (m *mover) move(ctx context.Context, rec object.Record, to roster.Box, reason string) {
	members := m.Catalog.Roster()
	destination, _ := members.Lookup(to)
	for _, box := range m.custody.Holders(rec.Version) {
		if holder, ok := members.Lookup(box); ok && holder.Site == destination.Site {
			return // that site has its floor copy already
		}
	}
	ctx, cancel := context.WithTimeout(ctx, moveLimit)
	defer cancel()
	if m.custody.HandOn(ctx, rec, to) == nil {
		m.count.migrations.Add(1)
		m.decide(placement.Migrate, rec, "to "+string(to)+": "+reason)
	}
}
