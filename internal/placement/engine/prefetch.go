package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
)

// maxFillingBytes of prefetches that are in no hurry may be under way. They are begun only while no
// read is waiting for the uplink, so they take its idle time, and a read that comes finds little in
// its way.
const maxFillingBytes = 2 * object.PieceBytes

// Each read of a client's earns messagesPerRead of any background work. That is only a bound: the table's price says which guesses are worth their messages.
const messagesPerRead = 4

// costOf counts a request, an answer for each chunk, and one for the hashes that go with several.
func costOf(bytes int64) budget.Cost {
	chunks := (bytes + object.ChunkBytes - 1) / object.ChunkBytes
	return budget.Cost{Messages: float64(min(chunks, 2) + chunks)}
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

// Redeemed implements scent.Listener.
func (e *Engine) Redeemed(p object.Piece, chunks object.ChunkSet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.Redeemed(p, chunks)
}

// Affords reports whether it pays now to bring in bytes that will be read with some chance.
func (e *Engine) Affords(chance float64, bytes int64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.table.Affords(chance, bytes)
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

// guessed makes candidates of the pieces of a start that this box leads.
func (e *Engine) guessed(rec object.Record, start object.Span, hint placement.Hint, strength float64) {
	for piece, end := start.Pieces(); piece < end; piece++ {
		if f := e.facts(rec, piece); f.Lead {
			e.mu.Lock()
			e.table.Guessed(f, hint, start.In(piece), strength, e.now())
			e.mu.Unlock()
			signal(e.mayFill)
		}
	}
}

// fill begins the best candidates that there is room for.
func (e *Engine) fill() {
	e.mu.Lock()
	e.Net.Budget().Earn(budget.Guess, budget.Cost{Messages: float64(messagesPerRead * e.unpaidReads)})
	e.unpaidReads = 0
	e.mu.Unlock()
	for e.filling.Load() < maxFillingBytes && e.expecting.Load() == 0 && !e.Overloaded() && e.mayGuess() {
		if _, busy := e.fetcher.Uplink(); busy || !e.Net.Budget().Allows(budget.Guess, costOf(1)) {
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
		e.stats.Prefetches++
		e.reconsiderLocked(&rec)
	}
	e.mu.Unlock()
	if !f.Lead { // the site has changed since the table last heard
		return
	}
	e.Net.Budget().Spend(budget.Guess, costOf(bytes))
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
			signal(e.mayFill)
		}
	})
}
