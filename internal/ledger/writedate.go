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

// dated gives a write, or any request that rests on a token, the leader's date.
// Its proposer's may be wrong, and is from before any pause, or wait for its turn.
func (d *desk) dated(c catalog.Command) catalog.Command {
	switch {
	case c.Record.PublishedUnixMs != 0:
		c.Record.PublishedUnixMs = d.leadersDate().UnixMilli()
	case len(c.Tokens) > 0 && d.view.Format() >= catalog.Format6:
		c.UnixMs = d.leadersDate().UnixMilli()
	}
	return c
}

func (d *desk) leadersDate() time.Time {
	date, hasRead := d.voter.Date()
	if !hasRead {
		date = time.UnixMilli(max(d.calendar.Now().UnixMilli(), d.earliestNow().UnixMilli()))
	}
	return date
}
