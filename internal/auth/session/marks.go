package session

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// Two ledgers may give the same numbers to different versions, as after two forced recoveries that knew nothing of each other.
// Two that have the same history span at a position are the same up to there. So a note names the history span of its version, and the whole has
// a mark for each history span of which it has a position. To a box that has another history span there, those positions are as good as given up.

// maxMarks are kept, the latest. A box can check the older positions only once it has reached one of those, or by an anchor. Until then it refuses.
const maxMarks = 4

// A mark says that in the ledger that a client saw, one history span lasted from a position through another, at least.
type mark struct {
	object.HistorySpan
	// isShort is set if an earlier build has left only the head of the id.
	isShort bool
}

func latestFirst(a, b mark) int { return cmp.Compare(b.Through, a.Through) }

// differsFrom reports whether a mark is known not to be of the history span that has an id. Zero is an unknown one's.
func (m mark) differsFrom(id uint64) bool {
	return id != 0 && m.ID != id && !(m.isShort && m.ID>>tailBits == id>>tailBits)
}

// addMark keeps one mark for each history span.
func (v *Versions) addMark(m mark) {
	i := slices.IndexFunc(v.marks, func(known mark) bool { return !m.differsFrom(known.ID) })
	switch {
	case m.ID == 0:
	case i < 0:
		v.marks = append(v.marks, m)
	default:
		v.marks[i].From = min(v.marks[i].From, m.From)
		v.marks[i].Through = max(v.marks[i].Through, m.Through)
	}
}

// historyAt is zero unless a mark has the position.
func (v *Versions) historyAt(position object.Version) uint64 {
	for _, m := range v.marks {
		if m.From <= position && position <= m.Through && !m.isShort {
			return m.ID
		}
	}
	return 0
}

// MarkOwn says whose the positions are that this box has shown, by its own ledger or by its excerpts. It passes over those that another box has marked.
func (n Network) MarkOwn(shown *Versions) {
	if n.History == nil {
		return
	}
	foreseen := n.History.Foreseen() // before the position is read, since they are dropped once that has reached it
	reached := n.History.Position()
	for _, position := range shown.positions() {
		var own object.HistorySpan
		if i := slices.IndexFunc(foreseen, func(t object.HistorySpan) bool { return t.From <= position && position <= t.Through }); i >= 0 {
			own = foreseen[i]
		} else if position <= reached {
			own.From, own.ID = n.History.HistoryID(position)
		}
		own.Through = position
		if position != 0 && shown.historyAt(position) == 0 {
			shown.addMark(mark{HistorySpan: own})
		}
	}
}

// partsAt reports whether a mark is another ledger's, and gives the first position at which the two may differ.
// A box can't tell until it has got as far as the mark's history span, or has had an excerpt from then.
func (j *Jar) partsAt(m mark) (since object.Version, isRivals bool) {
	history := j.network.History
	if history == nil {
		return 0, false
	}
	position := history.Position()
	differsAt := func(at object.Version) bool {
		_, id := history.HistoryID(at)
		return m.From <= position && m.differsFrom(id)
	}
	overlaps := func(span object.HistorySpan) bool {
		return span.From <= m.Through && m.From <= span.Through && m.differsFrom(span.ID)
	}
	j.isAhead = j.isAhead || m.Through > position
	if differsAt(m.From) || m.Through > position && slices.ContainsFunc(history.Foreseen(), overlaps) {
		return history.Opening(m.From), true
	}
	return m.From, differsAt(min(m.Through, position))
}

func (j *Jar) isRivals(m mark) bool {
	_, isRivals := j.partsAt(m)
	return isRivals
}
