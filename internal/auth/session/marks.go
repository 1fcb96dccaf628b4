package session

import (
	"cmp"
	"math/bits"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// Two ledgers may give the same numbers to different versions: after two forced recoveries that knew nothing of each other, or
// when all the voters were put back from a backup. So each cookie says whose its positions are, by the tenure of the highest.
// Two ledgers that have the same tenure at a position are the same up to there. To a box that has
// another tenure there, what the cookie has seen of that epoch is as good as given up.
//
// A mark is kept as a run of pairs, whose keys no name has. So it can't be parted from the positions that it speaks
// for, whatever answers are in flight and however few cookies the client keeps, and earlier builds pass it on.
// The first two have its positions, and the head of the tenure's id in their keys. That is all that earlier builds set or read.
// The others have its tail, in their keys and their numbers. Every build takes a number for a position, so those stay below the mark's own.
//
// A burst may leave a browser with a small part for each answer, and a proxy takes only so many bytes of them. So such a part's
// tail takes no room: it is in the cookie's name, as the bits in which that differs from the hash of the value.

const (
	// These begin the keys of a mark's pairs. The other digits are of the tenure's id.
	fromSign    = '!'
	throughSign = '~'
	// An id's head is as much as a key holds.
	keyBits  = (keyDigits - 1) * digitBits
	tailBits = 64 - keyBits
	// maxMarks bounds those of one cookie. It needs more than one only while they are ahead of the box that sets it.
	maxMarks = 3

	// epochSuffix comes before a recovery's id in the name of a cookie that earlier builds set. Its value is the epoch's first position.
	epochSuffix = ".epoch-"
	// maxFoundings is more forced recoveries than a network has in a cookie's life.
	maxFoundings = 16
)

// A mark says that in the ledger that a client saw, one tenure began at a position and lasted through another, at least.
type mark struct {
	object.Tenure
	// isShort is set if an earlier build has left only the head of the id.
	isShort bool
}

func isMarkKey(key string) bool { return key[0] == fromSign || key[0] == throughSign }

// mayName reports whether a mark may be of the tenure that has an id.
func (m mark) mayName(id uint64) bool {
	return m.ID == id || m.isShort && m.ID>>tailBits == id>>tailBits
}

// numberBits is how much of the tail a pair's number can have.
func (m mark) numberBits() int { return bits.Len64(uint64(m.Through) >> 1) }

// markKey spells the low bits of a piece of an id.
func markKey(sign byte, piece uint64) string {
	piece <<= tailBits
	return string([]byte{sign, hashDigit(piece, 1), hashDigit(piece, 2), hashDigit(piece, 3)})
}

// pieceAt undoes markKey, for the pair at an offset.
func (t table) pieceAt(pair int) uint64 { return uint64(number(t.pairs[pair+1:][:keyDigits-1])) }

func (t table) hasSignAt(pair int, sign byte) bool {
	return pair < len(t.pairs) && t.pairs[pair] == sign
}

// spell gives a mark's pairs. The table must be wide enough.
func (t table) spell(m mark) string {
	pair := func(sign byte, piece uint64, n object.Version) string {
		_, text := t.holding(n)
		return markKey(sign, piece) + text
	}
	pairs := pair(fromSign, m.ID>>tailBits, m.From) + pair(throughSign, m.ID>>tailBits, m.Through)
	for done := 0; done < tailBits && !m.isShort; done += keyBits + m.numberBits() {
		piece := m.ID % (1 << tailBits) >> done
		pairs += pair(fromSign, piece, object.Version(piece>>keyBits%(1<<m.numberBits())))
	}
	return pairs
}

func (v Versions) eachMark(yield func(mark) bool) {
	t := v.split()
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		if t.pairs[i] == throughSign && !yield(t.markAt(i)) {
			return
		}
	}
}

// markAt reads the mark whose second pair is at an offset. An earlier build may have moved the others, or folded them away.
func (t table) markAt(second int) (m mark) {
	head := t.pieceAt(second)
	m.ID = head << tailBits
	m.Through = number(t.versionAt(second))
	m.From = m.Through
	if first := second - t.pairWidth(); first >= 0 && t.hasSignAt(first, fromSign) && t.pieceAt(first) == head {
		m.From = number(t.versionAt(first))
	} else if moved := t.find(markKey(fromSign, head)); moved >= 0 {
		m.From = number(t.versionAt(moved))
	}
	var tail uint64
	pair := second
	for done := 0; done < tailBits; done += keyBits + m.numberBits() {
		pair += t.pairWidth()
		beginsAnother := t.hasSignAt(pair+t.pairWidth(), throughSign)
		if !t.hasSignAt(pair, fromSign) || beginsAnother {
			m.isShort = true
			return m
		}
		tail |= (uint64(number(t.versionAt(pair)))<<keyBits | t.pieceAt(pair)) << done
	}
	m.ID |= tail % (1 << tailBits)
	return m
}

// withMarks replaces v's own, and folds what it must to make room.
func (v Versions) withMarks(marks []mark) Versions {
	if len(marks) == 0 {
		return v
	}
	t := v.split().withoutMarks()
	for _, m := range marks {
		t, _ = t.holding(max(m.From, m.Through))
	}
	var pairs string
	for _, m := range marks {
		pairs += t.spell(m)
	}
	for t.bytes()+len(pairs) > maxBytes {
		t = t.foldLowest()
	}
	t.pairs += pairs
	return t.join()
}

