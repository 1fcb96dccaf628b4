package rules

import (
	"math"
	"math/rand/v2"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// expected is the reads that the table foresees of a piece.
func (l *lead) expected(p object.Piece) float64 {
	return l.outlook(l.find(p)).reads
}

// firstReads lists two kinds of object, has ten of the odd kind read for each of the even,
// and returns how many more reads are then expected of an odd one that nobody has read than of an even one.
func firstReads(list func(l *lead, f Facts, odd bool)) float64 {
	const objects = 20_000
	l := newLead(objects)
	for v := 1; v <= objects; v++ {
		list(l, factsOf(piece(v, 0)), v%2 == 1)
	}
	for i := range 3000 {
		l.read(piece(3+2*i, 0), true)
		if i%10 == 0 {
			l.read(piece(4+2*i, 0), true)
		}
	}
	return l.expected(piece(1, 0)) / l.expected(piece(2, 0))
}

func TestABoxLearnsWhichSizesItsReadersTryNext(t *testing.T) {
	times := firstReads(func(l *lead, f Facts, odd bool) {
		if odd {
			f.Bytes = 10_000
		}
		l.List(f, 0)
	})
	if times < 4 {
		t.Errorf("small objects are read ten times as often as large, and are expected %.1f times as often", times)
	}
}

func TestABoxLearnsHowMuchASecondReportSays(t *testing.T) {
	times := firstReads(func(l *lead, f Facts, odd bool) {
		l.List(f, 0)
		l.Heard(f.Piece, 1)
		if odd {
			l.Heard(f.Piece, 1)
		}
	})
	if times < 4 {
		t.Errorf("objects that were reported twice are read ten times as often, and are expected %.1f times as often", times)
	}
}

func TestTheNextRangeOfAViewerWhoIsOverdueLosesItsWorth(t *testing.T) {
	const readsBetweenRanges = 200
	l := newLead(1000)
	random := rand.New(rand.NewPCG(1, 2))
	for index := 1; index <= 200; index++ {
		l.Expect(factsOf(piece(500, index)), NextRange, whole, l.now)
		l.browse(random, 1, readsBetweenRanges)
		if index%2 == 0 {
			l.read(piece(500, index), true)
		}
	}
	abandoned := piece(500, 300)
	l.Expect(factsOf(abandoned), NextRange, whole, l.now)
	fresh, _ := l.appraise(l.find(abandoned))
	l.browse(random, 1, 4*readsBetweenRanges)
	overdue, _ := l.appraise(l.find(abandoned))
	if overdue > fresh/20 {
		t.Errorf("after four gaps with no read, it has %.0f%% of its first worth", 100*overdue/fresh)
	}
}

func TestAFullDiskFindsRoomForASmallFavouriteThatASiteMateHas(t *testing.T) {
	l := newLead(50)
	random := rand.New(rand.NewPCG(1, 2))
	menu := Facts{Piece: piece(500, 0), Bytes: 4000}
	for range 1000 {
		l.Read(Reading{Piece: menu.Piece, Start: 1, ByClient: true}, func() Facts { return menu }, l.now)
		l.browse(random, 1, 12)
	}
	if _, wanted := l.Wants(menu.Piece, 1, false); !wanted {
		t.Error("every read of it will go on asking the site-mate")
	}
}

func TestBehindAThinUplinkAFullDiskKeepsMoreOfWhatIsReadMost(t *testing.T) {
	middleOverStart := func(bytesPerSecond float64) Worth {
		l := newLead(10)
		l.Links.UplinkBytesPerSecond = bytesPerSecond
		for range 100 {
			l.read(piece(1, 0), true)
			l.read(piece(1, 1), false)
		}
		start, _ := l.appraise(l.find(piece(1, 0)))
		middle, _ := l.appraise(l.find(piece(1, 1)))
		return middle / start
	}
	thin := middleOverStart(100e6 / 8)
	thick := middleOverStart(1e9 / 8)
	if thin < 2*thick {
		t.Errorf("the middle of a clip is worth %.2f of its start at 100 Mbit/s, and %.2f at a gigabit", thin, thick)
	}
}

func TestAThinLinkIsSpentOnTheBestOfManyCandidates(t *testing.T) {
	const objects = 10 * maxCandidates
	const smallOneIn = 20
	l := newLead(objects)
	for range 5000 {
		l.read(piece(objects+1, 0), true)
	}
	l.price = math.Inf(1)
	for v := 1; v <= objects; v++ {
		f := factsOf(piece(v, 0))
		if v%smallOneIn == 0 {
			f.Bytes = 1000
		}
		l.List(f, 0)
	}
	l.price = 0
	for i := range l.entries {
		l.consider(&l.entries[i])
	}
	for i := range 500 {
		if p, ok := l.NextPrefetch(); !ok || p.Piece.Version%smallOneIn != 0 {
			t.Fatalf("prefetch %d is %v, while small objects that are as likely to be read are waiting", i, p)
		}
		l.price = 0
	}
}
