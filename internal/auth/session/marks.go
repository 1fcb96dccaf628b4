package session

import (
	"cmp"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// Two ledgers may give the same numbers to different versions: after two forced recoveries that knew nothing of each other, or
// when all the voters were put back from a backup. So each cookie says whose its positions are, by the tenure of the highest.
// Two ledgers that have the same tenure at a position are the same up to there. To a box that has
// another tenure there, what the cookie has seen of that epoch is as good as given up.
//
// A mark is kept as two pairs, whose keys no name has. So it can't be parted from the positions that it speaks
// for, whatever answers are in flight and however few cookies the client keeps, and earlier builds pass it on.

const (
	// These begin the keys of a mark's pairs. The other digits are of the tenure's id.
	fromSign    = '!'
	throughSign = '~'
	// maxMarks bounds those of one cookie. It needs more than one only while they are ahead of the box that sets it.
	maxMarks = 3

	// epochSuffix comes before a recovery's id in the name of a cookie that earlier builds set. Its value is the epoch's first position.
	epochSuffix = ".epoch-"
	// maxFoundings is more forced recoveries than a network has in a cookie's life.
	maxFoundings = 16
)

// A mark says that in the ledger that a client saw, one tenure began at a position and lasted through another, at least.
type mark struct {
	tenure        string
	from, through object.Version
}

func isMarkKey(key string) bool { return key[0] == fromSign || key[0] == throughSign }

// tenureDigits has 18 bits of a tenure's id, which is a hash.
func tenureDigits(id uint64) string {
	return string([]byte{hashDigit(id, 1), hashDigit(id, 2), hashDigit(id, 3)})
}

func (v Versions) eachMark(yield func(mark) bool) {
	t := v.split()
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		if t.pairs[i] != throughSign {
			continue
		}
		m := mark{tenure: t.pairs[i+1:][:keyDigits-1], through: number(t.versionAt(i))}
		m.from = m.through // an earlier build may have folded the other pair away
		if at := t.find(string(fromSign) + m.tenure); at >= 0 {
			m.from = number(t.versionAt(at))
		}
		if !yield(m) {
			return
		}
	}
}

// withMarks folds what it must to make room for them.
func (v Versions) withMarks(marks []mark) Versions {
	if len(marks) == 0 {
		return v
	}
	t := v.split()
	for _, m := range marks {
		t, _ = t.holding(max(m.from, m.through))
	}
	for t.bytes()+2*len(marks)*t.pairWidth() > maxBytes {
		t = t.foldLowest()
	}
	for _, m := range marks {
		t = t.with(string(fromSign)+m.tenure, m.from).with(string(throughSign)+m.tenure, m.through)
	}
	return t.join()
}

// marksFor gives the marks of a cookie that takes the place of others, and has what this box has shown up to a position.
// Those of another ledger are left out, so the cookie of what was lost must go with it.
func (j *Jar) marksFor(shown object.Version, others ...Versions) (kept []mark) {
	history := j.network.History
	if history == nil {
		return nil
	}
	var marks []mark
	position := history.Position()
	shown = min(shown, position)
	if from, id := history.Tenure(shown); id != 0 {
		marks = append(marks, mark{tenure: tenureDigits(id), from: from, through: shown})
	}
	for _, v := range others {
		marks = slices.AppendSeq(marks, v.eachMark)
	}
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(b.through, a.through) })
	for _, m := range marks {
		_, isRivals := j.partsAt(m)
		if isRivals || slices.ContainsFunc(kept, func(k mark) bool { return k.tenure == m.tenure }) {
			continue
		}
		kept = append(kept, m)
		speaksForTheRest := m.through <= position && !history.GivenUp(m.through)
		if speaksForTheRest || len(kept) == maxMarks {
			break
		}
	}
	return kept
}

// partsAt reports whether a mark is another ledger's, and gives the first position at which the two may differ.
// A box that has not got as far as the mark's tenure can't tell.
func (j *Jar) partsAt(m mark) (since object.Version, isRivals bool) {
	history := j.network.History
	position := history.Position()
	differsAt := func(at object.Version) bool {
		_, id := history.Tenure(at)
		return id != 0 && tenureDigits(id) != m.tenure
	}
	switch {
	case m.from > position:
		return 0, false
	case differsAt(m.from):
		return history.Opening(m.from), true
	}
	return m.from, differsAt(min(m.through, position))
}

// rivalsSince gives the first of a cookie's positions that may be another ledger's, if any may.
func (j *Jar) rivalsSince(v Versions) (first object.Version, found bool) {
	consider := func(m mark) {
		if since, isRivals := j.partsAt(m); isRivals && (!found || since < first) {
			first = since
			found = true
		}
	}
	for m := range v.eachMark {
		consider(m)
	}
	for _, f := range j.foundings {
		consider(f.mark)
	}
	return first, found
}

// A founding is a mark that an earlier build set as a cookie of its own, and that speaks for all the others.
type founding struct {
	id   uint64
	mark mark
}

func (j *Jar) takeFounding(id, opening string) {
	position, positionErr := strconv.ParseUint(opening, suffixBase, 64)
	number, numberErr := strconv.ParseUint(id, suffixBase, 64)
	if positionErr == nil && numberErr == nil && len(j.foundings) < maxFoundings {
		at := object.Version(position)
		j.foundings = append(j.foundings, founding{id: number, mark: mark{tenure: tenureDigits(number), from: at, through: at}})
	}
}

// endRivalFoundings must go with the cookie of what was lost.
func (j *Jar) endRivalFoundings() (headers []string) {
	if j.network.History == nil {
		return nil
	}
	for _, f := range j.foundings {
		if _, isRivals := j.partsAt(f.mark); isRivals {
			headers = append(headers, j.name(epochSuffix+strconv.FormatUint(f.id, suffixBase))+ending)
		}
	}
	return headers
}
