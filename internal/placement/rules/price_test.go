package rules

import (
	"math"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestARuleThatIsNotReadGrowsDearAndOneThatIsReadDoesNot(t *testing.T) {
	a := Account{Boxes: 1, Needed: 1000e6}
	a.Rules[ForListing] = Balance{Wasted: 250e6, Read: 10e6}
	a.Rules[ForNextRange] = Balance{Wasted: 250e6, Read: 600e6}
	prices := a.prices(false)
	if prices[ForListing] < 50*leastPrice || prices[ForNextRange] > 1.5*leastPrice {
		t.Errorf("for the same waste, listing pays %.1f times the least price and next ranges %.1f",
			prices[ForListing]/leastPrice, prices[ForNextRange]/leastPrice)
	}
}

func TestAllRulesTogetherStopAtTheBudgetThoughEachIsWithinItsShare(t *testing.T) {
	const surestGain = 1 / leastMissChance / object.PieceBytes
	for isFull, limit := range map[bool]float32{false: 1000e6, true: fullDiskShare * 1000e6} {
		a := Account{Boxes: 1, Needed: 1000e6}
		for r := range a.Rules {
			a.Rules[r] = Balance{Wasted: 1.5 * limit / float32(reasons), Read: a.Needed / float32(reasons)}
		}
		if price := a.prices(isFull)[ForNextRange]; price < surestGain {
			t.Errorf("with a full disk %v, a sure guess still pays %g at one and a half times the budget", isFull, price)
		}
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

func TestNewNamesAreExpectedOnlyInAFolderThatHasReaders(t *testing.T) {
	l := newLead(math.MaxInt)
	expected := func(first int) (n int) {
		for v := first; v < first+100; v++ {
			n += oneIf(l.ExpectSibling(factsOf(piece(v, 0)), l.now))
		}
		return n
	}
	l.read(piece(100_000, 0), true)
	if read, other := expected(100_001), expected(200_001); read != siblingsPerRead || other != 0 {
		t.Errorf("of 100 new names, %d were expected after one read in their folder, and %d after none", read, other)
	}
}
