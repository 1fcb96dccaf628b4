package rules

import (
	"math"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestARuleThatIsNotReadGrowsDearAndOneThatIsReadDoesNot(t *testing.T) {
	a := Account{Boxes: 1, Needed: 1000e6, Allowed: 1000e6}
	a.Rules[ForListing] = Balance{Wasted: 250e6, Read: 10e6}
	a.Rules[ForNextRange] = Balance{Wasted: 250e6, Read: 600e6}
	prices := a.prices(leastPrice)
	if prices[ForListing] < 50*leastPrice || prices[ForNextRange] > 1.5*leastPrice {
		t.Errorf("for the same waste, listing pays %.1f times the least price and next ranges %.1f",
			prices[ForListing]/leastPrice, prices[ForNextRange]/leastPrice)
	}
}

func TestPastTheBudgetOnlyARuleThatIsWithinItsPartGoesOn(t *testing.T) {
	const surestGain = 1 / leastMissChance / object.PieceBytes
	a := Account{Boxes: 1, Needed: 1000e6, Allowed: 250e6}
	a.Rules[ForScent] = Balance{Wasted: 300e6, Read: 300e6}
	a.Rules[ForNextRange] = Balance{Wasted: 100e6, Read: 600e6}
	prices := a.prices(leastPrice)
	if prices[ForScent] < surestGain || prices[ForNextRange] > 2*leastPrice {
		t.Errorf("scent pays %g for each byte, and next ranges %g", prices[ForScent], prices[ForNextRange])
	}
}

func TestWhatWasSpentWhileADiskHadRoomIsNoDebtOnceItIsFull(t *testing.T) {
	const room = 1000
	l := newLead(room)
	for v := 1; v <= room; v++ {
		l.read(piece(v, 0), true)
	}
	l.account.Rules[ForScent] = Balance{Wasted: l.account.Needed / 2, Read: l.account.Needed}
	l.read(piece(room+1, 0), true)
	l.settle()
	if l.rent == 0 || l.prices[ForScent] > 2*fullDiskPrice {
		t.Errorf("with a rent of %g, scent pays %g for each byte", l.rent, l.prices[ForScent])
	}
}

func TestLessIsTriedWhereSoManyReadsMissThatNoGuessWouldMoveTheP99(t *testing.T) {
	price := func(misses float32) float64 {
		a := Account{Boxes: 1, Needed: 1000e6, Allowed: 1000e6, Reads: 1000}
		a.Longer[0] = misses
		a.Rules[ForListing].Wasted = 60e6
		return a.prices(leastPrice)[ForListing]
	}
	if few, many := price(20), price(400); many < 10*few {
		t.Errorf("the price is %g where 2%% of reads miss, and %g where 40%% do", few, many)
	}
}

func TestWhereMostReadsMissOnlyARuleThatIsReadGoesOnGuessing(t *testing.T) {
	a := Account{Boxes: 1, Needed: 10e6, Allowed: 12e6, Reads: 1000}
	a.Longer[0] = 600
	a.Rules[ForListing] = Balance{Wasted: 0.5e6}
	a.Rules[ForOrder] = Balance{Wasted: 0.5e6, Read: 1e6}
	prices := a.prices(leastPrice)
	if prices[ForListing] < dearestListing || prices[ForOrder] > 2*leastPrice {
		t.Errorf("a rule that is never read has a price of %g, and one that is %g", prices[ForListing], prices[ForOrder])
	}
}

func TestATinyPrefetchIsChargedForTheBlockThatItWrites(t *testing.T) {
	l := newLead(math.MaxInt)
	f := factsOf(piece(1, 0))
	f.Bytes = 500
	l.Ordered(f, object.Only(0), 0)
	if got := l.account.Wasted(); got != object.BlockBytes {
		t.Errorf("500 bytes were charged as %.0f", got)
	}
}

func TestAFoldersNewNamesAreExpectedOnlyWhileItIsNewOrHasReaders(t *testing.T) {
	l := newLead(math.MaxInt)
	expected := func(first int) (n int) {
		for v := first; v < first+100; v++ {
			n += oneIf(l.ExpectSibling(factsOf(piece(v, 0)), l.now))
		}
		return n
	}
	if first, later := expected(100_001), expected(100_101); first != maxUnreadSiblings || later != 0 {
		t.Errorf("with no readers, %d of a folder's first 100 names were expected, and %d of the next", first, later)
	}
	l.read(piece(100_000, 0), true)
	if n := expected(100_201); n != maxUnreadSiblings {
		t.Errorf("after a read there, %d were expected", n)
	}
}
