package judge

import (
	"slices"
	"time"
)

// repair requires the floor to be whole within 60 s of a loss that could be known.
func (j *judge) repair(w *Write, lost Holding, until time.Duration, on func(t, lag time.Duration) []string) {
	mended := Forever
	for _, h := range j.holdings[w] {
		t := max(h.Certain.From, lost.Possible.To+time.Nanosecond)
		if Whole(on(t, 0)) {
			mended = min(mended, t)
		}
	}
	deadline := lost.Exposed + RepairedIn
	if deadline < min(mended, until) {
		// The clock stands still in each second in which a fault bars the repair. No fault starts it again.
		for t := lost.Exposed; t < min(deadline, until); t += time.Second {
			if !j.canRepair(lost.Box, on(t, 0), Span{t, t + time.Second}) {
				deadline += time.Second
			}
		}
	}
	if mended != Forever && mended <= deadline || deadline < until {
		j.require(Repaired, mended <= deadline, deadline, "%v lost its copy on %s at %.1f s, and at %.1f s was only on %v",
			w, lost.Box, lost.Possible.To.Seconds(), deadline.Seconds(), on(deadline, 0))
	}
}

// canRepair reports whether a box that lost its copy reaches a holder, and enough boxes to complete the floor.
// One that lost its disk must also have been able to catch up.
func (j *judge) canRepair(box string, holders []string, during Span) bool {
	inReach := func(other string) bool { return j.reaches(box, other, during) }
	var reached []string
	for other := range j.boxes {
		if inReach(other) {
			reached = append(reached, other)
		}
	}
	canCatchUp := len(reached) > len(j.boxes)/2 || !j.mayBeCatchingUp(box, during.From)
	return canCatchUp && slices.ContainsFunc(holders, inReach) && Whole(slices.Concat(holders, reached, []string{box}))
}
