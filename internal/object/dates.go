package object

import "cmp"

// Dating is what the ledger works out for a record from the one before it, so that nobody needs that one again.
type Dating struct {
	_ struct{} `cbor:",toarray"`
	// AheadMs is how much later the record's Date is than its PublishedUnixMs. It is often negative.
	AheadMs int64
	// SharesSecond says that an earlier version of the name, other than a deletion, has its Date in the same second.
	SharesSecond bool
	// RangeWindowMs has no effect. See WithFormat4Window.
	RangeWindowMs int64
}

// A Source is the version that an S3 copy read as its name's newest. It is zero for any other copy.
type Source struct {
	_       struct{} `cbor:",toarray"`
	Name    Name
	Version Version
}

// DatedAfter is the record as it follows the name's newest, which is zero if there is none.
//
// Its Date is when its upload began, as at Amazon, since a tool that syncs takes any older file to have been sent. But it is always
// later than its predecessor's, so a mirror that has that one's date sees the change.
func (r Record) DatedAfter(previous Record) Record {
	date := max(r.beganUnixMs(), previous.DateUnixMs()+1)
	d := Dating{AheadMs: date - r.PublishedUnixMs}
	if previous.Version != 0 && date/1000 == previous.DateUnixMs()/1000 {
		d.SharesSecond = !previous.Deleted || previous.Dating == nil || previous.Dating.SharesSecond
	}
	r.BeganUnixMs = 0
	r.Dating = &d
	return r
}

// DateUnixMs is a version's date to S3 tools. One from before the ledger fixed dates has whole seconds.
func (r *Record) DateUnixMs() int64 {
	if r.Dating == nil {
		return r.beganUnixMs() / 1000 * 1000
	}
	return r.PublishedUnixMs + r.Dating.AheadMs
}

func (r *Record) beganUnixMs() int64 {
	return min(cmp.Or(r.BeganUnixMs, r.PublishedUnixMs), r.PublishedUnixMs)
}

// WithFormat4Window completes a dated record as entries of format 4 do, whose rows must have the same bytes on every box.
func (r Record) WithFormat4Window(previous Record) Record {
	const (
		settledMs     = 60_000
		rangeWindowMs = 8_000
	)
	d := *r.Dating
	stoodMs := r.PublishedUnixMs - previous.PublishedUnixMs
	switch {
	case previous.Version != 0 && !previous.Deleted && stoodMs >= settledMs:
		d.RangeWindowMs = rangeWindowMs
	case previous.Dating != nil && previous.Dating.RangeWindowMs > 0:
		d.RangeWindowMs = max(0, previous.Dating.RangeWindowMs-max(stoodMs, 0))
	}
	r.Dating = &d
	return r
}
