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
	// longReadsInRow is how many successive versions must be read before long objects are ordered.
	longReadsInRow = 3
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
	// unread counts the versions since the last read here, and readsInRow the reads since one was skipped.
	unread, readsInRow int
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
	return rec.Size > 0 && rec.Size <= MaxBytes && (!rec.Staged || rec.Upload.IsEncoded())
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
	s.credit.Charge(rec.Size)
	if !rec.Staged {
		s.add(rec, now)
	}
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
	s.unread++
	s.newest = latest{name: rec.Name, version: rec.Version, unixMs: rec.PublishedUnixMs}
	s.gap = max(now-s.seen, s.gap*7/8)
	s.size = max(rec.Size, s.size*7/8)
	s.seen = now
}

// countRead extends the row of reads, or begins another. One version may have come a moment before its turn.
func (s *series) countRead() {
	switch s.unread {
	case 0: // another old version, which says nothing of the next
	case 1, 2:
		s.readsInRow++
	default:
		s.readsInRow = 1
	}
	s.unread = 0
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
	id := rec.Series()
	o.mu.Lock()
	defer o.mu.Unlock()
	s, ok := o.known.Peek(id)
	if !ok || !isOrderable(rec) || s.newest.unixMs-rec.PublishedUnixMs > recentFor.Milliseconds() {
		return
	}
	s.countRead()
	// An order brings whole versions. Most readers of a long object take only its start, and its
	// folder's next name has other readers, unless a playlist or a row of reads shows a stream.
	if !id.Rewrites && !s.hasPlaylist && rec.Size > object.StartBytes && s.readsInRow < longReadsInRow {
		return
	}
	now := o.now()
	s.credit.Read(rec.Size, now)
	stands, reason := s.credit.Stands(now)
	if !stands || !s.isGoing(now) || o.orders[id] != nil || o.openLocked(id, reason) == nil {
		return
	}
	// A player begins a little behind, and what was published meanwhile is too early for the order.
	if !id.Rewrites && s.newest.version > rec.Version {
		o.unsent = append(o.unsent, s.newest.version)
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