// onlyMark is false unless v has just one.
func (v Versions) onlyMark() (only mark, ok bool) {
	count := 0
	for m := range v.eachMark {
		only = m
		count++
	}
	return only, count == 1
}

// smallPart gives the name and the value under which some news is set.
func (j *Jar) smallPart(marked Versions) (name string, value Versions) {
	m, ok := marked.onlyMark()
	tail := m.ID % (1 << tailBits)
	if !ok || tail == 0 {
		return j.nameOf(marked), marked
	}
	m.isShort = true
	value = marked.withMarks([]mark{m})
	return j.partName(hash(string(value)) ^ tail), value
}

// withTailFrom undoes smallPart, given the end of the cookie's name. Any other part is named by its hash alone.
func (v Versions) withTailFrom(suffix string) Versions {
	m, ok := v.onlyMark()
	if !ok || !m.isShort {
		return v
	}
	number, err := strconv.ParseUint(suffix[1:], suffixBase, 64)
	tail := number ^ hash(string(v))
	if err != nil || tail == 0 || tail>>tailBits != 0 {
		return v
	}
	m.ID |= tail
	m.isShort = false
	return v.withMarks([]mark{m})
}

func (t table) withoutMarks() table {
	var pairs []byte
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		if !isMarkKey(t.pairs[i:]) {
			pairs = append(pairs, t.pairs[i:][:t.pairWidth()]...)
		}
	}
	t.pairs = string(pairs)
	return t
}

// Marked says whose positions this box has shown, for another that will set the cookies and may not have got as far.
func (n Network) Marked(shown Versions) Versions {
	j := Jar{network: n, Shown: shown}
	return shown.withMarks(j.marksFor(shown.Highest()))
}

// marksFor gives the marks of a cookie that takes the place of others, and has what this box has shown up to a position, if that is not zero.
// The others' marks of another ledger are left out, so the cookie of what was lost must go with it.
func (j *Jar) marksFor(shown object.Version, others ...Versions) (kept []mark) {
	history := j.network.History
	if history == nil {
		return nil
	}
	var marks []mark
	if shown != 0 {
		marks = j.marksOfLoans() // before the position is read, since a loan is dropped once that has reached it
		for m := range j.Shown.eachMark {
			if _, isRivals := j.partsAt(m); isRivals && len(kept) < maxMarks-1 {
				kept = append(kept, m) // the cookie of what was lost has yet to hear of these
			}
			marks = append(marks, m)
		}
	}
	position := history.Position()
	shown = min(shown, position)
	if from, id := history.Tenure(shown); id != 0 {
		marks = append(marks, mark{Tenure: object.Tenure{ID: id, From: from, Through: shown}})
	}
	for _, v := range others {
		marks = slices.AppendSeq(marks, v.eachMark)
	}
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(b.Through, a.Through) })
	for _, m := range marks {
		_, isRivals := j.partsAt(m)
		if isRivals || slices.ContainsFunc(kept, func(k mark) bool { return k.mayName(m.ID) || m.mayName(k.ID) }) {
			continue
		}
		kept = append(kept, m)
		speaksForTheRest := m.Through <= position && !history.GivenUp(m.Through)
		if speaksForTheRest || len(kept) == maxMarks {
			break
		}
	}
	return kept
}

// marksOfLoans speak for a version that is shown on a lender's word, ahead of the box's own ledger.
func (j *Jar) marksOfLoans() (marks []mark) {
	highest := j.Shown.Highest()
	for _, lent := range j.network.History.Lent() {
		if lent.From <= highest && highest <= lent.Through {
			lent.Through = highest
			marks = append(marks, mark{Tenure: lent})
		}
	}
	return marks
}

// partsAt reports whether a mark is another ledger's, and gives the first position at which the two may differ.
// A box that has not got as far as the mark's tenure can't tell.
func (j *Jar) partsAt(m mark) (since object.Version, isRivals bool) {
	history := j.network.History
	position := history.Position()
	differsAt := func(at object.Version) bool {
		_, id := history.Tenure(at)
		return id != 0 && !m.mayName(id)
	}
	switch {
	case m.From > position:
		return 0, false
	case differsAt(m.From):
		return history.Opening(m.From), true
	}
	return m.From, differsAt(min(m.Through, position))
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
		consider(f)
	}
	return first, found
}

// takeFounding reads a mark that an earlier build set as a cookie of its own, and that speaks for all the others.
func (j *Jar) takeFounding(id, opening string) {
	position, positionErr := strconv.ParseUint(opening, suffixBase, 64)
	number, numberErr := strconv.ParseUint(id, suffixBase, 64)
	if positionErr == nil && numberErr == nil && len(j.foundings) < maxFoundings {
		at := object.Version(position)
		j.foundings = append(j.foundings, mark{Tenure: object.Tenure{ID: number, From: at, Through: at}})
	}
}

// endRivalFoundings must go with the cookie of what was lost.
func (j *Jar) endRivalFoundings() (headers []string) {
	if j.network.History == nil {
		return nil
	}
	for _, f := range j.foundings {
		if _, isRivals := j.partsAt(f); isRivals {
			headers = append(headers, j.name(epochSuffix+strconv.FormatUint(f.ID, suffixBase))+ending)
		}
	}
	return headers
}
