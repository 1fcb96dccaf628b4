package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// rentMargin is how much more than the rent a piece must be worth to be fetched or kept without need, so that it isn't the next to go.
const rentMargin = 4

// maxCandidates bounds the pieces that wait to be prefetched. The best are kept, and Review finds the others again.
const maxCandidates = 2048

// A Prefetch is chunks to fetch before anyone has asked.
type Prefetch struct {
	Piece  object.Piece
	Chunks object.ChunkSet
}

// A candidate is a piece that may be prefetched, and what that should save for each byte that it may waste.
type candidate struct {
	piece object.Piece
	gain  float64
}

type candidates struct {
	list   []candidate
	sorted bool
}

func (e *entry) lacks() object.ChunkSet {
	if !e.lead && !e.hint.sameReader() || e.superseded {
		return 0
	}
	return e.opening &^ e.held &^ e.unread
}

func (t *Table) gain(e *entry) (Worth, float64) {
	worth, a := t.appraise(e)
	// No forecast is certain, and even bytes that are read were fetched sooner than they had to be.
	const leastWasted = 0.02
	bytes := e.lacks().Bytes(int64(e.bytes))
	if e.hint == Arriving {
		bytes = object.StartBytes // a start may lie in two pieces, and one is no use without the other
	}
	if t.rent > 0 && a.chance < leastFullDiskChance {
		return worth, 0
	}
	saved := a.soon * float64(t.tail.costOf(a.trip.Delay))
	return worth, saved / (max(leastWasted, 1-a.chance) * weigh(bytes))
}

// consider proposes an entry that is not a candidate yet.
func (t *Table) consider(e *entry) {
	if !e.queued {
		t.propose(e)
	}
}

// propose puts an entry among the candidates if it might pay. When more would pay than the link can carry, the poorer half make way.
func (t *Table) propose(e *entry) {
	if !e.lead || e.lacks() == 0 {
		return
	}
	worth, gain := t.gain(e)
	if gain < t.price || worth < rentMargin*t.rent {
		return
	}
	ps := &t.candidates
	if len(ps.list) == maxCandidates {
		ps.sort()
		for _, c := range ps.list[:maxCandidates/2] {
			t.unqueue(c.piece)
		}
		ps.list = slices.Delete(ps.list, 0, maxCandidates/2)
	}
	e.queued = true
	ps.list = append(ps.list, candidate{piece: e.piece(), gain: gain})
	ps.sorted = false
}

func (t *Table) unqueue(p object.Piece) {
	if e := t.find(p); e != nil {
		e.queued = false
	}
}

// sort puts the best last.
func (ps *candidates) sort() {
	if !ps.sorted {
		slices.SortFunc(ps.list, func(a, b candidate) int { return cmp.Compare(a.gain, b.gain) })
		ps.sorted = true
	}
}

// Prefetch is the rule for copies ahead of demand: the wait that it may save must pay for the bytes that it may waste,
// and the piece must be worth well over the rent. If so, it is charged to the budget.
func (t *Table) Prefetch(p object.Piece) (Prefetch, bool) {
	e := t.find(p)
	if e == nil || e.lacks() == 0 {
		return Prefetch{}, false
	}
	worth, gain := t.gain(e)
	if gain < t.price || worth < rentMargin*t.rent {
		return Prefetch{}, false
	}
	return t.charge(e, e.lacks(), t.reasonOf(e)), true
}

// NextPrefetch is Prefetch for the best of the candidates that news and Review have found.
func (t *Table) NextPrefetch() (Prefetch, bool) {
	ps := &t.candidates
	ps.sort()
	for len(ps.list) > 0 {
		best := ps.list[len(ps.list)-1].piece
		ps.list = ps.list[:len(ps.list)-1]
		t.unqueue(best)
		if p, ok := t.Prefetch(best); ok {
			return p, true
		}
	}
	return Prefetch{}, false
}

// Pending reports whether there are candidates that NextPrefetch has yet to look at.
func (t *Table) Pending() bool { return len(t.candidates.list) > 0 }
