package rules

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// gainOf is what a guess at a new piece would save for each byte, if it had some chance and came from so far.
func (l *lead) gainOf(version int, strength float64, floor time.Duration) float64 {
	f := factsOf(piece(version, 0))
	f.Floor = floor
	l.Guessed(f, NextName, whole, strength, l.now)
	_, gain := l.gain(l.find(f.Piece))
	return gain
}

// missing has so many of a neighbourhood's thousand reads wait so long.
func (l *lead) missing(waits map[time.Duration]int) {
	a := Account{Boxes: 1, Reads: 1000}
	for wait, reads := range waits {
		for range reads {
			a.waited(wait)
		}
	}
	l.Pool(a)
}

func TestAsWasteGrowsLongShotsStopAndLikelyGuessesGoOn(t *testing.T) {
	l := newLead(math.MaxInt)
	longShot := l.gainOf(1, leastStrength, 40*time.Millisecond)
	likely := l.gainOf(2, 1, 40*time.Millisecond)
	if longShot < l.price {
		t.Errorf("with nothing wasted, a long shot gains %g and the price is %g", longShot, l.price)
	}
	l.account.Needed = 1000e6
	l.account.Wasted = 700e6
	l.settle()
	if longShot > l.price || likely < l.price {
		t.Errorf("at a price of %g, a long shot gains %g and a likely guess %g", l.price, longShot, likely)
	}
}

func TestNothingIsGuessedOnceAsMuchIsWastedAsReadsHaveNeeded(t *testing.T) {
	l := newLead(math.MaxInt)
	l.account.Needed = 1000e6
	l.account.Wasted = 1100e6
	l.settle()
	if surest := l.gainOf(1, 2, 100*time.Millisecond); surest > l.price {
		t.Errorf("the surest guess gains %g, and the price is %g", surest, l.price)
	}
}

func TestWhatWasSpentWhileADiskHadRoomIsNoDebtOnceItIsFull(t *testing.T) {
	const room = 1000
	l := newLead(room)
	for v := 1; v <= room; v++ {
		l.read(piece(v, 0), true)
	}
	l.account.Wasted = l.account.Needed / 4
	l.settle()
	before := l.price / leastPrice
	l.read(piece(room+1, 0), true)
	l.settle()
	if after := l.price / fullDiskPrice; l.rent == 0 || after > min(before, 2) {
		t.Errorf("with a rent of %g, the price is %g times its least, and was %g times", l.rent, after, before)
	}
}

func TestLessIsTriedWhereSoManyReadsMissThatNoGuessWouldMoveTheP99(t *testing.T) {
	gain := func(misses int) float64 {
		l := newLead(math.MaxInt)
		l.missing(map[time.Duration]int{50 * time.Millisecond: misses})
		return l.gainOf(1, 0.2, 40*time.Millisecond)
	}
	if few, many := gain(20), gain(250); few < 10*many {
		t.Errorf("a guess gains %g where 2%% of reads miss, and %g where a quarter do", few, many)
	}
}

func TestWhereMostReadsMissOnlyLikelyGuessesAndTheFarthestGoOn(t *testing.T) {
	l := newLead(math.MaxInt)
	l.missing(map[time.Duration]int{25 * time.Millisecond: 600, 60 * time.Millisecond: 15})
	near := l.gainOf(1, 0.2, 20*time.Millisecond)
	far := l.gainOf(2, 0.2, 60*time.Millisecond)
	likely := l.gainOf(3, 1, 20*time.Millisecond)
	if near > l.price || far < l.price || likely < l.price {
		t.Errorf("at a price of %g, a near guess gains %g, a far one %g, and a likely near one %g", l.price, near, far, likely)
	}
}

func TestATinyPrefetchIsChargedForTheBlockThatItWrites(t *testing.T) {
	l := newLead(math.MaxInt)
	f := factsOf(piece(1, 0))
	f.Bytes = 500
	l.Ordered(f, object.Only(0), 0)
	if got := l.account.Wasted; got != object.BlockBytes {
		t.Errorf("500 bytes were charged as %.0f", got)
	}
}

func TestAFoldersNewNamesAreExpectedOnlyWhileItIsNewOrHasReaders(t *testing.T) {
	l := newLead(math.MaxInt)
	expected := func(first int) (n int) {
		for v := first; v < first+100; v++ {
			n += oneIf(l.EnterNewName(factsOf(piece(v, 0)), l.now))
		}
		return n
	}
	if first, later := expected(100_001), expected(100_101); first != maxUnreadNames || later != 0 {
		t.Errorf("with no readers, %d of a folder's first 100 names were expected, and %d of the next", first, later)
	}
	l.read(piece(100_000, 0), true)
	if n := expected(100_201); n != maxUnreadNames {
		t.Errorf("after a read there, %d were expected", n)
	}
}

// relaying has the box come to lead many pieces, whose floors are all reached one way.
func (l *lead) relaying(isRelayed bool) {
	for range 500 {
		f := factsOf(piece(1_000_000+len(l.entries), 0))
		f.Relayed = isRelayed
		l.List(f, l.now)
	}
	l.settle()
}

func TestWasteCountsThreefoldWhileFarRequestsAreRelayed(t *testing.T) {
	priceAfter := func(wasted float32, routes ...bool) float64 {
		l := newLead(math.MaxInt)
		l.account.Needed = 1000e6
		l.account.Wasted = wasted
		for _, isRelayed := range routes {
			l.relaying(isRelayed)
		}
		return l.price
	}
	direct := priceAfter(300e6, false)
	if relayed := priceAfter(100e6, true); math.Abs(relayed/direct-3) > 0.01 {
		t.Errorf("with a third of the waste, the price through relays is %g times the direct one", relayed/direct)
	}
	if again := priceAfter(300e6, true, false); math.Abs(again/direct-1) > 0.01 {
		t.Errorf("with the relays gone, the price is still %g times what it was", again/direct)
	}
}

func TestNewNamesThatAreSeldomReadAreNotGuessedAtForTheSakeOfThoseThatAre(t *testing.T) {
	l := newLead(math.MaxInt)
	random := rand.New(rand.NewPCG(1, 2))
	var live, others int
	publish := func(version int, guesses *int) {
		if !l.EnterNewName(factsOf(piece(version, 0)), l.now) {
			return
		}
		if _, ok := l.Prefetch(piece(version, 0)); ok {
			*guesses++
			l.offer(piece(version, 0))
		}
	}
	for i := range 600 {
		if i == 500 {
			live = 0
			others = 0
		}
		publish(100_000+i, &live)
		publish((2+i)*100_000, &others) // in a folder of its own
		l.read(piece(100_000+i, 0), true)
		l.browse(random, 1, 30)
	}
	if live < 95 || others > 5 {
		t.Errorf("of 100 live segments %d were prefetched, and of 100 names that nobody reads, %d", live, others)
	}
}
