package rules

// One box sees too few reads to learn quickly, and a new one has seen none. So boxes ask each other
// for what they have learned, and take the mean of it and their own, by the evidence behind each.
// Asking twice changes little, so nobody needs to know whose lessons have come by whom.

const (
	// A box asks whenever its reads have grown by one in growthPerAsk, but after no fewer than
	// leastReadsPerAsk and no more than mostReadsPerAsk.
	growthPerAsk     = 8
	leastReadsPerAsk = 64
	mostReadsPerAsk  = 8192
	// mostWeight is more than any honest lesson has: a trait that makes a rate 3,000 times larger.
	mostWeight = 8
	// sharedTraits are those that mean the same in any site.
	sharedTraits = traitReporter
	// MaxLessons is the most that a box can have learned.
	MaxLessons = sharedTraits*traitCells + int(hintKinds)*(1+grades)
)

// A Lesson is one thing that a box has learned, and how sure it is.
type Lesson struct {
	// Place counts through the weights of the shared traits, and then the records of the hints.
	Place           uint16
	Value, Evidence float32
}

// recordAt finds the record that has a place after the weights'.
func (h *hints) recordAt(place int) *record {
	place -= sharedTraits * traitCells
	hint := place / (1 + grades)
	grade := place % (1 + grades)
	if grade == grades {
		return &h.Kinds[hint]
	}
	return &h.Grades[hint][grade]
}

// Lessons lists what another box could use of what this one has learned.
func (t *Table) Lessons() (lessons []Lesson) {
	for place := range MaxLessons {
		l := Lesson{Place: uint16(place)}
		if place < sharedTraits*traitCells {
			w := t.forecast.Weights[place/traitCells][place%traitCells]
			l.Value = w.Log
			l.Evidence = w.Evidence
		} else if r := t.hints.recordAt(place); r.Given > 0 {
			l.Value = r.Followed / r.Given
			l.Evidence = r.Given
		}
		if l.Evidence > 0 {
			lessons = append(lessons, l)
		}
	}
	return lessons
}

// Learn takes another box's lessons. Any figures are safe, and false ones are unlearned as reads come.
func (t *Table) Learn(lessons []Lesson) {
	for _, l := range lessons {
		place := int(l.Place)
		isSound := l.Evidence > 0 && l.Evidence <= mostEvidence && l.Value >= -mostWeight && l.Value <= mostWeight
		switch {
		case !isSound || place >= MaxLessons:
		case place < sharedTraits*traitCells:
			w := &t.forecast.Weights[place/traitCells][place%traitCells]
			w.Log, w.Evidence = l.mean(w.Log, w.Evidence)
		default:
			t.hints.recordAt(place).learn(l)
		}
	}
}

// mean gives the value that a lesson and a box's own suggest together, and the evidence for it.
func (l Lesson) mean(value, evidence float32) (_, _ float32) {
	return value + (l.Value-value)*l.Evidence/(l.Evidence+evidence), max(evidence, (evidence+l.Evidence)/2)
}

// learn takes a lesson only from a box that has given more hints, since sites' readers differ.
func (r *record) learn(l Lesson) {
	if l.Evidence <= r.Given {
		return
	}
	l.Value = min(1, max(0, l.Value))
	share, given := l.mean(r.Followed/max(1, r.Given), r.Given)
	*r = record{Given: given, Followed: share * given}
}

// ReadsPerAsk is how many more reads should come before the box asks for lessons again.
func (t *Table) ReadsPerAsk() int64 {
	return min(max(t.Reads()/growthPerAsk, leastReadsPerAsk), mostReadsPerAsk)
}
