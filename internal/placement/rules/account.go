package rules

import (
	"math"
	"time"
)

const (
	// wasteShare is the budget: bytes that were prefetched and have not been read may be this share of those that reads
	// needed. A disk's first fill comes on top of it.
	wasteShare = 0.15
	// The price of a wasted byte is leastPrice while nothing is wasted, and e to the priceSteepness times that at the budget.
	leastPrice     = 0.01 / 1e6
	priceSteepness = 5
	// The price stops rising at so many times the budget. Nothing is prefetched long before that, and it stays finite.
	maxOverspending = 10
	// A wait is slow if only slowShare of reads pass it. The aim is a hundredth, but a start that spans two pieces is counted
	// for both. And a line that is too high keeps itself there, since the misses below it then seem to cost nothing.
	slowShare = 0.05
	// waitMemory is how many of a box's reads that is judged by.
	waitMemory = 1024
	// openingBytes lets a box that has needed nothing yet prefetch a little.
	openingBytes = 1e6
	// pooledBoxes is how many boxes' accounts the neighbourhood's counts for, beside the box's own. So a box pays
	// nearly the same price as its neighbours, but feels its own spending before they have heard of it.
	pooledBoxes = 32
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
	// Needed is the bytes that reads took from other sites, and Wasted those that were prefetched and have not been read.
	Needed, Wasted float32
	// Of the Reads that clients began, so many waited on another site for longer than each step.
	Reads  float32
	Longer [waitSteps]float32
}

// Fields lists an account's numbers, for adding and encoding.
func (a *Account) Fields() (fields [4 + waitSteps]*float32) {
	fields[0] = &a.Boxes
	fields[1] = &a.Needed
	fields[2] = &a.Wasted
	fields[3] = &a.Reads
	for i := range a.Longer {
		fields[4+i] = &a.Longer[i]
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

func (a *Account) redeem(bytes int64) {
	a.Needed += float32(bytes)
	a.Wasted = max(0, a.Wasted-float32(bytes))
}

func (a *Account) waited(wait time.Duration) {
	for i, step := 0, float64(firstWait); i < waitSteps && float64(wait) > step; i, step = i+1, step*waitStep {
		a.Longer[i]++
	}
}

// fade forgets so many reads' worth.
func (a *Account) fade(reads, memory float64) {
	slowly := float32(math.Exp(-reads / memory))
	quickly := float32(math.Exp(-reads / waitMemory))
	a.Needed = a.Needed * slowly
	a.Wasted = a.Wasted * slowly
	a.Reads = a.Reads * quickly
	for i := range a.Longer {
		a.Longer[i] *= quickly
	}
}

// price is the Cost that a prefetch must expect to save for each byte that it expects to waste. It climbs so
// steeply that the budget holds whatever demand does, and the last bytes go to the best candidates.
func (a *Account) price() float64 {
	spent := float64(a.Wasted) / (wasteShare*float64(a.Needed) + openingBytes)
	return leastPrice * math.Exp(priceSteepness*min(spent, maxOverspending))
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

// Terms are what the neighbourhood has agreed on: the wait that is slow, and the price of a wasted megabyte.
func (t *Table) Terms() (slow time.Duration, pricePerMB float64) { return t.slow, t.price * 1e6 }

// Pool takes the sum of the neighbourhood's accounts.
func (t *Table) Pool(sum Account) {
	t.pooled = Account{}
	t.pooled.Add(sum, min(1, pooledBoxes/max(1, sum.Boxes)))
	t.settle()
}

// settle works out the price, and what is slow, again.
func (t *Table) settle() {
	all := t.pooled
	// Whatever neighbours claim to have needed, a box may waste only a bounded multiple of what it has needed itself.
	if most := pooledBoxes * (t.account.Needed + openingBytes); all.Needed > most {
		all.Needed, all.Wasted = most, all.Wasted*(most/all.Needed)
	}
	all.Add(t.account, 1)
	t.price = all.price()
	t.slow = all.slow()
}
