package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// Ranged hears that a client has asked for only part of a version, and returns what to prefetch
// for its next range. It implements fetch.Placement.
func (e *Engine) Ranged(rec object.Record, span object.Span) (wanted []placement.Prefetch) {
	if placement.Travels(rec, span) {
		e.handover.Read(placement.Range{Version: rec.Version, Span: span})
	}
	if span.End() == rec.Size || e.Cache.OnFloor(rec) || e.Overloaded() || !e.mayGuess() {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	wanted = e.table.ExpectAfter(rec, span, func(piece int) placement.Facts { return e.facts(rec, piece) }, e.now())
	e.stats.Prefetches += int64(len(wanted))
	return wanted
}

// Approaching implements handover.Lead.
func (e *Engine) Approaching(rec object.Record, next object.Span, chance float64) {
	e.guessed(rec, next, placement.Arriving, chance)
}
