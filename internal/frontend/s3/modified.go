package s3

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

// modified is a version's date to S3 tools. A listing has its milliseconds, and a header only its second.
func modified(rec *object.Record) time.Time { return time.UnixMilli(rec.DateUnixMs()).UTC() }

// unixMsAt gives the network's date for a moment on this box's clock, which may be wrong.
func (c *call) unixMsAt(moment time.Time) int64 {
	return c.Catalog.Now().Add(-time.Since(moment)).UnixMilli()
}

// unchangedSince reports whether a client that sends a date is sure to have this version, and no earlier one. The date
// may be a Last-Modified, or by the client's own clock: then it was given an earlier version until this one's commit.
func (c *call) unchangedSince(rec *object.Record, date time.Time) bool {
	own := modified(rec).Truncate(time.Second)
	if rec.Dating == nil { // an earlier version may have any date up to its own commit
		earlier, kept := c.Catalog.At(rec.Name, rec.Previous)
		if rec.Previous != 0 && (!kept || !published(&earlier).Before(own)) {
			return date.After(published(rec).Add(time.Minute))
		}
	}
	if date.Equal(own) {
		return rec.Dating == nil || !rec.Dating.SharesSecond
	}
	return date.After(own) && !date.Before(published(rec))
}
