package session

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A box that is cut off through several elections has reached none of a cookie's marks, and so can't tell from them that the
// older positions are of its own ledger. So a whole that has dropped marks also has anchors. An anchor says that the box which wrote the whole
// had checked every position up to some point, and names its history span there. A box with the same span there has the same ledger so far.
//
// Anchors only ever spare a refusal. They are never passed on: each box writes its own, as far as it has checked the cookie itself. So one
// can't come to cover a position that another ledger's box has added since.

const (
	// The latest history spans have anchors, and so have the longest before those, in one of which a longer cut most likely began.
	latestAnchors  = 8
	longestAnchors = 4
	// maxSpansWalked bounds the work of an answer.
	maxSpansWalked = 128
	// As text, anchors are a digit for the width of their positions, and then each one's digest of an id, and its position.
	anchorIDDigits = 8
)

// Anchors is the text of those that this box can give for what the client has seen. It is empty unless marks are dropped.
func (j *Jar) Anchors() string {
	marks := j.Seen.marks
	if j.network.History == nil || len(marks) < maxMarks {
		return ""
	}
	slices.SortFunc(marks, latestFirst)
	spans := j.spansUpTo(min(max(marks[maxMarks-1].From, 1)-1, j.checked()))
	if len(spans) == 0 {
		return ""
	}
	if len(spans) > latestAnchors+longestAnchors {
		slices.SortStableFunc(spans[latestAnchors:], func(a, b object.HistorySpan) int { return cmp.Compare(b.Through-b.From, a.Through-a.From) })
		spans = spans[:latestAnchors+longestAnchors]
	}
	width := widthOf(spans[0].Through)
	text := []byte{digits[width]}
	for _, span := range spans {
		text = spell(spell(text, digestOf(span.ID), anchorIDDigits), uint64(span.Through), width)
	}
	return string(text)
}

// spansUpTo lists this box's history spans that have any of the client's positions, from some point back.
func (j *Jar) spansUpTo(through object.Version) (spans []object.HistorySpan) {
	positions := j.Seen.positions()
	slices.Sort(positions)
	for range maxSpansWalked {
		below, _ := slices.BinarySearch(positions, through+1)
		if below == 0 || positions[below-1] == 0 {
			break
		}
		highest := positions[below-1]
		from, id := j.network.History.HistoryID(through)
		if id == 0 || from == 0 { // as where a recovery gave positions up
			through = min(highest, through-1)
			continue
		}
		if from <= highest {
			spans = append(spans, object.HistorySpan{ID: id, From: from, Through: through})
		}
		through = from - 1
	}
	return spans
}

// checked is how far this box can tell whether the client's positions are of its own ledger.
func (j *Jar) checked() (through object.Version) {
	history := j.network.History
	position := history.Position()
	if j.reach <= position {
		return position
	}
	if j.anchors == "" {
		return 0
	}
	size := anchorIDDigits + digit(j.anchors[0])
	rest := j.anchors[1:]
	for i := 0; i < latestAnchors+longestAnchors && len(rest) >= size; i++ {
		at := min(number(rest[anchorIDDigits:size]), position)
		if _, id := history.HistoryID(at); id != 0 && digestOf(id) == uint64(number(rest[:anchorIDDigits])) {
			through = max(through, at)
		}
		rest = rest[size:]
	}
	return through
}

// digestOf keeps as much of an id as an anchor has. Every bit of the id bears on it.
func digestOf(id uint64) uint64 { return id * goldenRatio >> (64 - anchorIDDigits*digitBits) }
