package rules

import (
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
)

// SweepEvery is how often a box ranks its prospects and settles its Allowance.
const SweepEvery = time.Second

const (
	// wasteShare of the bytes that reads bring over uplinks may be spent again on copies that nobody reads.
	wasteShare = 0.03
	// sparedShare of the bytes that floor copies spare their sites may be spent likewise. An origin
	// would spare its own site too, so only about half of them are a gain over a cache hierarchy.
	sparedShare = 0.38
	// refetchBlame is over 1 because a pull on a full disk costs more than its own bytes: it pushes others out.
	refetchBlame = 3
	// aheadShare of the bytes served to clients may move without a read to ride on, whether read later or not.
	aheadShare = 0.04
	// booksHalfLife is how long past waste counts against the present.
	booksHalfLife = 3 * time.Minute
	// aheadHalfLife is the same for aheadShare. It is short, so that a calm spell can't be saved up and spent on a swing.
	aheadHalfLife = 10 * time.Second
	// fillSweeps is how long after a box's first readers its pulls go uncounted against aheadShare. A cold box has
	// everything to fill, and that happens once, so it is no oscillation. Its waste counts all the same.
	fillSweeps = 20
	// credit is how far ahead earnings may be spent. A copy that is worth having is worth having early.
	credit = 20 * time.Second
	// earningsMemory is the time over which the present rate of earning is averaged.
	earningsMemory = 8 * time.Second
	// parPrice is the yield that a pull must beat when spending is exactly at its share.
	parPrice = 6e-4
	// steepness is the power of the overspending by which the price rises: a third over makes it ten times par.
	steepness = 8
	// leastPrice holds however little has been spent.
	leastPrice = parPrice / 16
	// mostWastePrice is the highest that waste alone drives the price. What still beats it is tiny, or all but sure to be read.
	mostWastePrice = parPrice * 20
	// quotaFactor times what a box earns is the fastest that it spends, whatever its neighbours say.
	quotaFactor = 12
)

// Books are the recent bytes of one box, or the sum of several boxes' books.
type Books struct {
	// Earned is what may be wasted, with credit for what is to come. Served is what went to clients.
	Earned, Served float64
	// Pulled is what moved ahead of demand, and Wasted the part of that which has not been read, plus what was Refetched.
	Pulled, Wasted float64
}

// Plus is the sum of two boxes' books.
func (b Books) Plus(o Books) Books {
	return Books{b.Earned + o.Earned, b.Served + o.Served, b.Pulled + o.Pulled, b.Wasted + o.Wasted}
}

// price is the yield that a pull must beat, where these are the books.
func (b Books) price() float64 {
	at := func(spent, allowed float64) float64 { return parPrice * math.Pow(spent/(allowed+1), steepness) }
	return max(leastPrice, min(at(b.Wasted, b.Earned), mostWastePrice), at(b.Pulled, aheadShare*b.Served))
}

// An Allowance bounds the bytes that move ahead of demand, as a share of those that reads
// move. So however demand swings, chasing it can't cost more than a fraction of serving it.
//
// The bound is on the network and not on each box. Boxes pass their books along with their
// scent, and each sets its price from the sum of those that it hears. So they all come to
// about the same price, and the bytes go to the far ends of the line, where they save the
// most. The zero Allowance has nothing to spend: a box without readers pulls nothing.
type Allowance struct {
	books          Books   // without credit
	earned, served float64 // since the last sweep
	earning        float64 // a sweep's worth, averaged
	filled         int     // sweeps with readers, up to fillSweeps
	quota, price   float64
}

// Served counts bytes sent to clients.
func (a *Allowance) Served(bytes int64) { a.served += float64(bytes) }

// Fetched counts bytes that reads brought from other sites.
func (a *Allowance) Fetched(bytes int64) { a.earned += wasteShare * float64(bytes) }

// Refetched counts bytes that a read brought again, after they had lost their place on the disk. A cache
// with no floor to keep would have had room for some of them, so that share is waste as well.
func (a *Allowance) Refetched(bytes int64, floorShare float64) {
	a.books.Wasted += refetchBlame * floorShare * float64(bytes)
}

// Spared counts bytes that a read would have brought from another site, but for a floor copy here.
func (a *Allowance) Spared(bytes int64) { a.earned += sparedShare * float64(bytes) }

// Vindicated counts pulled bytes that were then read. They would have been fetched anyway, so they were no waste.
func (a *Allowance) Vindicated(bytes int64) {
	a.books.Wasted = max(0, a.books.Wasted-float64(bytes+pullOverheadBytes))
	a.quota += float64(bytes + pullOverheadBytes)
	a.Fetched(bytes)
}

// Books are this box's, to tell others.
func (a *Allowance) Books() Books {
	return a.books.Plus(Books{Earned: float64(credit/SweepEvery) * a.earning})
}

// Settle begins a sweep, given the sum of the other books that were heard. It returns the price.
func (a *Allowance) Settle(heard Books) float64 {
	const weight = float64(SweepEvery) / float64(earningsMemory)
	keep := math.Exp2(-float64(SweepEvery) / float64(booksHalfLife))
	b, brief := a.books, math.Exp2(-float64(SweepEvery)/float64(aheadHalfLife))
	a.books = Books{keep*b.Earned + a.earned, brief*b.Served + a.served, brief * b.Pulled, keep * b.Wasted}
	if a.served > 0 && a.filled < fillSweeps {
		a.filled, a.books.Pulled = a.filled+1, 0
	}
	a.earning += weight * (a.earned - a.earning)
	a.quota = min(a.quota+quotaFactor*a.earned, quotaFactor*a.earning+object.PieceBytes)
	a.earned, a.served = 0, 0
	a.price = a.Books().Plus(heard).price()
	return a.price
}

// Pressing reports whether a pull is too good to wait for the next sweep, and its rivals. A new
// version's readers are here already, so it never waits.
func (a *Allowance) Pressing(p Pull) bool {
	return p.hint == Successor || p.Yield >= 2*max(a.price, parPrice)
}

// Spend pays for a pull, if it beats the price and the box has quota left. Offer pulls best first.
func (a *Allowance) Spend(p Pull) bool {
	if p.Yield < a.price || a.quota <= 0 {
		return false
	}
	cost := float64(p.Bytes + pullOverheadBytes)
	a.quota, a.books.Pulled, a.books.Wasted = a.quota-cost, a.books.Pulled+cost, a.books.Wasted+cost
	return true
}
