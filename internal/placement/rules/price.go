package rules

import (
	"math"

	"harborline.example/tidewater/internal/object"
)

// A guess pays if the wait that it may save is worth the bytes that it may waste, at its rule's
// price. The price is low while the rule's bytes are being read, and climbs as they are not. So
// rules share one budget by what each has yielded, and one that goes wrong makes only itself dear.
// The figures behind these constants are in journal/one-budget.md.

const (
	// While a disk has room, a wasted megabyte must be expected to save a tenth of a slow read. On a
	// full one it also pushes out a copy that may have to be fetched again.
	leastPrice    = 0.1 / 1e6
	fullDiskPrice = 1 / 1e6
	// Small objects would pay even that with hardly a chance, so a full disk also asks for leastFullDiskChance.
	leastFullDiskChance = 0.2
	// A rule may waste as much as has been read of it, and a trial besides. The trial is trialShare
	// of what reads have needed, and at least leastTrialBytes a box, since a cold site has needed
	// little, and has most to gain.
	trialShare      = 0.08
	leastTrialBytes = 3e6
	// A p99 falls steeply once hardly more than a hundredth of reads leave their site, and till
	// then very little. So the trial is scaled by reachableMisses over the share that do, within bounds.
	reachableMisses = 0.12
	leastTrialScale = 0.3
	mostTrialScale  = 2
	// Beyond hopelessMisses it fades away, until reads or a rule's own yield have warmed the site.
	// Otherwise the larger a catalogue, the longer its boxes would guess in vain.
	hopelessMisses = 0.3
	// All rules together may waste a share of what reads have needed, or else openingTrials. The
	// share is larger while a disk has room, since what has not been read yet still may be.
	roomyDiskShare = 1.2
	fullDiskShare  = 0.25
	openingTrials  = 7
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

// pressure is a fourth power, which leaves a price nearly alone until the limit is close.
func pressure(wasted float32, limit float64) float64 {
	share := float64(wasted) / limit
	return share * share * share * share
}

// trialScale goes by the share of reads that leave their site.
func trialScale(misses float64) float64 {
	return min(mostTrialScale, max(leastTrialScale, reachableMisses/misses)) * min(1, math.Pow(hopelessMisses/misses, 4))
}

// prices works them out from the least.
func (a *Account) prices(least float64) (prices Prices) {
	opening := leastTrialBytes * max(1, float64(a.Boxes))
	limit := max(openingTrials*opening, float64(a.Allowed))
	all := min(pressure(a.Wasted(), limit), pressure(maxOverspending, 1))
	misses := min(1, float64((a.Longer[0]+1)/(a.Reads+1)))
	trial := max(opening, trialShare*float64(a.Needed)) * trialScale(misses)
	// Each rule is credited with a chunk, so that each has a part.
	var allRead float64
	for _, rule := range a.Rules {
		allRead += float64(rule.Read) + object.ChunkBytes
	}
	for r, rule := range a.Rules {
		// Others' waste stops no rule that is within its own part of the limit.
		part := limit * (float64(rule.Read) + object.ChunkBytes) / allRead
		wall := math.Exp(wallSteepness * min(all, pressure(rule.Wasted, part)))
		prices[r] = least * wall * (1 + pressure(rule.Wasted, trial+float64(rule.Read)))
	}
	return prices
}

// diskTerms are the least price, and the share of the bytes that reads need which may be wasted.
func (t *Table) diskTerms() (least float64, wasteShare float32) {
	if t.rent > 0 {
		return fullDiskPrice, fullDiskShare
	}
	return leastPrice, roomyDiskShare
}

// need counts bytes that a read has taken from another site.
func (t *Table) need(bytes int64) {
	_, wasteShare := t.diskTerms()
	t.account.Needed += float32(inBlocks(bytes))
	t.account.Allowed += wasteShare * float32(inBlocks(bytes))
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
