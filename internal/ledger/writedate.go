package ledger

import (
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
)

// earliestNow is the latest date that is known to have passed. Just after a start, the newest write's can be a whole tick later than the voters'.
func (d *desk) earliestNow() time.Time {
	return time.UnixMilli(max(d.calendar.date().Earliest.UnixMilli(), d.openedUnixMs.Load()+time.Since(d.opened).Milliseconds()))
}

// noteWrite takes the date that a leader has given a write for one that has passed.
func (d *desk) noteWrite(c Change) {
	if c.Record.Dating != nil && c.Record.Origin == nil && !c.Erased {
		d.openedUnixMs.Store(c.Record.PublishedUnixMs - time.Since(d.opened).Milliseconds())
	}
}

// dated gives a write the leader's date. Its publisher's may be wrong, and is from before any wait for its turn.
func (d *desk) dated(c catalog.Command) catalog.Command {
	if c.Record.PublishedUnixMs == 0 {
		return c
	}
	date, hasRead := d.voter.Date()
	if !hasRead {
		date = time.UnixMilli(max(d.calendar.Now().UnixMilli(), d.earliestNow().UnixMilli()))
	}
	c.Record.PublishedUnixMs = date.UnixMilli()
	return c
}
