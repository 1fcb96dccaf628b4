package follow

import (
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A round only brings a confirmation early: the leader's regular one comes within a second, and costs nothing more. So a trusted box
// has a budget for ordinary boxes' rounds, and tells each asker how long to rest before its next. The budget begins small, grows while it is
// used up, and is cut when the box's work waits for a processor. So a flood meets the limit before it meets Raft.

const (
	// A budget is in rounds a second. The most is what a full set of children can send.
	leastRoundRate = 1.0
	firstRoundRate = 4.0
	mostRoundRate  = maxChildren * float64(time.Second/roundGap)
	// roundBurst may be saved up, which is one for each site that follows a box.
	roundBurst = treeFanout
	// Each round that overdraws the budget adds quickGrowth to the rate, which doubles it in two seconds.
	// For cautionTime after a cut it adds slowGrowth, which takes twenty.
	quickGrowth = 0.35
	slowGrowth  = 0.035
	cautionTime = 2 * time.Minute
	// maxRest bounds the rest after a round that is granted, so that a box soon learns of a budget that has grown.
	maxRest = 10 * time.Second

	// A box is strained once its work runs strainedLateness late, as a mean of about latenessSamples. Each further sample quarters the rate.
	strainedLateness = 25 * time.Millisecond
	latenessSamples  = 4
	// sampleGap outlasts the lag that one pause leaves.
	sampleGap = 300 * time.Millisecond
	// strainTime is how long it then says so. Its children cost it less meanwhile, so it is no longer late.
	strainTime = 20 * time.Second
)

// A roundBudget is a token bucket whose rate follows what the box has time for.
type roundBudget struct {
	mu   sync.Mutex
	rate float64
	// tokens is as of counted. It is negative while askers have been given turns that are yet to come.
	tokens   float64
	counted  time.Time
	lateness time.Duration
	// strained is when the box's own lateness last cut the rate, and cut when anything did.
	strained, cut time.Time
	// overdrawn is when there was last a flood.
	overdrawn time.Time
}

// spend counts a round, and returns how long its sender must rest. For strainTime after a cut none of a flood's is granted, and they wait for the regular renewal.
func (b *roundBudget) spend(now time.Time) (rest time.Duration, isGranted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.cut) < strainTime && now.Sub(b.overdrawn) < strainTime {
		b.overdrawn = now
		return maxRest + rand.N(maxRest), false
	}
	earned := b.rate * now.Sub(b.counted).Seconds()
	b.tokens = max(min(b.tokens+earned, roundBurst)-1, -b.rate*maxRest.Seconds())
	b.counted = now
	if b.tokens >= 0 {
		return 0, true
	}
	b.overdrawn = now
	growth := quickGrowth
	if now.Sub(b.cut) < cautionTime {
		growth = slowGrowth
	}
	b.rate = min(b.rate+growth, mostRoundRate)
	return time.Duration(-b.tokens / b.rate * float64(time.Second)), true
}

// noteLateness takes how late this box's work runs. One pause is not enough for a cut.
func (b *roundBudget) noteLateness(late time.Duration, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lateness += (min(late, 3*strainedLateness) - b.lateness) / latenessSamples
	if b.lateness > strainedLateness {
		b.strained = now
		b.cutLocked(now)
	}
}

// hearStrain takes the word of a trusted box, at which this one's rounds end, that it is strained.
func (b *roundBudget) hearStrain(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cutLocked(now)
}

func (b *roundBudget) cutLocked(now time.Time) {
	b.rate = max(b.rate/4, leastRoundRate)
	b.cut = now
}

func (b *roundBudget) isStrained(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.strained) < strainTime
}

// gap is the least time between this box's own rounds, or its probes if it leads. Lateness stretches it, to four times roundGap at most.
func (b *roundBudget) gap() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return roundGap + 2*b.lateness
}

func (f *Follower) sampleLag() {
	now := int64(time.Since(f.freshnessProof.began))
	last := f.lagSampled.Load()
	if f.lag != nil && now-last >= int64(sampleGap) && f.lagSampled.CompareAndSwap(last, now) {
		f.NoteLateness(f.lag())
	}
}

// NoteLateness takes how late this box's work runs. Only a trusted box signs, so only its strain counts.
func (f *Follower) NoteLateness(late time.Duration) {
	if f.freshnessProof.trusted {
		f.budget.noteLateness(max(0, late), time.Now())
	}
}

// heedBudget takes what a trusted box's answer says of its budget. An ordinary box's word would let a thief hold up those below it.
func (f *Follower) heedBudget(box roster.Box, a answer) {
	now := time.Now()
	if a.Strained && f.freshnessProof.trusted {
		f.budget.hearStrain(now)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if box == f.parent {
		f.strainedParent = ""
		if a.Strained {
			f.strainedParent = box
		}
	}
	until := now.Add(time.Duration(a.RestMs) * time.Millisecond)
	if until.After(f.restUntil) {
		f.restUntil = until
	}
}

func (f *Follower) isParentStrainedLocked() bool {
	return f.parent != "" && f.parent == f.strainedParent
}

// patience is how old a confirmation gets before the prober looks elsewhere. Below a strained box, looking would only make all of them later.
func (f *Follower) patience() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isParentStrainedLocked() {
		return 2 * overdueAge
	}
	return overdueAge
}

// restLeft is how long it is until this box may ask for an early confirmation again. It is not positive if it may now.
func (f *Follower) restLeft() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.restUntil)
}
