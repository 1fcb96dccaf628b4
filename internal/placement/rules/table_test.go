package rules

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A lead is a box with room for so many whole pieces, whose floors are all 40 ms away.
type lead struct {
	*Table
	now    time.Duration
	room   int
	held   map[object.Piece]bool
	nearby map[object.Piece]bool
}

const whole = object.ChunkSet(1<<object.PieceChunks - 1)

func newLead(room int) *lead {
	l := &lead{room: room, held: map[object.Piece]bool{}, nearby: map[object.Piece]bool{}}
	l.Table = NewTable(Scales{Idle: DefaultIdle}, 1, func(p object.Piece) (time.Duration, bool) { return time.Millisecond, l.nearby[p] })
	l.Links = Links{Site: 2 * time.Millisecond, UplinkBytesPerSecond: 1e9}
	return l
}

func piece(version, index int) object.Piece {
	return object.Piece{Version: object.Version(version), Index: index}
}

func factsOf(p object.Piece) Facts {
	return Facts{Piece: p, Bytes: object.PieceBytes, Kin: Kin{inFolder: uint16(p.Version / 100_000)}, Floor: 40 * time.Millisecond, Lead: true}
}

func (l *lead) offer(p object.Piece) {
	worth, ok := l.Wants(p, whole, true)
	for ok && len(l.held) >= l.room {
		var poorest object.Piece
		poorest, ok = l.Outbid(worth)
		if ok {
			delete(l.held, poorest)
			l.Hold(poorest, 0)
		}
	}
	if ok {
		l.held[p] = true
		l.Hold(p, whole)
	} else {
		l.Missed(p, whole)
	}
}

// read reports whether the piece was here. start says whether a reader waits on it.
func (l *lead) read(p object.Piece, start bool) (hit bool) {
	l.Read(Reading{Piece: p, Chunks: whole, Start: whole * object.ChunkSet(oneIf(start)), ByClient: true}, func() Facts { return factsOf(p) }, l.now)
	hit = l.held[p]
	if !hit {
		l.offer(p)
	}
	l.now += 10 * time.Millisecond
	if l.Reads()%32 == 0 {
		l.Review(l.now)
	}
	return hit
}

// browse reads n of a hundred objects from first on, and returns the share of hits.
func (l *lead) browse(random *rand.Rand, first, n int) (hits float64) {
	for range n {
		hits += float64(oneIf(l.read(piece(first+random.IntN(100), 0), true))) / float64(n)
	}
	return hits
}

func TestFavouritesOutlastACrawlerANightAndARestartButNotAChangeOfTaste(t *testing.T) {
	l := newLead(120)
	random := rand.New(rand.NewPCG(1, 2))
	l.browse(random, 1, 5000)
	for i := range 1000 {
		l.read(piece(1000+i, 0), true)
		l.browse(random, 1, 1)
	}
	l.now += 12 * time.Hour
	if idle := l.Review(l.now); len(idle) > 0 {
		t.Errorf("%d pieces were idle after one night", len(idle))
	}
	saved := l.Save(l.now).Encode()
	next := newLead(120)
	next.held = l.held
	if !next.Restore(saved, 0) {
		t.Fatal("what was saved could not be restored")
	}
	for p := range next.held {
		next.Hold(p, whole)
	}
	for i := range 200 {
		next.read(piece(5000+i, 0), true)
	}
	if hits := next.browse(random, 1, 200); hits < 0.9 {
		t.Errorf("%.0f%% of the morning's reads were hits", 100*hits)
	}
	next.browse(random, 200, 3000)
	if hits := next.browse(random, 200, 500); hits < 0.9 {
		t.Errorf("%.0f%% of the reads of the new favourites were hits", 100*hits)
	}
}

func TestADamagedSaveIsNotBelieved(t *testing.T) {
	l := newLead(1)
	l.read(piece(1, 0), true)
	saved := l.Save(0).Encode()
	saved[len(saved)-40] ^= 1
	for _, in := range [][]byte{saved, saved[:100], nil} {
		if newLead(1).Restore(in, 0) {
			t.Errorf("%d damaged bytes were restored", len(in))
		}
	}
}

func TestLiveSegmentsArePrefetchedWhileTheyHaveViewersAndDoNotStay(t *testing.T) {
	l := newLead(110)
	random := rand.New(rand.NewPCG(1, 2))
	stream := func(first, n, viewers int) (prefetched int) {
		for v := first; v < first+n; v++ {
			l.EnterNewName(factsOf(piece(v, 0)), l.now)
			if _, ok := l.Prefetch(piece(v, 0)); ok {
				prefetched++
				l.offer(piece(v, 0))
			}
			for range viewers {
				l.read(piece(v, 0), true)
			}
			l.browse(random, 1, 30)
		}
		return prefetched
	}
	stream(100_000, 200, 30)
	if n := stream(101_000, 50, 30); n < 48 {
		t.Errorf("%d of 50 segments were prefetched for their viewers", n)
	}
	if hits := l.browse(random, 1, 300); hits < 0.9 {
		t.Errorf("dead segments left room for only %.0f%% of other reads", 100*hits)
	}
	stream(102_000, 50, 0)
	if n := stream(103_000, 50, 0); n > 5 {
		t.Errorf("%d of 50 segments were prefetched for nobody", n)
	}
}

