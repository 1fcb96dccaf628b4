package s3

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

// datedBack is how many of a name's earlier versions are looked at. Only those that raced with a version can share or pass its date.
const datedBack = 64

// dateDisorder is how much later an earlier version's date may be: a write has 20 s to commit, and two boxes' dates may be 30 s apart.
const dateDisorder = time.Minute

// modified is a version's date to S3 tools: when its upload began, as at Amazon. A tool that syncs takes a file that is
// older than that to have been sent, which is not so of one that changed between the upload's start and its commit.
func modified(rec *object.Record) time.Time {
	if rec.BeganUnixMs == 0 {
		return published(rec)
	}
	return time.Unix(min(rec.BeganUnixMs, rec.PublishedUnixMs)/1000, 0).UTC()
}

// unixMsAt gives the network's date for a moment on this box's clock, which may be wrong.
func (c *call) unixMsAt(moment time.Time) int64 {
	return c.Catalog.Now().Add(-time.Since(moment)).UnixMilli()
}

// dates are what a condition on a date is tested against. Dates don't order versions: they are whole seconds, and each is
// by the clock of the box that took the publish, from before its commit. So a client's date may be an earlier version's,
// though it is no earlier than this one's.
type dates struct {
	own time.Time
	// committed may be much later. A client that goes by its own clock was given an earlier version until then.
	committed time.Time
	// others is the latest date that the versions before it have, or may have had: one that is released leaves none.
	others time.Time
	// isShared is set if one of those has its date too, or may have had.
	isShared bool
}

func (d *dates) noteOther(date time.Time) {
	if date.After(d.others) {
		d.others = date
	}
}

// unchangedSince is for If-Modified-Since. In doubt it is false, which costs only a transfer.
func (d dates) unchangedSince(date time.Time) bool {
	mayHaveIt := date.Equal(d.own) || !d.committed.After(date)
	return mayHaveIt && d.others.Before(date)
}

// changedSince is for If-Unmodified-Since. A version passes by its own date only if no other's client could send the same.
func (d dates) changedSince(date time.Time) bool {
	if date.Equal(d.own) {
		return d.isShared
	}
	return !d.unchangedSince(date)
}

// datesOf gives one answer throughout a call, which chooses its bytes and its status at different moments.
func (c *call) datesOf(rec *object.Record) dates {
	if d, known := c.dates[rec.Version]; known {
		return d
	}
	d := dates{own: modified(rec), committed: published(rec)}
	later := *rec
	for looked := 1; looked <= datedBack; looked++ {
		earlier, ok := c.Catalog.Before(rec.Name, later.Version)
		if earlier.Version < later.Previous { // one between them has been released
			latest := published(&later).Add(dateDisorder)
			d.isShared = d.isShared || !latest.Before(d.own)
			d.noteOther(latest)
		}
		if !ok {
			break
		}
		if !earlier.Deleted {
			// A box of an earlier build gives the date of the commit.
			d.isShared = d.isShared || modified(&earlier).Equal(d.own) || published(&earlier).Equal(d.own)
			d.noteOther(published(&earlier))
		}
		if looked == datedBack && !published(&earlier).Before(d.own) { // yet more may have come during its upload
			d.isShared = true
			d.noteOther(published(&earlier))
		}
		later = earlier
	}
	if c.dates == nil {
		c.dates = map[object.Version]dates{}
	}
	c.dates[rec.Version] = d
	return d
}
