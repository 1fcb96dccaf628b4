package liveness

import "time"

// A trial finds the one slow box among many. When a third of a site is short of CPU there is no outlier, but each of those
// boxes knows of itself, by its own lag.

const (
	// A box is late from LateLag on, which is more than any other holder would add to a read.
	LateLag = 50 * time.Millisecond
	// It is busy from busyLag on. One that is not has room for another's work.
	busyLag = LateLag / 5
	// A look that finds so much lag adds one to a score, and any other takes one off. The box is so from strainedScore until that is
	// back at zero. One pause, however long, is seen by two looks at most.
	strainedScore = 5
	mostStrain    = 2 * strainedScore
)

// A Strain weighs a box's own lag. It touches no clock, and needs its owner's lock. The zero value is that of an idle box.
type Strain struct {
	busy, late lasting
	isAside    bool
	sentence
}

// lasting is a condition that has been seen more often than not.
type lasting struct {
	score int
	holds bool
}

func (l *lasting) note(isSeen bool) {
	if isSeen {
		l.score = min(l.score+1, mostStrain)
	} else {
		l.score = max(l.score-1, 0)
	}
	l.holds = l.score >= strainedScore || l.holds && l.score > 0
}

// Look takes the lag, about twice a second, and whether enough site-mates have room for this box's roles.
func (s *Strain) Look(lag time.Duration, mayBeSpared bool, now time.Time) {
	s.busy.note(lag >= busyLag)
	s.late.note(lag >= LateLag)
	isDue := s.Late() && mayBeSpared
	if isDue && !s.isAside {
		s.pass(now)
	}
	s.isAside = isDue || !s.isServed(now)
}

// Busy reports whether the box has lately had no time to spare.
func (s *Strain) Busy() bool { return s.busy.holds }

// Late reports whether it has lately kept its work waiting.
func (s *Strain) Late() bool { return s.late.holds }

// Aside reports whether it should give up its roles. That may cure the lag, so it has a least time, which doubles with each relapse.
func (s *Strain) Aside() bool { return s.isAside }
