// Package rules is the rules by which copies clone, migrate, dissolve and go ahead
// of demand. It is pure: demand, delays and the time come in as arguments, and
// decisions go out, each with its reason. Package placer carries them out.
//
// Every rule trades in one currency, the Cost of making a reader wait.
package rules

import (
	"math"
	"time"
)

// A Cost is delay and link bytes in one unit. It is scaled so that a wait of parDelay
// costs as many units as it has milliseconds.
type Cost float64

const (
	// parDelay is a typical trip to a neighbouring site.
	parDelay = 20 * time.Millisecond
	// steepUntil is the multiple of parDelay at which WaitCost straightens out.
	steepUntil = 2
	// uplinkCostPerByte prices a megabyte between sites like ten trips to a neighbour. It decides
	// how much of a full disk goes to the starts of reads, and how much to what is read most.
	uplinkCostPerByte = 200.0 / 1e6
	// siteCostPerByte is lower because links inside a site are many and fast.
	siteCostPerByte = uplinkCostPerByte / 40
)

// WaitCost is the cost of one wait. The job is the slowest hundredth of reads, so it grows
// with the fourth power: one wait of 40 ms is as bad as sixteen of 20 ms. Beyond that a read
// is among the slowest whatever happens, and the cost grows only in proportion.
func WaitCost(wait time.Duration) Cost {
	x := float64(wait) / float64(parDelay)
	steep := min(x, steepUntil)
	return Cost(x * steep * steep * steep * float64(parDelay/time.Millisecond))
}

// waitFor is the inverse of WaitCost.
func waitFor(cost Cost) time.Duration {
	y := float64(cost / WaitCost(parDelay))
	return time.Duration(float64(parDelay) * max(math.Pow(y, 0.25), y/(steepUntil*steepUntil*steepUntil)))
}

// A Trip is what a read would take if this copy were not here.
type Trip struct {
	Delay time.Duration
	// Uplink is whether the bytes would have to come from another site.
	Uplink bool
}

// Saved is what a copy earns by serving bytes in place of the trip. starts is the share
// of one read's start that those bytes are: nobody waits on the later bytes' round trip.
func (t Trip) Saved(bytes int64, starts float64) Cost {
	perByte := siteCostPerByte
	if t.Uplink {
		perByte = uplinkCostPerByte
	}
	return Cost(starts)*WaitCost(t.Delay) + Cost(perByte*float64(bytes))
}

// Scales are placement's time scales. They all follow from one setting.
type Scales struct {
	// Idle is the longest that a copy above the floor outlives its last read.
	Idle time.Duration
}

// DefaultIdle outlasts the gap between two trains, or a half-time break.
const DefaultIdle = time.Hour

// HalfLife is how fast demand is forgotten. A single read has faded to nothing by Idle.
func (s Scales) HalfLife() time.Duration { return s.Idle / 8 }

// Review is how often every copy is looked at. It is a small part of Idle, so none outstays that.
func (s Scales) Review() time.Duration { return min(s.Idle/16, 15*time.Second) }

// A Tally is a sum that fades with a half-life. The zero Tally is empty.
type Tally struct {
	sum float64
	at  time.Duration
}

// At is what is left of the sum. Like every time in this package's arguments that is not
// a time.Time, now is measured from any fixed moment.
func (t Tally) At(now time.Duration, s Scales) float64 {
	return t.sum * math.Exp2(float64(t.at-now)/float64(s.HalfLife()))
}

// Add adds amount at the time now.
func (t *Tally) Add(amount float64, now time.Duration, s Scales) {
	// Hot copies are tallied many times a millisecond, when fading them would change nothing.
	if now-t.at > time.Millisecond || t.sum == 0 {
		t.sum, t.at = t.At(now, s), now
	}
	t.sum += amount
}

// PerSecond is the steady rate that would keep the tally where it is.
func (t Tally) PerSecond(now time.Duration, s Scales) float64 {
	return t.At(now, s) * math.Ln2 / s.HalfLife().Seconds()
}
