package rules

import (
	"math"

	"harborline.example/tidewater/internal/object"
)

// A guess pays if the wait that it may save is worth the bytes that it may waste, at its rule's
// price. The price is low while the rule's bytes are being read, and climbs as they are not. So
// rules share one budget by what each has yielded, and one that goes wrong makes only itself dear
// at first. The figures behind these constants are in journal/one-budget.md.

const (
	// While a disk has room, a wasted megabyte must be expected to save a tenth of a slow read. On a
	// full one it also pushes out a copy that may have to be fetched again.
	leastPrice    = 0.1 / 1e6
	fullDiskPrice = 1 / 1e6
	// A rule may waste as much as has been read of it, and a trial besides. The trial is trialShare
	// of what reads have needed, and at least leastTrialBytes a box, since a cold site has needed
	// little, and has most to gain.
	trialShare      = 0.08
	leastTrialBytes = 3e6
	// While a disk has room, what has not been read yet still may be, so all rules together may
	// waste as much as reads have needed, or else openingTrials. On a full one they may waste fullDiskShare.
	openingTrials = 3
	fullDiskShare = 0.4
	// At that limit prices are e to the wallSteepness times their least. They stop rising at
	// maxOverspending times the limit: nothing is prefetched long before, and they stay finite.
	wallSteepness   = 2
	maxOverspending = 2
	// At dearestListing even the smallest object needs a chance of 2%. Listing more names would only take time.
	dearestListing = 0.02 / (object.BlockBytes + chunkOverheadBytes)
	// chunkOverheadBytes stands for the messages and the index block that even the smallest chunk takes.
	chunkOverheadBytes = object.BlockBytes
)

// Prices have, for each rule, the Cost that a guess must expect to save for each byte that it expects to waste.
type Prices [reasons]float64

// prices are an account's, at a box whose disk is full or has room.
func (a *Account) prices(isFull bool) (prices Prices) {
	// A fourth power leaves a price nearly alone until the limit is close.
	pressure := func(wasted float32, limit float64) float64 {
		share := float64(wasted) / limit
		return share * share * share * share
	}
	opening := leastTrialBytes * max(1, float64(a.Boxes))
	least := leastPrice
	limit := max(openingTrials*opening, float64(a.Needed))
	if isFull {
		least = fullDiskPrice
		limit = leastTrialBytes + fullDiskShare*float64(a.Needed)
	}
	all := pressure(a.Wasted(), limit)
	common := least * math.Exp(wallSteepness*min(all, pressure(maxOverspending, 1)))
	trial := max(opening, trialShare*float64(a.Needed))
	for r, rule := range a.Rules {
		prices[r] = common * (1 + pressure(rule.Wasted, trial+float64(rule.Read)))
	}
	return prices
}

// IsWorthListing reports whether a name that nobody is known to have read might pay, as listing's price stands.
func (t *Table) IsWorthListing() bool { return t.prices[ForListing] < dearestListing }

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
	return chance >= t.prices[ForOrder]*(1-chance)*weigh(bytes)
}
