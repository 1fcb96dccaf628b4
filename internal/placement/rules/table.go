package rules

import (
	"math"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxUnheld bounds the pieces that are remembered without being held, at about 12 MB.
	maxUnheld = 120_000
	// forgetAmong is how many are drawn to find one to forget.
	forgetAmong = 8
	// Review looks at reviewedPerRead entries for each read, but at no more than maxReviewed at once for their sake.
	reviewedPerRead = 32
	maxReviewed     = 4096
	// A copy's worth only decides which copy makes way. So on a disk with room to spare, Review reckons it once in roomyRounds.
	roomyRounds = 16
	// Counts go back memoryPerEntry reads for each piece that is known, and at least leastMemory. That is most of a day.
	memoryPerEntry = 8
	leastMemory    = 8192
)

// Facts are what the catalogue and the roster say about a piece.
type Facts struct {
	Piece   object.Piece
	Bytes   int32
	LeadKey object.LeadKey
	// Kin tend to share an audience.
	Kin Kin
	// Floor is the round trip to the nearest floor copy.
	Floor time.Duration
	// Lead is whether this box is the one that brings the piece into its site. It is not if the site has a floor copy.
	Lead bool
	// FloorInSite is whether it has.
	FloorInSite bool
	// Relayed is whether a request for the nearest floor copy would go by other boxes, for want of a connection.
	Relayed bool
}

// FactsOf fills in what a record says. isFirstInSite is whether this box would lead the piece, if its site had no floor copy.
func FactsOf(rec object.Record, piece int, floor time.Duration, floorInSite, isFirstInSite bool) Facts {
	return Facts{
		Piece:       object.Piece{Version: rec.Version, Index: piece},
		Bytes:       int32(rec.PieceSpan(piece).Length),
		LeadKey:     rec.Name.LeadKey(piece),
		Kin:         KinOf(rec.Name),
		Floor:       floor,
		Lead:        isFirstInSite && !floorInSite,
		FloorInSite: floorInSite,
	}
}

// Links are what a box has measured.
type Links struct {
	// Site is the round trip to a site-mate.
	Site time.Duration
	// UplinkBytesPerSecond is the speed of a transfer from another site.
	UplinkBytesPerSecond float64
}

// A tick is a moment on a table's own clock, which counts the reads of pieces. So a copy ages by the reads
// that pass it by, and a quiet night is no news. It wraps round, and is only ever subtracted.
type tick uint32

// An entry is what a box knows of one piece. It has no pointers, so the collector never reads a table.
type entry struct {
	version object.Version
	// active is when it was last read here, or else first heard of.
	active time.Duration
	// Since born: the reads here, those of them that began with this piece unannounced, and other sites' reports of reads.
	reads, starts, news        float32
	born, read, told, hintedAt tick
	// published is when this version took its name over, and lasted how long the one before did, plus one. Zero is unknown.
	published tick
	lasted    uint32
	// unclaimed is the clients' reads since claimedAt.
	unclaimed uint32
	claimedAt time.Duration
	// expectedUntil is the survey with whose end its lease lapses.
	expectedUntil uint32
	worth         Worth // when last reckoned, if it is held
	slot          int32 // in Table.copies, if it is held
	bytes         int32
	index         uint16
	kin           Kin
	leadKey       object.LeadKey
	floorMs       uint8
	reporter      uint8 // the site that reported last
	hint          Hint
	// grade is how strong the hint is, if it is a site-mate's guess.
	grade uint8
	// reason is why the owed chunks were fetched.
	reason Reason
	// The chunks that are held, that reads begin with, and that were prefetched and have not been read.
	held, opening, unread object.ChunkSet
	// taken has the chunks that have ever been read here. owed has those that are charged to the account, held or not.
	taken, owed                           object.ChunkSet
	lead, floorInSite, superseded, queued bool
	// isNewName is set if it was entered as it was published, with no demand to inherit, so that its age is known.
	isNewName bool
	// awaited is set from when a reader waits for it until it arrives.
	awaited bool
	// tiled is set if it is read in short ranges, so that a reader may begin anywhere in it.
	tiled bool
	// foreseen is set if a hint told of the last read that began with it. isRest is set if its hint is of a read that begins before it.
	foreseen, isRest bool
}

