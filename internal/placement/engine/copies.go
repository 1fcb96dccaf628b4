package engine

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/cache"
)

const (
	// poorestOf is how many copies are drawn to find a poor one. Keeping them all in order
	// would cost every read, and the poorest of 32 is nearly always in the poorest tenth.
	poorestOf = 32
	// maxEvictions for one chunk. Tiny copies are worth so much a byte that it rarely takes many.
	maxEvictions = 64
	// reviewBatch is how many entries are reviewed under one hold of the lock.
	reviewBatch = 256
)

// Offer applies the clone rule to a chunk that has just passed through. It implements fetch.Placement.
func (p *Placer) Offer(rec object.Record, chunk int, data []byte, sums object.Sums, trip placement.Trip) {
	if trip.Uplink {
		p.Scent.Fetched(len(data))
	}
	piece, disk := rec.PieceOf(chunk), p.Budget.Usage()
	p.mu.Lock()
	e := p.entries[piece]
	if e == nil { // it was for a repair
		p.mu.Unlock()
		return
	}
	switch {
	case !trip.Uplink || e.pull != nil:
	case e.dropped:
		p.allowance.Refetched(int64(len(data)), float64(disk.Floor)/float64(max(1, disk.Limit)))
	default:
		p.allowance.Fetched(int64(len(data)))
	}
	if e.bytes == 0 || trip.Uplink {
		e.trip = trip
	}
	// A piece is judged whole, or its first chunk would carry the demand for all of them.
	worth := e.demand.Worth(e.trip, rec.PieceSpan(piece.Index).Length, p.now(), p.Scales)
	pull := e.pull
	p.mu.Unlock()

	if !placement.ShouldClone(worth, 0) || p.Cache.Has(rec, chunk) {
		return
	}
	select {
	case p.writes <- struct{}{}:
		defer func() { <-p.writes }()
	default:
		return
	}
	if !p.put(rec, chunk, data, sums, worth) || !p.kept(rec, piece) || piece.Index > 0 && pull == nil {
		return
	}
	if pull != nil {
		p.decide(placement.Ahead, rec, pull.Reason())
		return
	}
	p.count.clones.Add(1)
	from := "a site-mate"
	if trip.Uplink {
		from = "another site"
	}
	p.decide(placement.Clone, rec, fmt.Sprintf("a read brought it from %s, %d ms away, and it is worth %.0f times the least rent",
		from, trip.Delay.Milliseconds(), worth/placement.LeastRent))
}

// put stores a chunk, pushing out poorer copies if need be.
func (p *Placer) put(rec object.Record, chunk int, data []byte, sums object.Sums, worth placement.Worth) bool {
	for range maxEvictions {
		if err := p.Cache.Put(rec, chunk, data, sums); !errors.Is(err, cache.ErrFull) {
			return err == nil
		}
		poorest, rent, ok := p.poorest()
		if !ok || poorest == rec.PieceOf(chunk) || !placement.ShouldClone(worth, rent) {
			return false
		}
		p.dissolve(poorest, placement.Outbid)
	}
	return false
}

// kept takes note of a chunk that was stored, and reports whether it is its piece's first.
func (p *Placer) kept(rec object.Record, piece object.Piece) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.enterLocked(piece)
	first := e.bytes == 0
	// A second copy in a site is no news to other sites.
	if set := p.syncLocked(e); e.trip.Uplink {
		e.lead, e.told = rec.Name.LeadKey(piece.Index), true
		p.Scent.Announce(piece, e.lead, set, false)
	}
	return first
}

// poorest finds a copy to push out. Its worth is the rent.
func (p *Placer) poorest() (object.Piece, placement.Worth, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.held) == 0 {
		return object.Piece{}, 0, false
	}
	var poorest *entry
	now := p.now()
	for range poorestOf {
		e := p.held[p.random.IntN(len(p.held))]
		if worth := e.demand.Worth(e.trip, e.bytes, now, p.Scales); poorest == nil || worth < p.rent {
			poorest, p.rent = e, worth
		}
	}
	return poorest.piece, p.rent, true
}

