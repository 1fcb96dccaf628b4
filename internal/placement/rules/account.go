package rules

import (
	"math"
	"time"
)

const (
	// A wait is slow if only slowShare of reads pass it. The aim is a hundredth, but a start that spans two pieces is counted
	// for both. And a line that is too high keeps itself there, since the misses below it then seem to cost nothing.
	slowShare = 0.08
	// waitMemory is how many of a box's reads that is judged by.
	waitMemory = 1024
	// pooledBoxes is how many boxes' accounts the neighbourhood's counts for, beside the box's own. So a box pays
	// nearly the same price as its neighbours, but feels its own spending before they have heard of it.
	pooledBoxes = 32
	// mostPooledNeed is how many times a box's own need the neighbourhood's counts for at most.
	mostPooledNeed = 5
	// Waits are counted in waitSteps, of which the first ends at firstWait and each is waitStep times the last.
	waitSteps = 12
	firstWait = 6 * time.Millisecond
	waitStep  = 1.3
	// MaxFigure is far more than any honest account comes to. No sum passes it.
	MaxFigure = 1e18
)

// An Account is what boxes have lately needed, wasted and waited. Accounts add up, and neighbours pass theirs
// round with their gossip. So they agree on a price, and on which waits are slow, without anyone setting either.
type Account struct {
	Boxes float32
	// Needed is the bytes that reads took from other sites, whether or not they came ahead. Like
	// all of an account's, they are counted in whole blocks.
	Needed float32
	// Allowed is how many bytes those needs let all rules waste.
	Allowed float32
	Rules   [reasons]Balance
	// Of the Reads that clients began, so many waited on another site for longer than each step.
	Reads  float32
	Longer [waitSteps]float32
}

// A Balance is the bytes that one rule has fetched ahead, by whether they have been read yet.
type Balance struct{ Wasted, Read float32 }

// Wasted is the bytes that were fetched ahead by any rule, and have not been read.
func (a *Account) Wasted() (bytes float32) {
	for _, rule := range a.Rules {
		bytes += rule.Wasted
	}
	return bytes
}

// Fields lists an account's numbers, for adding and encoding.
func (a *Account) Fields() []*float32 {
	fields := append(make([]*float32, 0, 4+waitSteps+2*reasons), &a.Boxes, &a.Needed, &a.Allowed, &a.Reads)
	for i := range a.Longer {
		fields = append(fields, &a.Longer[i])
	}
	for r := range a.Rules {
		fields = append(fields, &a.Rules[r].Wasted, &a.Rules[r].Read)
	}
	return fields
}

// Add adds a multiple of another account.
func (a *Account) Add(other Account, times float32) {
	from := other.Fields()
	for i, field := range a.Fields() {
		*field = min(MaxFigure, *field+times**from[i])
	}
}

// scaleBytes multiplies all that is counted in bytes.
func (a *Account) scaleBytes(by float32) {
	a.Needed *= by
	a.Allowed *= by
	for r := range a.Rules {
		a.Rules[r].Wasted *= by
		a.Rules[r].Read *= by
	}
}

func (a *Account) waited(wait time.Duration) {
	for i, step := 0, float64(firstWait); i < waitSteps && float64(wait) > step; i, step = i+1, step*waitStep {
		a.Longer[i]++
	}
}

// fade forgets so many reads' worth.
func (a *Account) fade(reads, memory float64) {
	a.scaleBytes(float32(math.Exp(-reads / memory)))
	quickly := float32(math.Exp(-reads / waitMemory))
	a.Reads = a.Reads * quickly
	for i := range a.Longer {
		a.Longer[i] *= quickly
	}
}

// slow is the wait that only the slowest reads pass. It lies within the steps, even if the counts don't fall from one to the next.
func (a *Account) slow() time.Duration {
	few := slowShare * a.Reads
	steps := 0.0
	for i := 0; i+1 < waitSteps && a.Longer[i] > few; i++ {
		above := a.Longer[i] - few
		fall := a.Longer[i] - a.Longer[i+1]
		steps = float64(i) + float64(above/max(above, fall))
	}
	return time.Duration(float64(firstWait) * math.Pow(waitStep, steps))
}

// Account is this box's own.
func (t *Table) Account() Account { return t.account }

// Terms are what the neighbourhood has agreed on: the wait that is slow, and the prices.
func (t *Table) Terms() (slow time.Duration, prices Prices) { return t.slow, t.prices }

// Pool takes the sum of the neighbourhood's accounts.
func (t *Table) Pool(sum Account) {
	t.pooled = Account{}
	t.pooled.Add(sum, min(1, pooledBoxes/max(1, sum.Boxes)))
	t.settle()
}

// settle works out the prices, and what is slow, again.
func (t *Table) settle() {
	all := t.pooled
	all.Allowed = min(all.Allowed, roomyDiskShare*all.Needed)
	// Whatever neighbours claim to have needed, a box may waste only a bounded multiple of what it has needed itself.
	if most := mostPooledNeed * (t.account.Needed + leastTrialBytes); all.Needed > most {
		all.Boxes *= most / all.Needed
		all.scaleBytes(most / all.Needed)
	}
	all.Add(t.account, 1)
	least, _ := t.diskTerms()
	t.prices = all.prices(least)
	t.slow = all.slow()
}