func (e *entry) piece() object.Piece { return object.Piece{Version: e.version, Index: int(e.index)} }

// A Table is one box's knowledge of demand, and its decisions. It is not safe for concurrent use.
type Table struct {
	Links Links
	// IsRoomy says that Review will go round many times before reads can have filled the disk.
	IsRoomy bool
	// Yields counts the bytes that came ahead of any read.
	Yields Yields

	scales Scales
	// nearby is the round trip to the nearest other site that has a demand copy.
	nearby func(object.Piece) (time.Duration, bool)
	random *rand.Rand

	// surveys counts those of what is expected that have ended.
	surveys uint32

	clock   tick
	counted float64 // reads in all: the clock, without wrapping
	entries []entry
	places  map[uint64]int32
	copies  []int32 // a heap of the entries that are held, poorest first
	// Where Review has got to, how often it has gone round, and when it last ran.
	cursor     int
	rounds     int
	reviewed   tick
	reviewedAt time.Duration

	// rent is about the worth of the copies that a full disk has lately turned out.
	rent     Worth
	forecast forecast
	families families
	arrivals arrivals
	hints    hints
	sampler  sampler
	// account is this box's, and pooled its neighbourhood's. Together they give the price, and what waits cost.
	account, pooled Account
	price           float64
	tail            tail
	// relayedShare of the pieces that this box has lately come to lead would be fetched through relays.
	relayedShare float64
	candidates   candidates
}

// NewTable makes a Table that knows nothing.
func NewTable(s Scales, seed uint64, nearby func(object.Piece) (time.Duration, bool)) *Table {
	t := &Table{account: Account{Boxes: 1}, scales: s, nearby: nearby, random: rand.New(rand.NewPCG(seed, 1)), places: map[uint64]int32{}}
	t.settle()
	return t
}

// Reads is how many reads of pieces the table has counted.
func (t *Table) Reads() int64 { return int64(t.counted) }

// Knows reports whether a piece has an entry.
func (t *Table) Knows(p object.Piece) bool { return t.find(p) != nil }

// Holds reports whether any of a piece is on the disk.
func (t *Table) Holds(p object.Piece) bool {
	e := t.find(p)
	return e != nil && e.held != 0
}

// find's result is good until an entry is added or forgotten.
func (t *Table) find(p object.Piece) *entry {
	if place, ok := t.places[p.Key()]; ok {
		return &t.entries[place]
	}
	return nil
}

// enter finds a piece's entry or makes one, and brings its facts up to date.
func (t *Table) enter(f Facts, now time.Duration) *entry {
	e := t.find(f.Piece)
	if e == nil {
		if len(t.entries)-len(t.copies) >= maxUnheld {
			t.forgetOne()
		}
		t.places[f.Piece.Key()] = int32(len(t.entries))
		t.entries = append(t.entries, entry{version: f.Piece.Version, index: uint16(f.Piece.Index), active: now, born: t.clock})
		e = &t.entries[len(t.entries)-1]
		if f.Piece.Index == 0 {
			e.opening = object.ChunksIn(int64(f.Bytes))
		}
		e.kin = f.Kin
		t.families.count(e, 1)
		t.noteRoute(f)
	}
	e.leadKey = f.LeadKey
	e.bytes = f.Bytes
	e.floorMs = uint8(min(f.Floor.Milliseconds(), 255))
	e.lead = f.Lead
	e.floorInSite = f.FloorInSite
	return e
}

func (t *Table) forgetOne() {
	var poorest *entry
	var least Worth
	for drawn := 0; drawn < forgetAmong; {
		if e := &t.entries[t.random.IntN(len(t.entries))]; e.held == 0 {
			if worth, _ := t.appraise(e); poorest == nil || worth < least {
				poorest = e
				least = worth
			}
			drawn++
		}
	}
	t.Forget(poorest.piece())
}

