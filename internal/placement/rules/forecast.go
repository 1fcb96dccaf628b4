package rules

import (
	"math"
	"math/bits"
)

// The forecast of a piece's read rate starts from its own count over its own lifetime, and corrects that by what became
// of pieces like it: those of its size, as often and as lately read, and as much and as lately talked of by the same neighbour.
// So it learns by itself that a live segment is dead after a minute, that a crawler doesn't come back, and which
// neighbour's readers are about to arrive by train.
//
// It is a logistic regression on cases and controls. Each read is a case, and entries drawn at random are its
// controls. The odds that an entry is a case are then its rate, over that of being drawn.

const (
	controlsPerRead = 2
	// Each trait has up to traitCells values, each with a weight.
	traitCells = 1024
	// A weight moves as if it had firstEvidence behind it at first, and never more than mostEvidence, so that it keeps adapting.
	firstEvidence = 5
	mostEvidence  = 400
	// Before any correction, a piece is credited with priorReads, and with newsReads for each report from another site.
	priorReads = 0.1
	newsReads  = 0.2
	// supersededShare of its reads are expected of a version that has a successor.
	supersededShare = 1.0 / 16
	// firstStretch is the nearest future, in reads, that an outlook tells from the rest.
	firstStretch = 16.0
	// A guess is given leastSoonReads to pay, or soonShare of the box's experience if that is more. Whatever will be worth fetching
	// is best fetched early, so a new box is no more timid than one that has run for an hour.
	leastSoonReads = 256
	soonShare      = 1.0 / 8
)

type weight struct{ Log, Evidence float32 }

type forecast struct{ Weights [traits][traitCells]weight }

// log2 and log4 put a count in a bucket: zero has its own.
func log2(n float32, most int) int { return min(most, bits.Len32(uint32(min(n, 1<<30)))) }
func log4(n tick) int              { return min(15, (bits.Len32(uint32(n))+1)/2) }

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// The traits of an entry.
const (
	// traitHistory is what kind of piece it is, how often it has been read, and how lately.
	traitHistory = iota
	// traitOverdue is how many reads it has gone without, at the rate that it had. For a new name with no read yet, it is its age.
	traitOverdue
	// traitSize and traitNews, the count of other sites' reports, say most of a piece that has hardly been read here. A large catalogue is mostly those.
	traitSize
	traitNews
	// From traitKin on are two for each kinship, if it has not been read here.
	traitKin
	// traitNewsAge is how lately another site said that it was reading it, and traitReporter which site that was.
	traitNewsAge = iota + 2*kinships - 1
	traitReporter
	// traitFolder is its folder, if it has not been read here: a site has its own tastes.
	traitFolder
	traits
)

// describe gives an entry's traits, and the rate that its counts alone suggest, as they are now.
func (t *Table) describe(e *entry) (cells [traits]int, rate float64) {
	kind := e.kind()
	cells[traitSize] = (kind<<1|oneIf(e.reads > 0))<<4 | log4(tick(e.bytes>>10))
	cells[traitNews] = (kind<<2|log2(e.reads+0.5, 3))<<3 | log2(e.news, 7)
	if e.news > 0 && e.reads == 0 {
		cells[traitReporter] = 1 + int(e.reporter)
	}
	if e.reads == 0 {
		cells[traitFolder] = 1 + int(e.kin[inFolder])%(traitCells-1)
	}
	if e.reads == 0 && e.index == 0 {
		t.families.describe(e, cells[traitKin:])
	}
	rate = t.describeAt(e, t.clock, &cells)
	return cells, rate
}

func (e *entry) kind() int { return oneIf(e.tiled)<<2 | oneIf(e.lead)<<1 | oneIf(e.index > 0) }

// describeAt sets the traits that change with time, and gives the rate, as they will be at a moment if the entry isn't read before.
func (t *Table) describeAt(e *entry, at tick, cells *[traits]int) (rate float64) {
	life := at - e.born
	quiet := life
	if e.reads > 0 {
		quiet = at - e.read
	}
	cells[traitHistory] = (e.kind()<<3|log2(e.reads+0.5, 7))<<4 | log4(quiet)
	cells[traitOverdue] = 0
	if e.reads >= 2 && quiet < life {
		cells[traitOverdue] = 1 + log2(e.reads*float32(quiet)/float32(life-quiet), 10)
	}
	if e.isNewName && e.reads == 0 {
		cells[traitOverdue] = (1 + log4(quiet)) << 5
	}
	cells[traitOverdue] |= oneIf(e.superseded) << 4
	if e.news > 0 {
		cells[traitNewsAge] = oneIf(e.reads > 0)<<5 | (1 + log4(at-e.told))
	}
	rate = (float64(e.reads) + priorReads + newsReads*float64(e.news)) / float64(int(life)+len(t.entries))
	if e.superseded {
		rate *= supersededShare
	}
	return rate
}

// correction is what the rate of an entry with some traits is multiplied by.
func (f *forecast) correction(cells *[traits]int) float64 {
	var sum float32
	for trait, cell := range cells {
		sum += f.Weights[trait][cell].Log
	}
	return math.Exp(float64(sum))
}

// learn takes an entry that is about to be read, or one that was drawn at random.
func (f *forecast) learn(t *Table, e *entry, read bool) {
	cells, rate := t.describe(e)
	odds := rate * f.correction(&cells) * float64(len(t.entries)) / controlsPerRead
	p := float32(odds / (1 + odds))
	for trait, cell := range cells {
		w := &f.Weights[trait][cell]
		w.Evidence = min(mostEvidence, w.Evidence+p*(1-p))
		w.Log += (float32(oneIf(read)) - p) / (firstEvidence + w.Evidence)
	}
}

// An outlook is what the forecast expects of an entry.
type outlook struct {
	// rate is averaged over whichever stretch from now makes it highest.
	rate float64
	// reads are expected in all, and soon of them within the time that a guess is given to pay.
	reads, soon float64
}

// outlook looks as far ahead as the box has behind it, and no further than the version is likely to stay the newest.
func (t *Table) outlook(e *entry) (o outlook) {
	horizon := min(t.counted, t.memory())
	soon := max(leastSoonReads, soonShare*horizon)
	if e.lasted != 0 {
		lasts := float64(max(e.lasted, uint32(t.clock-e.published)))
		horizon = min(horizon, lasts)
		soon = min(soon, lasts)
	}
	if horizon == 0 {
		return o
	}
	cells, _ := t.describe(e)
	var corrected [traits]int
	correction := 0.0
	// The stretches grow as the traits' buckets do. An entry that has long been quiet stays in its buckets for most of them.
	for from, to := 0.0, firstStretch; from < max(horizon, soon); from, to = to, 4*to {
		to = min(to, max(horizon, soon))
		rate := t.describeAt(e, t.clock+tick((from+to)/2), &cells)
		if from == 0 || cells != corrected {
			corrected = cells
			correction = t.forecast.correction(&cells)
		}
		rate *= correction
		o.soon += rate * math.Dim(min(to, soon), from)
		o.reads += rate * math.Dim(min(to, horizon), from)
		o.rate = max(o.rate, o.reads/min(to, horizon))
	}
	return o
}
