package intake

import (
	"math"
	"time"
)

const (
	// reviewEvery is how often a line's length is judged.
	reviewEvery = time.Second
	// rateMemory is about how far back a line's rate is averaged.
	rateMemory = 3 * time.Second
	// An overloaded line holds what it serves in briskWait. A slow one may hold up to fewWaiters if
	// it serves them in longWait, and leastWaiters in any case, since so few cost the box nothing.
	briskWait    = 1500 * time.Millisecond
	longWait     = 15 * time.Second
	fewWaiters   = 256
	leastWaiters = 32
	// A line that is too long, and has grown by a tenth at mostGrowths reviews, is overloaded.
	// A wide import is not: its line is long from the start, and then stays as it is.
	mostGrowths = 4
	// A line is also overloaded once it is too long, and mostQuitters clients have given up in it.
	mostQuitters = 32
	// calmAfter is how long after its last refusal an overload ends.
	calmAfter = 2 * time.Second
	// promptRefusals is how many a line gives at once between two reviews. They cost a fifth of a
	// core. The rest take refusalPause, or clients that retry at once would take all of the CPU.
	promptRefusals = 2000
	refusalPause   = time.Second
)

// A line is all the short uploads that wait, or all the long ones. It tells a burst, which may
// wait its turn, from an overload, which would only wait for longer and longer.
type line struct {
	waiting, queues int
	// perSecond is how fast uploads have lately ended.
	perSecond float64
	// ended, refused and peak count from reviewedAt.
	reviewedAt           time.Time
	ended, refused, peak int
	// These count from when the line was last short enough. mark is its length at the last growth.
	growths, mark, quitters int

	isOverloaded bool
	refusedAt    time.Time
}

// capacity is how many may wait in an overload.
func (l *line) capacity() int {
	slow := min(fewWaiters, l.perSecond*longWait.Seconds())
	return int(max(leastWaiters, slow, l.perSecond*briskWait.Seconds()))
}

// queueLimit shares the capacity out, so that a flood of one bucket leaves room for another's
// uploads.
func (l *line) queueLimit(isNewQueue bool) int {
	if isNewQueue {
		return l.capacity() / (l.queues + 1)
	}
	return l.capacity() / max(1, l.queues)
}

// review judges the line, if that is due. It reports whether an overload has begun.
func (l *line) review(now time.Time) (hasBegun bool) {
	elapsed := now.Sub(l.reviewedAt)
	if elapsed < reviewEvery {
		return false
	}
	kept := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
	l.perSecond = kept*l.perSecond + (1-kept)*float64(l.ended)/elapsed.Seconds()
	wasOverloaded := l.isOverloaded
	l.judge(now)
	l.reviewedAt = now
	l.ended = 0
	l.refused = 0
	l.peak = l.waiting
	return l.isOverloaded && !wasOverloaded
}

func (l *line) judge(now time.Time) {
	if l.isOverloaded || l.waiting <= l.capacity() {
		l.isOverloaded = l.isOverloaded && now.Sub(l.refusedAt) < calmAfter
		l.growths = 0
		l.mark = 0
		l.quitters = 0
		return
	}
	if l.peak > l.mark+l.mark/10 {
		l.growths++
		l.mark = l.peak
	}
	l.isOverloaded = l.growths >= mostGrowths && l.waiting > 2*l.capacity() || l.quitters >= mostQuitters
}

// noteRefusal returns how long the refusal must wait.
func (l *line) noteRefusal(now time.Time) (pause time.Duration) {
	l.refusedAt = now
	l.refused++
	if l.refused > promptRefusals {
		return refusalPause
	}
	return 0
}
