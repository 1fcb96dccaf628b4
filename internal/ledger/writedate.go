package ledger

import (
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
)

// earliestNow is the latest date that is known to have passed. Just after a start, the newest write's can be a whole tick later than the voters'.
func (l *Ledger) earliestNow() time.Time {
	return time.UnixMilli(max(l.date().Earliest.UnixMilli(), l.openedUnixMs.Load()+time.Since(l.opened).Milliseconds()))
}

// noteWrite takes the date that a leader has given a write for one that has passed.
func (l *Ledger) noteWrite(c Change) {
	if c.Record.Dating != nil && c.Record.Origin == nil && !c.Erased {
		l.openedUnixMs.Store(c.Record.PublishedUnixMs - time.Since(l.opened).Milliseconds())
	}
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
