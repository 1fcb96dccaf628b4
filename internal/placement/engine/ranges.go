package engine

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// Ranged hears that a client has asked for only part of a version, and returns what to prefetch
// for its next range. It implements fetch.Placement.
func (e *Engine) Ranged(rec object.Record, span object.Span) (wanted []placement.Prefetch) {
	if placement.Travels(rec, span) && e.hasPlayers() {
		e.handover.Read(placement.Range{Version: rec.Version, Span: span})
	}
	next := rec.NextStart(span)
	if next.Length == 0 || e.Cache.OnFloor(rec) {
		return nil
	}
	for piece, end := next.Pieces(); piece < end; piece++ {
		if p, ok := e.expect(e.facts(rec, piece), placement.HintAfter(span), next.In(piece)); ok {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

func (e *Engine) hasPlayers() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.table.HasPlayers()
}

func (e *Engine) expect(f placement.Facts, hint placement.Hint, chunks object.ChunkSet) (placement.Prefetch, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.Expect(f, hint, chunks, e.now())
	if e.Overloaded() {
		return placement.Prefetch{}, false
	}
	p, ok := e.table.Prefetch(f.Piece)
	if ok {
		e.countLocked(p.Chunks.Bytes(int64(f.Bytes)))
	}
	return p, ok
}

// Approaching implements handover.Lead.
func (e *Engine) Approaching(rec object.Record, next object.Span, from roster.Site, chance float64) {
	for piece, end := next.Pieces(); piece < end; piece++ {
		f := e.facts(rec, piece)
		if !f.Lead {
			continue
		}
		// That site has just fetched the start for its own reader, unless it has no need to.
		if !e.hasFloorIn(from, rec) {
			e.Scent.Learn(from, f.Piece, next.In(piece))
		}
		if p, ok := e.expectArrival(f, next.In(piece), chance); ok {
			e.prefetch(rec, p, false) // most predictions are wrong, so they give way to every read
		}
	}
}

func (e *Engine) expectArrival(f placement.Facts, chunks object.ChunkSet, chance float64) (placement.Prefetch, bool) {
	if chance == 0 || e.Overloaded() {
		return placement.Prefetch{}, false
	}
	if _, busy := e.fetcher.Uplink(); busy {
		return placement.Prefetch{}, false // it would come too late, and hold up those who are here
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.ExpectArrival(f, chunks, chance, e.now())
	return e.table.Prefetch(f.Piece)
}

func (e *Engine) hasFloorIn(site roster.Site, rec object.Record) bool {
	members := e.Catalog.Roster()
	return slices.ContainsFunc(e.Locator.Holders(rec), func(box roster.Box) bool {
		holder, _ := members.Lookup(box)
		return holder.Site == site
	})
}