// Forget removes a piece's entry, and any copy with it.
func (t *Table) Forget(p object.Piece) {
	place, ok := t.places[p.Key()]
	if !ok {
		return
	}
	t.Hold(p, 0)
	t.families.count(&t.entries[place], -1)
	last := t.entries[len(t.entries)-1]
	t.entries[place] = last
	t.places[last.piece().Key()] = place
	if last.held != 0 {
		t.copies[last.slot] = place
	}
	t.entries = t.entries[:len(t.entries)-1]
	delete(t.places, p.Key())
}

// A Reading is one read of one piece, by a client or another box.
type Reading struct {
	Piece object.Piece
	// Chunks are those that are taken, and Start those, if any, that the reader waits on before it can begin.
	Chunks, Start object.ChunkSet
	// Ahead has those that a site-mate takes only because its reader may want them next.
	Ahead object.ChunkSet
	// Short is whether the whole read is a short range, such as a map's tile.
	Short bool
	// Its reader is a client of this box, or another site, or if neither a site-mate.
	ByClient    bool
	ByNeighbour bool
}

// News is what other boxes should hear of a reading.
type News struct {
	// IsRead is for other sites. They hear of an object's first read, the second, the fourth and so on,
	// from its lead, or from any box of a site that has a floor copy and so no lead.
	IsRead bool
	// Redeemed is for the piece's lead, which has charged for chunks that this box took ahead.
	Redeemed object.ChunkSet
}

// Read counts a reading.
func (t *Table) Read(r Reading, facts func() Facts, now time.Duration) (news News) {
	e := t.find(r.Piece)
	if t.sampler.takes(now, t.random) {
		t.train(e)
	}
	if e == nil {
		e = t.enter(facts(), now)
		e.opening = 0 // this read is better evidence than the usual estimate
	}
	t.age(e)
	keptForThis := e.hint != 0
	if r.Start != 0 {
		t.begin(e, r)
	} else if e.isRest && r.ByClient {
		e.hint = 0
	}
	if !r.ByNeighbour { // which would have fetched the bytes from somewhere anyway
		e.taken |= r.Chunks &^ r.Ahead
		news = t.redeem(e, r.Chunks&^r.Ahead)
	}
	if ahead := r.Ahead &^ e.held; ahead != 0 && e.lead {
		t.charge(e, ahead, ForNextRange)
	}
	t.arrivals.read(e.kin[inFolder])
	t.credit(e, 1, 0)
	e.read = t.clock
	e.active = now
	t.clock++
	t.counted++
	if keptForThis && e.held != 0 {
		t.reappraise(e)
	}
	if r.Short && r.Start != 0 && r.Piece.Index > 0 && !r.ByNeighbour {
		// Whoever reads one tile of a map, somebody soon reads those beside it.
		e.tiled = true
		e.opening = object.ChunksIn(int64(e.bytes))
		t.consider(e)
	}
	n := uint32(e.reads)
	news.IsRead = r.Piece.Index == 0 && (e.lead || e.floorInSite) && !r.ByNeighbour && n&(n-1) == 0
	return news
}

// credit adds to an entry's reads and reports, and keeps its families' counts right.
func (t *Table) credit(e *entry, reads, news float32) {
	changesFamilies := (e.reads > 0) != (e.reads+reads > 0) || (e.news > 0) != (e.news+news > 0)
	if changesFamilies {
		t.families.count(e, -1)
		defer t.families.count(e, 1)
	}
	e.reads += reads
	e.news += news
}

// train shows the forecast an entry that is about to be read, unless it is nil, and some that are not.
func (t *Table) train(read *entry) {
	if read != nil {
		t.forecast.learn(t, read, true)
	}
	for i := 0; i < controlsPerRead && len(t.entries) > 0; i++ {
		t.forecast.learn(t, &t.entries[t.random.IntN(len(t.entries))], false)
	}
}

