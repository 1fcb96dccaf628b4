package rules

import (
	"math"
	"time"
)

const (
	// waitMemory is how many of a box's reads its waits are counted over. A neighbourhood has thousands between its boxes,
	// and a longer memory would keep a site that is warming up from seeing that it is.
	waitMemory = 128
	// pooledBoxes is how many boxes' accounts the neighbourhood's counts for, beside the box's own. So a box pays
	// nearly the same price as its neighbours, but feels its own spending before they have heard of it.
	pooledBoxes = 32
	// mostPooledNeed is how many times a box's own need the neighbourhood's counts for at most.
	mostPooledNeed = 5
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
	// Wasted is the bytes that were fetched ahead, and have not been read.
	Wasted float32
	// Of the Reads that clients began, so many waited on another site for longer than each step.
	Reads  float32
	Longer [waitSteps]float32
}

// Fields lists an account's numbers, for adding and encoding.
func (a *Account) Fields() []*float32 {
	fields := append(make([]*float32, 0, 4+waitSteps), &a.Boxes, &a.Needed, &a.Wasted, &a.Reads)
	for i := range a.Longer {
		fields = append(fields, &a.Longer[i])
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
	a.Wasted *= by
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

// Account is this box's own.
func (t *Table) Account() Account { return t.account }

// Terms are what the neighbourhood has agreed on: the wait that is slow, and the price of a byte that may be wasted.
func (t *Table) Terms() (slow time.Duration, price float64) { return new(t.agreed()).slow(), t.price }

// Pool takes the sum of the neighbourhood's accounts.
func (t *Table) Pool(sum Account) {
	t.pooled = Account{}
	t.pooled.Add(sum, min(1, pooledBoxes/max(1, sum.Boxes)))
	t.settle()
}

// agreed adds this box's account to its neighbourhood's.
func (t *Table) agreed() Account {
	all := t.pooled
	// Whatever neighbours claim to have needed, a box may waste only a bounded multiple of what it has needed itself.
	if most := mostPooledNeed * (t.account.Needed + openingBytes); all.Needed > most {
		all.Boxes *= most / all.Needed
		all.scaleBytes(most / all.Needed)
	}
	all.Add(t.account, 1)
	return all
}

// settle works out the price, and what waits cost, again.
func (t *Table) settle() {
	all := t.agreed()
	t.price = t.leastPrice() * t.hops() * all.markup(t.hops())
	t.tail = all.tail()
}
