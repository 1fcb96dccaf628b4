package liveness

import (
	"sync/atomic"
	"time"
)

// A site-mate that has been late is put on trial: it is probed again and again, each time together
// with a few other peers, the controls. Whatever is wrong at this end delays the controls too, so a
// box that is itself slow condemns nobody.

const (
	// A delay up to nearTolerance is never held against a site-mate, since going round it costs
	// about that. A box in another site is allowed farTolerance and a round trip, which is what one
	// lost packet costs.
	nearTolerance = 20 * time.Millisecond
	farTolerance  = 50 * time.Millisecond
	// A probe is late if it passes the tolerance by outlierFactor times the delay of each of
	// Witnesses controls. One would not do: a stolen box that answered quickly could then discredit
	// all of its busy site-mates.
	outlierFactor = 4
	Witnesses     = 2
	// It must also pass it by peakFactor times their peaks. Among boxes that are equally busy, two
	// are often quick by chance.
	peakFactor = 2
	// No queue explains a delay of clearFactor times theirs.
	clearFactor = 2 * outlierFactor

	// A late probe adds one to a peer's score, and a prompt one takes one off. It is an outlier
	// from guiltyScore until it is back at zero. Meanwhile a late probe adds two, so it takes over
	// half of them to condemn a peer, and under a third to clear it.
	guiltyScore  = 5
	highestScore = 10
	// A verdict is upheld by upholdingProbes more that are late, in a row.
	upholdingProbes = 2
	// A delay of over longDelay lasts as long as several probes would, and counts twice. One pause
	// still delays only one probe.
	longDelay = 150 * time.Millisecond

	// An outlier stays one for at least leastSentence. That doubles with each relapse, up to
	// longestSentence, until the peer has been well for recordLife.
	leastSentence   = 5 * time.Second
	longestSentence = 5 * time.Minute
	recordLife      = 10 * time.Minute

	// Probes are TrialGap apart until there is a verdict. An outlier's are outlierGap apart, or
	// what keeps them to probeBytesPerS. That doubles with each that is late, up to mostBackoff
	// times.
	TrialGap       = 40 * time.Millisecond
	outlierGap     = 250 * time.Millisecond
	probeBytesPerS = 64 << 10
	mostBackoff    = 3
	// DiskGap is the time that a peer needs, from a first probe, to find that its disk is slow. The
	// controls are given that.
	DiskGap = UsualSync + 150*time.Millisecond
)

// Tolerance is the delay, beyond a round trip, that is never held against a peer.
func (p Path) Tolerance() time.Duration {
	if p.Far {
		return farTolerance + p.RTT
	}
	return nearTolerance
}

// ControlLimit is the longest delay of a control's that shows a peer's to be an outlier. It is
// negative if none would.
func (p Path) ControlLimit(delay time.Duration) time.Duration {
	return (delay - p.Tolerance()) / outlierFactor
}

// IsBusy reports whether a control's delay is a queue of which the peer's might be an unlucky case.
func (p Path) IsBusy(control, delay time.Duration) bool {
	return control > max(p.Tolerance(), delay/clearFactor)
}

// ControlDelay is what a control's answer counts for, given the control's Peak.
func ControlDelay(delay, peak time.Duration) time.Duration {
	return max(delay, peak*peakFactor/outlierFactor)
}

// A Trial weighs the probes of one peer. It touches no clock, and needs its owner's lock, but for
// Outlier and Upheld. The zero value is ready.
type Trial struct {
	score           int
	lateInRow       int
	outlier, upheld atomic.Bool
	sentence
}

// Outlier reports whether the peer has been found slow, and not yet cleared.
func (t *Trial) Outlier() bool { return t.outlier.Load() }

// Upheld reports whether the peer is an outlier, and has gone on being late since the verdict.
func (t *Trial) Upheld() bool { return t.upheld.Load() }

// Over reports whether the peer needs no more probes.
func (t *Trial) Over() bool { return t.score == 0 && !t.Outlier() }

// A Probe is one measurement of a peer that is on trial.
type Probe struct {
	Bytes int
	// Delay is the service time that it found, and Disk the part of that which the peer reported.
	Delay, Disk time.Duration
	// Late is whether enough controls were within the ControlLimit.
	Late bool
	// Busy is whether one of those IsBusy. Among such queues, a long delay counts only once.
	Busy bool
}

// LeastGap is how long to leave a peer after a probe, given its worst service time. A box that
// stalls for seconds, and runs briefly, must not be cleared within one run. But while it is late,
// its site-mates' readers are waiting for the verdict.
func (p Probe) LeastGap(worst time.Duration) time.Duration {
	const afterLate = 100 * time.Millisecond
	const afterPrompt = 500 * time.Millisecond
	if p.Late {
		return min(worst/2, afterLate)
	}
	return min(worst/2, afterPrompt)
}

func (p Probe) weight() int {
	if p.Delay > longDelay && !p.Busy {
		return 2
	}
	return 1
}

// Weigh takes the outcome of a probe. Unless mayCondemn is set, a verdict of guilty only ends the
// trial.
func (t *Trial) Weigh(p Probe, mayCondemn bool, now time.Time) {
	weight := p.weight()
	switch {
	case !p.Late:
		t.score = max(0, t.score-weight)
		t.lateInRow = 0
	case t.Outlier():
		t.score = min(highestScore, t.score+2*weight)
		t.lateInRow++
		t.upheld.Store(t.Upheld() || t.lateInRow >= upholdingProbes)
	default:
		t.score += weight
	}
	isGuilty := !t.Outlier() && t.score >= guiltyScore
	switch {
	case isGuilty && mayCondemn:
		t.pass(now)
		t.outlier.Store(true)
	case isGuilty, t.score == 0 && t.isServed(now):
		t.Drop(now)
	}
}

// Drop ends the trial, and clears the peer.
func (t *Trial) Drop(now time.Time) {
	if t.Outlier() {
		t.changedAt = now
	}
	t.outlier.Store(false)
	t.upheld.Store(false)
	t.score = 0
	t.lateInRow = 0
}

// Gap is how long to wait after a probe.
func (t *Trial) Gap(last Probe) time.Duration {
	switch {
	case !t.Outlier() && last.Disk > nearTolerance:
		return DiskGap
	case !t.Outlier():
		return TrialGap
	}
	gap := max(outlierGap, time.Duration(last.Bytes)*time.Second/probeBytesPerS)
	return gap << min(t.lateInRow, mostBackoff)
}
