package rules

import (
	"container/heap"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// An operator's expectation reaches the table as leases. Each survey of what is expected renews those
// of the pieces that it finds, and a lease that a whole survey has passed over lapses. So nothing is
// ever taken back by name, and what one survey misses the next puts right.

// expectedWorth is that of a piece which is expected. No forecast from past reads
// comes near it, so the piece outbids those, and is the last to make way for a floor copy.
const expectedWorth Worth = 1e30

// A Lack is a piece that the site expects, and that this box is to hold.
type Lack struct {
	Record object.Record
	Piece  int
	// Mate, if set, would hold it in this box's absence, and so may have it.
	Mate roster.Box
}

func (t *Table) isExpected(e *entry) bool { return e.expectedUntil > t.surveys }

// IsExpected reports whether a piece has a lease.
func (t *Table) IsExpected(p object.Piece) bool {
	e := t.find(p)
	return e != nil && t.isExpected(e)
}

// Lease has a piece expected until the survey after the present one has ended.
func (t *Table) Lease(p object.Piece, facts func() Facts, now time.Duration) {
	e := t.find(p)
	if e == nil {
		e = t.enter(facts(), now)
	}
	isNew := !t.isExpected(e)
	e.expectedUntil = t.surveys + 2
	if isNew && e.held != 0 {
		t.reappraise(e)
	}
}

// LeaseAllCopies keeps what a box has on its disk as it starts, until its first survey has found which are expected.
func (t *Table) LeaseAllCopies() {
	for _, place := range t.copies {
		t.entries[place].expectedUntil = t.surveys + 1
		t.entries[place].worth = expectedWorth
	}
}

// EndSurvey leaves the copies whose leases have lapsed with the worth that their reads give them.
func (t *Table) EndSurvey() {
	t.surveys++
	for _, place := range t.copies {
		if e := &t.entries[place]; e.expectedUntil == t.surveys {
			e.worth, _ = t.appraise(e)
		}
	}
	heap.Init(byWorth{t})
}
