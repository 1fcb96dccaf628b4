package ledger

import (
	"strconv"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

const (
	// newsTime is how long a record takes, with no fault, from the leader's dating it to any box's having it.
	newsTime = time.Second
	// usualDateLag is how far the voters' date, as a box hears it, is behind their clocks. Reading those waits a second for a silent voter.
	usualDateLag = 2 * time.Second
	// laterEntryBytes of the log are searched for proof of a commit. That is a few tenths of a second of the busiest ledger.
	laterEntryBytes = 128 << 10
	// logReadTime is how long that may take.
	logReadTime = time.Second
)

// IsRecent reports whether a record may have been committed within a period of a few seconds. If the box can't tell, it says so for that long.
// A record's date is no proof, since a clock may be wrong and a commit may be late. It counts only if the proof is within newsTime of it.
func (l *Ledger) IsRecent(r object.Record, period time.Duration) bool {
	byDate := l.Now().Sub(time.UnixMilli(r.PublishedUnixMs))
	showsOlder := func(proven time.Duration) bool {
		return proven >= period || byDate >= period && byDate <= proven+newsTime
	}
	return !showsOlder(l.Age(r)) && !showsOlder(l.replica.HeldFor(r.Version)) && !showsOlder(l.ageByLaterEntries(r))
}

// ageByLaterEntries is the least time since a record's commit, for a box that heard of it late.
func (l *Ledger) ageByLaterEntries(r object.Record) time.Duration {
	unixMs := r.PublishedUnixMs // all that there is of a record that the box was lent
	if r.Version <= l.Position() {
		unixMs = l.committedBy(r.Version)
	}
	if unixMs == 0 {
		return 0
	}
	return l.nowNear(l.earliestNow()).Sub(time.UnixMilli(unixMs))
}

// earliestNow is the latest date that is known to have passed. Just after a start, the newest write's can be a whole tick later than the voters'.
func (l *Ledger) earliestNow() time.Time {
	return time.UnixMilli(max(l.date().Earliest.UnixMilli(), l.openedUnixMs.Load()+time.Since(l.opened).Milliseconds()))
}

// committedBy searches the log, once for all who ask meanwhile. It gives zero if the disk hangs.
func (l *Ledger) committedBy(v object.Version) (unixMs int64) {
	search := l.logSearches.DoChan(strconv.FormatUint(uint64(v), 10), func() (any, error) {
		later, err := l.replica.Since(v, laterEntryBytes)
		return catalog.CommittedBy(v, later.Entries), err
	})
	select {
	case found := <-search:
		return found.Val.(int64)
	case <-time.After(logReadTime):
		return 0
	}
}

// noteWrite takes the date that a leader has given a write for one that has passed.
func (l *Ledger) noteWrite(c Change) {
	if c.Record.Dating != nil && c.Record.Origin == nil && !c.Released {
		l.openedUnixMs.Store(c.Record.PublishedUnixMs - time.Since(l.opened).Milliseconds())
	}
}

// nowNear is the box's own clock if that is just ahead of a date that has passed, and otherwise that date.
func (l *Ledger) nowNear(earliest time.Time) time.Time {
	own := l.config.Wall()
	if ahead := own.Sub(earliest); ahead < 0 || ahead > usualDateLag {
		return earliest
	}
	return own
}

// dated gives a write the leader's date. Its publisher's may be wrong, and is from before any wait for its turn.
func (l *Ledger) dated(c catalog.Command) catalog.Command {
	if c.Record.PublishedUnixMs == 0 {
		return c
	}
	date, hasRead := l.voter.Date()
	if !hasRead {
		date = time.UnixMilli(max(l.Now().UnixMilli(), l.earliestNow().UnixMilli()))
	}
	c.Record.PublishedUnixMs = date.UnixMilli()
	return c
}