// begin notes that a reader waits on a piece.
func (t *Table) begin(e *entry, r Reading) {
	e.awaited = e.awaited || r.Start&^e.held != 0
	e.opening |= r.Start
	if r.ByClient {
		t.account.Reads++
	}
	e.foreseen = t.hints.began(t, e)
	if !e.foreseen {
		e.starts++
	}
}

// memory is how many reads back the counts go. The more pieces share the reads, the more it takes to tell them apart.
func (t *Table) memory() float64 { return max(leastMemory, memoryPerEntry*float64(len(t.entries))) }

// age halves an entry's counts, and the time that they cover, once that is more than the memory.
func (t *Table) age(e *entry) {
	if life := t.clock - e.born; float64(life) > t.memory() {
		t.credit(e, -e.reads/2, -e.news/2)
		e.starts = e.starts / 2
		e.born += life / 2
	}
}

// List enters the start of an object that is in the catalogue, so that it may be prefetched.
func (t *Table) List(f Facts, now time.Duration) { t.consider(t.enter(f, now)) }

// Heard counts another site's report that it is reading a piece. site is any small number that stands for it.
func (t *Table) Heard(p object.Piece, site uint8) {
	if e := t.find(p); e != nil {
		t.credit(e, 0, 1)
		e.told = t.clock
		e.reporter = site
		t.consider(e)
	}
}

// Supersede notes that a piece's readers have gone on to a newer version, and reports whether the piece is known.
// A copy is then the first to go from a full disk, but stays on any other, to be served if its successor is out of reach.
func (t *Table) Supersede(old object.Piece) bool {
	e := t.find(old)
	if e != nil {
		e.superseded = true
	}
	return e != nil
}

// Reinstate undoes Supersede, for a version that a rollback has brought back.
func (t *Table) Reinstate(p object.Piece) {
	if e := t.find(p); e != nil {
		e.superseded = false
	}
}

// Inherit hands a known piece's demand on to the same piece of the name's next version.
func (t *Table) Inherit(old object.Piece, f Facts, now time.Duration) {
	past := *t.find(old)
	e := t.enter(f, now)
	t.credit(e, past.reads, past.news)
	e.starts += past.starts
	e.born = past.born
	e.read = past.read
	e.told = past.told
	e.reporter = past.reporter
	e.active = past.active
	e.tiled = past.tiled
	e.opening |= past.opening & object.ChunksIn(int64(f.Bytes))
	e.published = t.clock
	e.lasted = uint32(t.clock-past.born) + 1
	if past.lasted != 0 {
		e.lasted = (past.lasted + uint32(t.clock-past.published) + 1) / 2
	}
}

// Review looks at the next few entries in turn: a few for each read since it last did, and enough to get round
// in time. It returns the pieces that have been idle too long, which the caller should drop and Forget.
func (t *Table) Review(now time.Duration) (idle []object.Piece) {
	due := float64(len(t.entries)) * float64(now-t.reviewedAt) / float64(t.scales.Review())
	n := int(due) + 1 + min(maxReviewed, reviewedPerRead*int(t.clock-t.reviewed))
	reads := float64(t.clock - t.reviewed)
	t.account.fade(reads, t.memory())
	t.rent *= Worth(math.Exp(-reads / t.memory()))
	t.settle()
	t.reviewed = t.clock
	t.reviewedAt = now
	for range min(n, len(t.entries)) {
		t.cursor = (t.cursor + 1) % len(t.entries)
		t.rounds += oneIf(t.cursor == 0)
		e := &t.entries[t.cursor]
		// It looks two reviews ahead, so that a copy is gone by the idle time and not soon after.
		if now-e.active >= t.scales.Idle-2*t.scales.Review() && !t.isExpected(e) {
			idle = append(idle, e.piece())
			continue
		}
		t.age(e)
		if e.held != 0 && (!t.IsRoomy || (t.rounds+t.cursor)%roomyRounds == 0) {
			t.reappraise(e)
		}
		t.consider(e)
	}
	return idle
}
