package engine

import (
	"cmp"
	"math"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxFillingBytes of prefetches that are in no hurry may be under way. They are begun only while no read is waiting
	// for the uplink, so they take its idle time, and a read that comes finds little in its way.
	maxFillingBytes = 2 * object.PieceBytes
	// listedPerRead is how fast the catalogue is gone through for starts to prefetch. A box with no readers never looks.
	listedPerRead = 64
	maxListed     = 4096
)

func (e *Engine) countLocked(bytes int64) {
	e.stats.Prefetches++
	e.stats.PrefetchedBytes += bytes
}

// Heard implements scent.Listener.
func (e *Engine) Heard(v object.Version, site roster.Site) {
	start := object.Piece{Version: v}
	e.mu.Lock()
	unknown := e.table.Reads() > 0 && !e.table.Knows(start)
	e.mu.Unlock()
	if unknown {
		if rec, ok := e.Catalog.Lookup(v); ok {
			e.addCandidate(rec)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.Heard(start, uint8(roster.Score(site, 0)))
}

// Pool implements scent.Listener.
func (e *Engine) Pool(sum placement.Account) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.Pool(sum)
}

// addCandidate makes an object's start a candidate for prefetching, if this box leads it.
func (e *Engine) addCandidate(rec object.Record) {
	if rec.Size == 0 || !e.Scent.IsLead(rec.Name, 0) || e.Orders.Covers(&rec) {
		return
	}
	f := e.facts(rec, 0)
	e.mu.Lock()
	defer e.mu.Unlock()
	if f.Lead || e.table.Knows(f.Piece) {
		e.table.List(f, e.now())
	}
}

// A listing is how far a box has got through the catalogue. It goes through once, and again when its share of the site changes.
type listing struct {
	after object.Name
	done  bool
	mates int
}

func (e *Engine) list(l *listing, reads int) {
	if mates := len(e.Catalog.Roster().In(e.self.Site)); mates != l.mates {
		*l = listing{mates: mates}
	}
	if l.done || reads == 0 || e.Overloaded() {
		return
	}
	limit := min(maxListed, listedPerRead*reads)
	names := e.Catalog.Names(l.after, limit)
	for _, name := range names {
		l.after = name
		if !e.Scent.IsLead(name, 0) { // most are site-mates', whose records need not be read
			continue
		}
		rec, _ := e.Catalog.Before(name, math.MaxUint64) // not Newest, whose cache is for the names that are being read
		if variant := cmp.Or(rec.Variant(object.Brotli), rec.Variant(object.Plain)); variant != rec.Version {
			rec, _ = e.Catalog.Lookup(variant) // the bytes that most clients will ask for
		}
		e.addCandidate(rec)
	}
	l.done = len(names) < limit
}

// fill begins the best candidates that there is room for.
func (e *Engine) fill() {
	for e.filling.Load() < maxFillingBytes && !e.Overloaded() {
		if _, busy := e.fetcher.Uplink(); busy {
			return
		}
		e.mu.Lock()
		p, ok := e.table.NextPrefetch()
		e.mu.Unlock()
		if !ok {
			return
		}
		if rec, ok := e.Catalog.Lookup(p.Piece.Version); ok {
			e.prefetch(rec, p, false)
		}
	}
}

func (e *Engine) prefetch(rec object.Record, p placement.Prefetch, soon bool) {
	f := e.facts(rec, p.Piece.Index)
	bytes := p.Chunks.Bytes(int64(f.Bytes))
	e.mu.Lock()
	e.table.List(f, e.now())
	if f.Lead {
		e.countLocked(bytes)
	}
	e.mu.Unlock()
	if !f.Lead { // the site has changed since the table last heard
		return
	}
	if soon {
		bytes = 0
	}
	e.filling.Add(bytes)
	e.fetcher.Prefetch(rec, p.Piece.Index, p.Chunks, soon, func(failed object.ChunkSet) {
		if failed != 0 {
			e.mu.Lock()
			e.table.Refund(p.Piece, failed)
			e.mu.Unlock()
		}
		// Waiting until half the room is free lets many small prefetches share one request.
		if left := e.filling.Add(-bytes); left == 0 && bytes > 0 || left <= maxFillingBytes/2 && left+bytes > maxFillingBytes/2 {
			signal(e.finished)
		}
	})
}
