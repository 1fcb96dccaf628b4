package rules

import (
	"math"

	"harborline.example/tidewater/internal/object"
)

// A guess pays if the wait that it may save is worth the bytes that it may waste. All rules pay one
// price, which climbs as a neighbourhood leaves more unread, so the best guesses of any rule are the
// last to stop. The figures behind these constants are in journal/one-price.md.

const (
	// While a disk has room, a wasted megabyte must be expected to save leastPrice. On a full one it
	// also pushes out a copy that may have to be fetched again.
	leastPrice    = 0.12 / 1e6
	fullDiskPrice = 0.4 / 1e6
	// Small objects would pay even that with hardly a chance, so a full disk also asks for leastFullDiskChance.
	leastFullDiskChance = 0.2
	// The allowance for waste is wasteShare of what reads have needed, and openingBytes for each box,
	// since a cold site has needed little, and has most to gain.
	wasteShare   = 0.35
	openingBytes = 9e6
	// Those are a loan, which a site repays by getting warm. It is halved where coldShare of reads leave their site, and soon gone
	// beyond that: otherwise the larger a catalogue, the longer its boxes would guess for the last few ms.
	coldShare = 0.2
	// The price stops rising at maxOverspending times the allowance: nothing is prefetched long before, and it stays finite.
	maxOverspending = 3
	// At dearestListing even the smallest object needs a chance of 2%. Listing more names would only take time.
	dearestListing = 0.02 / (object.BlockBytes + chunkOverheadBytes)
	// chunkOverheadBytes stands for the messages and the index block that even the smallest chunk takes.
	chunkOverheadBytes = 2 * object.BlockBytes
	// A relay at each end of a route makes two more of every message and every byte, so waste there counts threefold.
	relaysPerRoute = 2
	// routeWeight averages the share of routes that are relayed over the last few dozen.
	routeWeight = 1.0 / 32
)

// noteRoute counts the way by which a piece would come into the site.
func (t *Table) noteRoute(f Facts) {
	if f.Lead {
		t.relayedShare += (float64(oneIf(f.Relayed)) - t.relayedShare) * routeWeight
	}
}

// hops is how many times a byte from another site is sent, on average, before it is here.
func (t *Table) hops() float64 { return 1 + relaysPerRoute*t.relayedShare }

// markup is how many times its least the price is: e at the allowance, and 55 at twice that.
func (a *Account) markup(hops float64) float64 {
	cold := min(1, float64(a.Longer[0]/(a.Reads+1))) / coldShare
	loan := openingBytes * max(1, float64(a.Boxes)) / (1 + cold*cold*cold*cold)
	allowance := wasteShare*float64(a.Needed) + loan
	spent := min(hops*float64(a.Wasted)/allowance, maxOverspending)
	return math.Exp(spent * spent)
}

// leastPrice is the price with nothing wasted.
func (t *Table) leastPrice() float64 {
	if t.rent > 0 {
		return fullDiskPrice
	}
	return leastPrice
}

// need counts bytes that a read has taken from another site.
func (t *Table) need(bytes int64) { t.account.Needed += float32(inBlocks(bytes)) }

// IsWorthListing reports whether a name that nobody is known to have read might pay, as the price stands.
func (t *Table) IsWorthListing() bool { return t.price < dearestListing }

// inBlocks is what so many bytes write.
func inBlocks(bytes int64) int64 {
	return (bytes + object.BlockBytes - 1) / object.BlockBytes * object.BlockBytes
}

// weigh is what a guess at so many bytes puts at stake.
func weigh(bytes int64) float64 {
	chunks := max(1, (bytes+object.ChunkBytes-1)/object.ChunkBytes)
	return float64(inBlocks(bytes) + chunks*chunkOverheadBytes)
}

// Affords reports whether it pays to order bytes that will be read with some chance, and would then save a slow read.
func (t *Table) Affords(chance float64, bytes int64) bool {
	return chance >= t.price*(1-chance)*weigh(bytes)
}