// makeWay frees bytes for a floor copy, whatever the demand copies are worth.
func (p *Placer) makeWay(need int64) {
	for need > 0 {
		poorest, _, ok := p.poorest()
		if !ok {
			return
		}
		need -= p.dissolve(poorest, placement.MakesWay)
	}
}

// dissolve drops a piece, and returns how many bytes that freed.
func (p *Placer) dissolve(piece object.Piece, why placement.Parting) int64 {
	_, bytes := p.Cache.Holding(piece)
	p.Cache.Drop(piece)
	p.mu.Lock()
	e := p.enterLocked(piece)
	e.pull = nil
	if set := p.syncLocked(e); e.told {
		e.dropped = true
		p.Scent.Announce(piece, e.lead, set, false)
	}
	p.mu.Unlock()
	if piece.Index == 0 && bytes > 0 {
		p.count.dissolves.Add(1)
		if rec, ok := p.Catalog.Lookup(piece.Version); ok {
			p.decide(placement.Dissolve, rec, why.String())
		}
	}
	return bytes
}

// review applies the dissolve rule to every copy, and forgets demand that has faded. It
// returns the versions for which this box has steady demand, and is due to say so.
func (p *Placer) review() (steady []claim) {
	p.mu.Lock()
	entries := make([]*entry, 0, len(p.entries))
	for _, e := range p.entries {
		entries = append(entries, e)
	}
	p.mu.Unlock()

	for batch := range slices.Chunk(entries, reviewBatch) {
		leaving := map[object.Piece]placement.Parting{}
		p.mu.Lock()
		now := p.now()
		for _, e := range batch {
			why := e.demand.Review(e.trip, e.bytes, now, p.Scales)
			switch {
			case p.entries[e.piece] != e:
			case e.bytes > 0 && why != placement.Stays:
				leaving[e.piece] = why
			case why == placement.Idle:
				delete(p.entries, e.piece)
			case e.piece.Index == 0 && now-e.claimed >= p.Scales.ClaimEvery() && e.demand.Steady(now, p.Scales) && len(steady) < maxClaimsAtOnce:
				e.claimed = now
				steady = append(steady, claim{e.piece.Version, e.demand.Clients.PerSecond(now, p.Scales)})
			}
		}
		p.mu.Unlock()
		for piece, why := range leaving {
			p.dissolve(piece, why)
		}
	}
	return steady
}

// Demote keeps, as a demand copy, the pieces of a departing floor copy that are still being read.
func (p *Placer) Demote(rec object.Record, chunk func(index int) ([]byte, error)) {
	sums, ok := p.Cache.Sums(rec)
	for index := 0; ok && index < rec.Chunks(); index++ {
		piece := rec.PieceOf(index)
		var worth placement.Worth
		p.mu.Lock()
		if e := p.entries[piece]; e != nil {
			e.trip = placement.Trip{Uplink: true}
			worth = e.demand.Worth(e.trip, rec.PieceSpan(piece.Index).Length, p.now(), p.Scales)
		}
		p.mu.Unlock()
		if placement.ShouldClone(worth, 0) {
			data, err := chunk(index)
			if ok = err == nil && p.put(rec, index, data, sums, worth); ok {
				p.kept(rec, piece)
			}
		}
	}
}

// supersede marks down every piece of a version that is no longer the newest.
func (p *Placer) supersede(old object.Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for index := range old.Pieces() {
		if e := p.entries[object.Piece{Version: old.Version, Index: index}]; e != nil {
			e.demand.Supersede()
		}
	}
}

// dissolveVersion drops every piece of a version.
func (p *Placer) dissolveVersion(v object.Version) {
	for _, piece := range p.Cache.Pieces(v) {
		p.dissolve(piece, placement.Released)
	}
}
