package placement

import (
	"math"
	"time"

	"tidewater/internal/object"
)

// SweepEvery is how often a box ranks its prospects and settles its Allowance.
const SweepEvery = time.Second

const (
	// wasteShare of the bytes that reads bring over uplinks may be spent again on copies that nobody reads.
	// aheadShare of the bytes served to clients may move without a read to ride on, whether read later or not.
	// booksHalfLife is how long past spending counts against the present.
	booksHalfLife = 3 * time.Minute
	// credit is how far ahead earnings may be spent. A copy that is worth having is worth having early.
	// earningsMemory is the time over which the present rate of earning is averaged.
	earningsMemory = 8 * time.Second
	// parPrice is the yield that a pull must beat when spending is exactly at its share.
	// steepness is the power of the overspending by which the price rises: a third over makes it ten times par.
	steepness = 8
	// leastPrice holds however little has been spent.
	// quotaFactor times what a box earns is the fastest that it spends, whatever its neighbours say.
)

var wasteShare, aheadShare = object.K("WASTE", 0.053), object.K("AHEAD", 0.036)
var credit = time.Duration(object.K("CREDIT", 35)) * time.Second
var parPrice = object.K("PAR", 6e-4)
var leastPrice = parPrice / 4
var quotaFactor = object.K("QUOTA", 12)

// Books are the recent bytes of one box, or the sum of several boxes' books.
type Books struct {
	// Fetched is what reads brought over uplinks, and Served what went to clients, each with credit for what is to come.
	Fetched, Served float64
	// Pulled is what moved ahead of demand, and Wasted the part of that which has not been read.
	Pulled, Wasted float64
}

// Plus is the sum of two boxes' books.
func (b Books) Plus(o Books) Books {
	return Books{b.Fetched + o.Fetched, b.Served + o.Served, b.Pulled + o.Pulled, b.Wasted + o.Wasted}
}

// price is the yield that a pull must beat, where these are the books.
func (b Books) price() float64 {
	spent := max(b.Wasted/(wasteShare*b.Fetched+1), b.Pulled/(aheadShare*b.Served+1))
	return max(leastPrice, parPrice*math.Pow(spent, steepness))
}

// An Allowance bounds the bytes that move ahead of demand, as a share of those that reads
// move. So however demand swings, chasing it can't cost more than a fraction of serving it.
//
// The bound is on the network and not on each box. Boxes pass their books along with their
// scent, and each sets its price from the sum of those that it hears. So they all come to
// about the same price, and the bytes go to the far ends of the line, where they save the
// most. The zero Allowance has nothing to spend: a box without readers pulls nothing.
type Allowance struct {
	books             Books   // without credit
	fetched, served   float64 // since the last sweep
	fetching, serving float64 // a sweep's worth, averaged
	quota, price      float64
}

// Served counts bytes sent to clients.
func (a *Allowance) Served(bytes int64) { a.served += float64(bytes) }

// Fetched counts bytes that reads brought from other sites.
func (a *Allowance) Fetched(bytes int64) { a.fetched += float64(bytes) }

// Vindicated counts pulled bytes that were then read. They would have been fetched anyway, so they were no waste.
func (a *Allowance) Vindicated(bytes int64) {
	a.books.Wasted = max(0, a.books.Wasted-float64(bytes+pullOverheadBytes))
	a.quota += float64(bytes + pullOverheadBytes)
	a.Fetched(bytes)
}

// Books are this box's, to tell others.
func (a *Allowance) Books() Books {
	sweeps := float64(credit / SweepEvery)
	return a.books.Plus(Books{Fetched: sweeps * a.fetching, Served: sweeps * a.serving})
}

// Settle begins a sweep, given the sum of the other books that were heard. It returns the price.
func (a *Allowance) Settle(heard Books) float64 {
	const weight = float64(SweepEvery) / float64(earningsMemory)
	keep := math.Exp2(-float64(SweepEvery) / float64(booksHalfLife))
	b := a.books
	a.books = Books{keep*b.Fetched + a.fetched, keep*b.Served + a.served, keep * b.Pulled, keep * b.Wasted}
	a.fetching += weight * (a.fetched - a.fetching)
	a.serving += weight * (a.served - a.serving)
	a.quota = min(a.quota+quotaFactor*wasteShare*a.fetched, quotaFactor*wasteShare*a.fetching+object.PieceBytes)
	a.fetched, a.served = 0, 0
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
