package engine

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// maxWaitingClaims bounds the claims that wait to be sent, and maxClaimSets the floor copies whose claims are remembered.
	maxWaitingClaims = 256
	maxClaimSets     = 4096
	// maxClaimsMade is how many of its own claims a box remembers, and confirmWait how long it has to confirm one.
	maxClaimsMade = 4096
	confirmWait   = 5 * time.Second
	// maxClaimedReadsPerS is more than any box serves, and keeps a sum of claims finite.
	maxClaimedReadsPerS = 1e9
	// maxMoves is how many migrations may be under way. Each spends ten seconds waiting for the news of it to spread.
	maxMoves = 32
	// moveLimit is how long a migration may take. The largest object, at a background pace, fits.
	moveLimit = 10 * time.Minute
)

// A claim tells a floor copy of steady demand at the box that sends it.
type claim struct {
	Version        object.Version `cbor:"1,keyasint"`
	ReadsPerSecond float64        `cbor:"2,keyasint"`
}

type move struct {
	rec    object.Record
	to     roster.Member
	reason string
}

type claimSets struct {
	mu   *sync.Mutex
	open *simplelru.LRU[object.Version, *placement.ClaimSet]
	// made has when this box last claimed each version.
	made *simplelru.LRU[object.Version, time.Duration]
}

func newClaimSets() claimSets {
	open, _ := simplelru.NewLRU[object.Version, *placement.ClaimSet](maxClaimSets, nil) // the size is positive
	made, _ := simplelru.NewLRU[object.Version, time.Duration](maxClaimsMade, nil)
	return claimSets{mu: new(sync.Mutex), open: open, made: made}
}

func (e *Engine) claim(c claim) {
	select {
	case e.claims <- c:
	default:
	}
}

// sendClaims sends each claim to the version's nearest floor copy. So each floor copy hears from
// the readers that it would serve, and the three don't all chase the same crowd.
// An ordinary box in a site with no floor copy tells the rover too, since no other may come to it.
func (e *Engine) sendClaims(ctx context.Context) {
	for {
		select {
		case c := <-e.claims:
			if rec, ok := e.Catalog.Lookup(c.Version); ok {
				e.sendClaim(rec, c)
			}
		case <-ctx.Done():
			return
		}
	}
}

// sendClaim sends a notice, which may be relayed. Every reader of a hot object claims it, and they must not all dial its holders.
func (e *Engine) sendClaim(rec object.Record, c claim) {
	var nearest roster.Member
	shortest := time.Duration(math.MaxInt64)
	for _, box := range e.Locator.Holders(rec) {
		if !e.isInReach(box) {
			continue
		}
		m, _ := e.Catalog.Roster().Lookup(box)
		rtt, measured := e.Net.RTT(m.Site)
		if m.Site == e.self.Site {
			nearest = m
			shortest = 0
		} else if measured && rtt < shortest {
			nearest = m
			shortest = rtt
		}
	}
	if nearest.Box == "" || !e.Net.Budget().Take(budget.Hint, budget.Cost{Messages: 2}) {
		return
	}
	e.claimSets.mu.Lock()
	e.claimSets.made.Add(c.Version, e.now())
	e.claimSets.mu.Unlock()
	notice := peer.Message{Kind: peer.KindClaim, Class: peer.Background, Body: wire.Encode(c)}
	e.Net.Send(nearest.Box, notice)
	if e.self.Trusted || nearest.Site == e.self.Site {
		return
	}
	rover := object.Rover(rec.Holders)
	if rover != nearest.Box && e.isInReach(rover) {
		e.Net.Send(rover, notice)
	}
}

func (e *Engine) isInReach(box roster.Box) bool {
	_, enrolled := e.Catalog.Roster().Lookup(box)
	return box == e.self.Box || enrolled && !e.Net.Link(box).Suspect
}

// confirmClaim says whether this box has lately claimed a version.
func (e *Engine) confirmClaim(_ context.Context, _ roster.Member, v object.Version) (bool, error) {
	e.claimSets.mu.Lock()
	defer e.claimSets.mu.Unlock()
	at, made := e.claimSets.made.Peek(v)
	return made && e.now()-at <= e.Scales.Steady(), nil
}

// didClaim asks a move's destination at first hand, since a relay could have made its claims up.
func (e *Engine) didClaim(ctx context.Context, m move) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	confirmed, err := wire.Ask[bool](ctx, e.Net, m.to.Box, peer.KindConfirmClaim, peer.Background, m.rec.Version)
	return err == nil && confirmed
}

// serveClaim applies the migrate rule.
func (e *Engine) serveClaim(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	c, err := wire.Question[claim](m)
	plausible := c.ReadsPerSecond > 0 && c.ReadsPerSecond <= maxClaimedReadsPerS
	if err != nil || !plausible {
		return nil, object.Refuse(object.Malformed, "malformed claim")
	}
	members := e.Catalog.Roster()
	from, enrolled := members.Lookup(from.Box)
	if rec, ok := e.Catalog.Lookup(c.Version); ok && enrolled && e.Cache.OnFloor(rec) {
		rtt, _ := e.Net.RTT(from.Site)
		e.claimSets.mu.Lock()
		defer e.claimSets.mu.Unlock()
		claimSet, ok := e.claimSets.open.Get(c.Version)
		if !ok {
			claimSet = new(placement.ClaimSet)
			e.claimSets.open.Add(c.Version, claimSet)
		}
		box, reason := claimSet.Enter(placement.Claim{From: from, ReadsPerSecond: c.ReadsPerSecond, Delay: rtt, At: e.now()}, e.self.Site, rec.Size, e.Scales)
		if to, ok := members.Lookup(box); ok && (to.Trusted || object.Rover(rec.Holders) == e.self.Box) {
			select {
			case e.moves <- move{rec: rec, to: to, reason: reason}:
				e.claimSets.open.Remove(c.Version) // a move that fails must be earned again
			default: // too many are under way
			}
		}
	}
	return nil, nil
}

// moveFloors has custody hand floor copies on.
func (e *Engine) moveFloors(ctx context.Context) {
	var moves errgroup.Group
	moves.SetLimit(maxMoves)
	defer moves.Wait()
	for {
		select {
		case m := <-e.moves:
			moves.Go(func() error {
				e.move(ctx, m)
				return nil
			})
		case <-ctx.Done():
			return
		}
	}
}

func (e *Engine) move(ctx context.Context, m move) {
	for _, box := range e.custody.Holders(m.rec.Version) {
		if holder, ok := e.Catalog.Roster().Lookup(box); ok && holder.Site == m.to.Site && e.isInReach(box) {
			return // that site has its floor copy already
		}
	}
	if !e.didClaim(ctx, m) {
		return
	}
	present, _ := e.Catalog.Lookup(m.rec.Version) // the names may have changed since
	isRover := object.Rover(present.Holders) == e.self.Box
	ctx, cancel := context.WithTimeout(ctx, moveLimit)
	defer cancel()
	if !m.to.Trusted && !isRover {
		return
	}
	if e.custody.HandOn(ctx, m.rec, m.to.Box) == nil {
		e.decide(placement.Migrate, m.rec.Version, m.rec.Name, "to "+string(m.to.Box)+": "+m.reason)
		e.mu.Lock()
		defer e.mu.Unlock()
		e.stats.Migrations++
	}
}
