package proof

import (
	"slices"
	"time"
)

const (
	// Two monotonic clocks differ by one part in driftDivisor at most. That is twenty times what NTP slews one by.
	driftDivisor = 100
	// maxClocks is more than the voters. A clock that has been forgotten costs one more challenge.
	maxClocks = 8
)

// A calibration says that another box's clock read reading no sooner than this box's read notBefore.
type calibration struct {
	clock     uint64
	reading   time.Duration
	notBefore time.Time
}

// place gives the earliest that this box's clock can have read, when the other had some reading.
func (c calibration) place(reading time.Duration) time.Time {
	elapsed := reading - c.reading
	return c.notBefore.Add(elapsed - elapsed.Abs()/driftDivisor)
}

// Clocks relates trusted boxes' clocks to this box's own. The zero value knows none.
type Clocks struct {
	known []calibration // the least lately calibrated first
}

// Calibrate learns from a genuine statement, which answers a challenge that was drawn at some time.
func (cs *Clocks) Calibrate(s Statement, drawn time.Time) {
	best := calibration{clock: s.Clock, reading: s.Challenged, notBefore: drawn}
	i := cs.index(s.Clock)
	if i >= 0 {
		earlier := cs.known[i]
		if earlier.place(s.Challenged).After(drawn) { // this challenge was the slower on its way
			best = earlier
		}
		cs.known = slices.Delete(cs.known, i, i+1)
	}
	if len(cs.known) == maxClocks {
		cs.known = slices.Delete(cs.known, 0, 1)
	}
	cs.known = append(cs.known, best)
}

// Place gives a moment on this box's clock at which a statement's position still covered everything committed.
// It is zero if the signer's clock is unknown.
func (cs *Clocks) Place(s Statement) time.Time {
	i := cs.index(s.Clock)
	if i < 0 {
		return time.Time{}
	}
	return cs.known[i].place(s.Complete)
}

// Forget drops what is known of a clock.
func (cs *Clocks) Forget(clock uint64) {
	cs.known = slices.DeleteFunc(cs.known, func(c calibration) bool { return c.clock == clock })
}

func (cs *Clocks) index(clock uint64) int {
	return slices.IndexFunc(cs.known, func(c calibration) bool { return c.clock == clock })
}
