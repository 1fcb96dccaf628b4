package rules

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxRangeAhead is the longest range that is fetched whole before it is asked for. Longer ones are downloads, which fill the link anyway.
	maxRangeAhead = 2 << 20
	// lateFinishCost is far less than a slow start's: the reader has something to get on with.
	lateFinishCost = 1.0 / 16
	// Below leastRestChance the rest of a range wastes about as much as it brings, and takes the room of several starts.
	leastRestChance = 0.6
)

// ExpectAfter takes the hints that a client's read of a span gives of the next, and returns what to prefetch.
func (t *Table) ExpectAfter(rec object.Record, span object.Span, facts func(piece int) Facts, now time.Duration) (wanted []Prefetch) {
	hint := NextRange
	first, _ := span.Pieces()
	e := t.find(object.Piece{Version: rec.Version, Index: first})
	if span.IsShort() {
		hint = NextTile
	} else if e != nil && e.foreseen {
		hint = LaterRange
	}
	start := rec.NextStart(span)
	var last *entry
	for piece, end := start.Pieces(); piece < end && start.Length > 0; piece++ {
		f := facts(piece)
		t.Expect(f, hint, start.In(piece), now)
		last = t.find(f.Piece)
		if p, ok := t.Prefetch(f.Piece); ok {
			wanted = append(wanted, p)
		}
	}
	rest := object.Span{Offset: start.End(), Length: min(span.Length, rec.Size-start.Offset) - start.Length}
	if rest.Length <= 0 || span.Length > maxRangeAhead || !t.restPays(last, rest.Length) {
		return wanted
	}
	for piece, end := rest.Pieces(); piece < end; piece++ {
		e := t.enter(facts(piece), now)
		if start.In(piece) == 0 {
			e.hint = hint
			e.hintedAt = t.clock
			e.isRest = true
		}
		if chunks := rest.In(piece) &^ e.held &^ e.unread; chunks != 0 {
			wanted = append(wanted, t.charge(e, chunks, ForNextRange))
		}
	}
	return wanted
}

// restPays is the prefetch rule for the rest of a range whose start is expected. It saves a late finish only if all of it is fetched.
func (t *Table) restPays(start *entry, bytes int64) bool {
	chance, _ := t.hints.outlook(t, start)
	return chance >= leastRestChance && chance*lateFinishCost >= t.price*(1-chance)*float64(bytes)
}
