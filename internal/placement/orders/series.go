package orders

import (
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

const (
	// seriesLife is the longest gap between two versions of a series that is still going. It covers feeds of every 30 s.
	// A slower one's readers seldom come so soon after a publish that an order would pay for its renewals.
	seriesLife = 40 * time.Second
	// A series has ended after quietGaps of its longest recent gap, and at least leastQuiet.
	quietGaps  = 4
	leastQuiet = 15 * time.Second
	// recentFor is how far behind a series' newest version a read may be, and still show that the next is wanted.
	recentFor = 30 * time.Second
	// justRewritten is how soon after a version's news a read shows that others come before the news.
	justRewritten = time.Second
)

// A series is what every box learns of one from the ledger and from its own readers.
type series struct {
	versions int
	newest   latest
	// seen is when the newest came, and gap about the longest wait for one lately.
	seen, gap time.Duration
	// size is about the largest of its recent versions.
	size int64
	// hasPlaylist is set for a folder in which a playlist is being rewritten.
	hasPlaylist bool
	credit      placement.Credit
	uptake      placement.Uptake
	// uptake has counted every version after uncounted, up to counted.
	uncounted, counted object.Version
	// registered are the boxes that have asked this one, as a registrar, for a parent.
	registered []registration
}

type latest struct {
	name    object.Name
	version object.Version
	unixMs  int64
}

func (s *series) isGoing(now time.Duration) bool {
	return s.versions >= 2 && now-s.seen < min(seriesLife, max(leastQuiet, quietGaps*s.gap))
}

// renewalPeriod is how often an order of the series is renewed. A renewal only keeps a parent from
// sending to a child that has died, so it is worth its messages once in so many bytes.
func (s *series) renewalPeriod() time.Duration {
	versions := renewalBytes / max(1, s.size)
	return min(max(time.Duration(versions)*s.gap, leastRenewalPeriod), longestRenewalPeriod)
}

// seriesLocked finds a series, or begins one.
func (o *StandingOrders) seriesLocked(id object.Series) *series {
	s, ok := o.known.Get(id)
	if ok {
		return s
	}
	s = &series{}
	if r := o.orders[id]; r != nil {
		s = r.series
	}
	o.known.Add(id, s)
	return s
}

// isOrderable reports whether a version, or a draft, is one that orders carry. An erasure's files are not read until it is.
func isOrderable(rec *object.Record) bool {
	return rec.FileBytes() > 0 && rec.Size <= MaxBytes && (!rec.Staged || rec.Upload.IsEncoded())
}

func (o *StandingOrders) noteChange(c ledger.Change) {
	rec := &c.Record
	if rec.Version == 0 || c.Erased || !isOrderable(rec) {
		return
	}
	id := rec.Series()
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, ok := o.rootOfLocked(id); !ok {
		return
	}
	now := o.now()
	s := o.seriesLocked(id)
	if !rec.Staged {
		o.countVersionLocked(rec, s)
		s.add(rec, now)
	}
	s.credit.Charge(rec.Size)
	if id.Rewrites && rec.Name.IsPlaylist() {
		o.seriesLocked(object.Series{Path: rec.Name.Folder(), Publisher: id.Publisher}).hasPlaylist = true
	}
	o.committedLocked(*rec)
}

func (s *series) add(rec *object.Record, now time.Duration) {
	if s.versions == 0 || now-s.seen >= seriesLife {
		s.versions = 0
		s.seen = now
	}
	s.versions++
	s.newest = latest{name: rec.Name, version: rec.Version, unixMs: rec.PublishedUnixMs}
	s.gap = max(now-s.seen, s.gap*7/8)
	s.size = max(rec.Size, s.size*7/8)
	s.seen = now
}

// expectedLocked is the chance that a series' next version is read, before it has a record of its own. It
// also gives the box's record, if the series is of the kind that this is kept for.
func (o *StandingOrders) expectedLocked(id object.Series, s *series) (float64, *placement.Uptake) {
	switch {
	case s.hasPlaylist || id.Rewrites && object.Name(id.Path).IsPlaylist():
		return 1, nil
	case !id.Rewrites && s.size > object.StartBytes:
		// An order brings whole versions. Most readers of a long object take only its start, and
		// its folder's next name has other readers.
		return 0, nil
	}
	return o.uptake.Chance(1), &o.uptake
}

// countVersionLocked adds a new version to the records, if the reads here have paid for it.
func (o *StandingOrders) countVersionLocked(rec *object.Record, s *series) {
	now := o.now()
	if isPaidFor, _ := s.credit.Stands(now); !isPaidFor || now-s.seen >= seriesLife {
		return
	}
	if s.counted != s.newest.version {
		s.uncounted = s.newest.version
	}
	s.counted = rec.Version
	_, box := o.expectedLocked(rec.Series(), s)
	s.uptake.Publish(box)
}

// isWantedLocked reports whether this box's own readers make a series worth an order, and why.
func (o *StandingOrders) isWantedLocked(id object.Series, s *series) (isWanted bool, reason string) {
	isPaidFor, reason := s.credit.Stands(o.now())
	expected, _ := o.expectedLocked(id, s)
	if isPaidFor && !placement.IsLikelyEnough(s.uptake.Chance(expected), o.orders[id] != nil) {
		return false, "too few of its versions are read here"
	}
	return isPaidFor, reason
}

// Read counts a client's read of a version's start. Nil Orders count nothing.
func (o *StandingOrders) Read(rec *object.Record) {
	if o == nil {
		return
	}
	slot := &o.counted[rec.Version%countedSlots]
	if slot.Load() >= uint64(rec.Version) {
		return
	}
	slot.Store(uint64(rec.Version))
	if chance, isWanted := o.countRead(rec); isWanted && o.host.Affords(chance, rec.Size) {
		o.openFor(rec)
	}
}

// countRead reports whether a first read of a version calls for a new order, and the chance that its
// next version is read. A stream counts as certain, since nothing else fetches its segments ahead.
func (o *StandingOrders) countRead(rec *object.Record) (chance float64, isWanted bool) {
	id := rec.Series()
	o.mu.Lock()
	defer o.mu.Unlock()
	s, ok := o.known.Peek(id)
	if !ok || !isOrderable(rec) || s.newest.unixMs-rec.PublishedUnixMs > recentFor.Milliseconds() {
		return 0, false
	}
	expected, box := o.expectedLocked(id, s)
	if rec.Version > s.uncounted && rec.Version <= s.counted {
		s.uptake.Read(box)
	}
	now := o.now()
	s.credit.Read(rec.Size, now)
	if o.orders[id] != nil {
		return 0, false
	}
	if id.Rewrites && now-s.seen < justRewritten {
		o.ledger.ShortenBatches()
	}
	isWanted, _ = o.isWantedLocked(id, s)
	chance = s.uptake.Chance(expected)
	if box == nil {
		chance = max(chance, expected)
	}
	return chance, isWanted && s.isGoing(now)
}

// openFor orders the series of a version that has been read.
func (o *StandingOrders) openFor(rec *object.Record) {
	id := rec.Series()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.orders[id] != nil {
		return
	}
	r := o.openLocked(id, "its versions are read here soon after they are published")
	// A player begins a little behind, and what was published meanwhile is too early for the order.
	if r != nil && !id.Rewrites && r.series.newest.version > rec.Version {
		o.unsent = append(o.unsent, r.series.newest.version)
	}
}

// Covers reports whether a version goes where it is ordered, so that guessing would only waste bytes.
// That is so where an order stood before it was published, and everywhere for the segments of a stream.
func (o *StandingOrders) Covers(rec *object.Record) bool {
	if o == nil || !isOrderable(rec) {
		return false
	}
	id := rec.Series()
	o.mu.Lock()
	defer o.mu.Unlock()
	s, ok := o.known.Peek(id)
	isRecent := ok && s.newest.unixMs-rec.PublishedUnixMs <= recentFor.Milliseconds()
	r := o.orders[id]
	return ok && s.hasPlaylist || isRecent && r != nil && rec.Version > r.after
}