func TestAFullDiskPrefersStartsAndWhatNoNeighbourHas(t *testing.T) {
	l := newLead(100)
	random := rand.New(rand.NewPCG(1, 2))
	for v := 1; v <= 100; v++ {
		l.nearby[piece(1000+v, 0)] = true
	}
	for range 3000 {
		v := 1 + random.IntN(100)
		l.read(piece(v, 0), true)
		l.read(piece(v, 1), false)
		l.read(piece(1000+v, 0), true)
	}
	starts := 0
	for v := 1; v <= 100; v++ {
		starts += oneIf(l.held[piece(v, 0)])
	}
	if starts < 75 {
		t.Errorf("only %d of 100 places went to starts that would come from far away", starts)
	}
}

// scan reads every so-manyth of a catalogue once, prefetching meanwhile, and returns the pieces wasted for each read.
func (l *lead) scan(objects, every int) float64 {
	for v := 1; v <= objects; v++ {
		l.List(factsOf(piece(v, 0)), 0)
	}
	wasted := 0
	for v := 1; v <= objects; v += every {
		wasted -= oneIf(l.read(piece(v, 0), true))
		for p, ok := l.NextPrefetch(); ok; p, ok = l.NextPrefetch() {
			wasted++
			l.offer(p.Piece)
		}
	}
	return float64(wasted*every) / float64(objects)
}

func TestNextToNothingIsWastedOnACatalogueOfWhichEveryReadMisses(t *testing.T) {
	if wasted := newLead(1<<20).scan(20_000, 10); wasted > 0.02 {
		t.Errorf("%.2f pieces were wasted for each read", wasted)
	}
}

func TestANeighbourWhoClaimsHugeNeedsCannotMakePrefetchingFree(t *testing.T) {
	l := newLead(1)
	l.Pool(Account{Boxes: 1, Needed: 1e15})
	l.account.Needed = 100e6
	l.account.Wasted = 10 * 100e6
	l.settle()
	if l.price < 100*leastPrice {
		t.Errorf("having wasted ten times what it needed, a box pays %.1f times the least price", l.price/leastPrice)
	}
}

func TestACopyGoesByTheIdleTime(t *testing.T) {
	l := newLead(1)
	l.read(piece(1, 0), true)
	if len(l.Review(DefaultIdle/2)) != 0 || len(l.Review(DefaultIdle-DefaultIdle/16)) != 1 {
		t.Error("it went too soon, or too late")
	}
}

// claims plays a read a second at a site for a while, and reports when the floor copy moved there, if it did.
func claims(table *Table, claimSet *ClaimSet, site roster.Site, from, to time.Duration) (moved time.Duration) {
	for now := from; now < to; now += time.Second {
		table.Read(Reading{Piece: piece(1, 0), Start: whole, ByClient: true}, func() Facts { return factsOf(piece(1, 0)) }, now)
		if rate := table.Claim(1, now); rate > 0 {
			claim := Claim{From: roster.Member{Box: roster.Box(site + "-0"), Site: site, DiskBytes: 10e9}, ReadsPerSecond: rate, Delay: 30 * time.Millisecond, At: now}
			if box, _ := claimSet.Enter(claim, "home", 5e6, table.scales); box != "" {
				return now
			}
		}
	}
	return 0
}

func TestByDefaultAFloorCopyFollowsDemandInAQuarterOfAnHourButNotATrain(t *testing.T) {
	if at := claims(newLead(1).Table, new(ClaimSet), "stadium", 0, time.Hour); at == 0 || at > 15*time.Minute {
		t.Errorf("it moved after %v", at)
	}
	station := newLead(1).Table
	claimSet := new(ClaimSet)
	for arrives := time.Duration(0); arrives < 3*time.Hour; arrives += 15 * time.Minute {
		if at := claims(station, claimSet, "station", arrives, arrives+4*time.Minute); at != 0 {
			t.Fatalf("it went after a train, at %v", at)
		}
	}
}

func TestALargerDiskLeadsMoreAndLosingABoxMovesOnlyItsShare(t *testing.T) {
	site := []roster.Member{{Box: "a", DiskBytes: 1}, {Box: "b", DiskBytes: 1}, {Box: "c", DiskBytes: 6}}
	large := 0
	for key := range object.LeadKey(4000) {
		lead, _ := Lead(site, key, nil)
		without, _ := Lead(site, key, func(box roster.Box) bool { return box == "a" })
		large += oneIf(lead.Box == "c")
		if lead.Box != "a" && without.Box != lead.Box {
			t.Fatalf("key %d moved from %s to %s", key, lead.Box, without.Box)
		}
	}
	if large < 2850 || large > 3150 {
		t.Errorf("three quarters of the disk leads %d keys of 4,000", large)
	}
}

func TestARoomyDiskStillKnowsWhichCopiesAreFavourites(t *testing.T) {
	l := newLead(1000)
	l.IsRoomy = true
	random := rand.New(rand.NewPCG(1, 2))
	l.browse(random, 1, 500)
	l.browse(random, 1001, 20_000)
	for range 90 { // a large publish takes the room
		poorest, _ := l.Poorest()
		if poorest.Version > 1000 {
			t.Fatalf("version %d, a favourite, makes way before those that are no longer read", poorest.Version)
		}
		l.Hold(poorest, 0)
	}
}
