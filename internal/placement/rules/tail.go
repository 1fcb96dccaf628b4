package rules

import (
	"math"
	"time"
)

// The job is the slowest hundredth of reads, so a wait costs what it adds to that. Saving a read
// from one step of waiting to the one below is worth most if few reads pass the step, since a few
// more such savings bring the p99 below it. It is worth next to nothing if most do. So in a cold
// or a very large network only the farthest misses are worth a guess, and as those are cured the
// nearer ones become so. The figures behind these constants are in journal/one-price.md.

const (
	// Waits are counted in waitSteps, of which the first is at firstWait and each is waitStep times the last.
	waitSteps = 12
	firstWait = 6 * time.Millisecond
	waitStep  = 1.3
	// A step that reachableShare of reads pass counts for half. It is above the hundredth that is the aim, since guesses lower
	// the share themselves, and since a start that spans two pieces is counted for both.
	reachableShare = 0.06
	// Saving any wait at all gains 1 for each secondsPerGain, so a guess that is nearly sure is made anywhere.
	secondsPerGain = 3
)

// A tail has the Cost of a wait at each step's lower edge, and at the last one's upper edge.
type tail [waitSteps + 1]Cost

// tail makes a wait cost the logarithm of how far it goes into steps that few reads pass.
func (a *Account) tail() (costs tail) {
	for i, longer := range a.Longer {
		crowding := float64(longer/(a.Reads+1)) / reachableShare
		costs[i+1] = costs[i] + Cost(math.Log(waitStep)/(1+crowding*crowding*crowding))
	}
	return costs
}

// costOf is what a guess gains by saving a wait.
func (t *tail) costOf(wait time.Duration) Cost {
	steps := math.Log(float64(max(1, wait))/float64(firstWait))/math.Log(waitStep) + 0.5
	steps = min(max(0, steps), waitSteps)
	below := min(int(steps), waitSteps-1)
	return t[below] + Cost(steps-float64(below))*(t[below+1]-t[below]) + Cost(wait.Seconds()/secondsPerGain)
}

func (a *Account) waited(wait time.Duration) {
	for i, step := 0, float64(firstWait); i < waitSteps && float64(wait) > step; i, step = i+1, step*waitStep {
		a.Longer[i]++
	}
}

// slow is the wait that reachableShare of reads pass. It lies within the steps, even if the counts don't fall from one to the next.
func (a *Account) slow() time.Duration {
	few := reachableShare * a.Reads
	steps := 0.0
	for i := 0; i+1 < waitSteps && a.Longer[i] > few; i++ {
		above := a.Longer[i] - few
		fall := a.Longer[i] - a.Longer[i+1]
		steps = float64(i) + float64(above/max(above, fall))
	}
	return time.Duration(float64(firstWait) * math.Pow(waitStep, steps))
}
