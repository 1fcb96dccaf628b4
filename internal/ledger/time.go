package ledger

import (
	"errors"
	"math"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// No single clock destroys data or grants trust. Whatever destroys goes by Age, and whatever expires on a date goes by Now.

// Age is how long a majority of the voters have seen pass, on their monotonic clocks, since a record was committed.
// It is never more than the truth. It is up to 25 s less, and stands still while the ledger has no leader.
func (view *View) Age(r object.Record) time.Duration {
	return age(view.catalog.Summary().Time.ElapsedMs, r)
}

func age(elapsedMs int64, r object.Record) time.Duration {
	return max(0, time.Duration(elapsedMs-r.ElapsedMs)*time.Millisecond-voting.MaxStep)
}

// Date is the date by a majority of the voters' clocks, and owes nothing to this box's wall clock. It is current,
// to within 30 s, once the box has had it from a leader or a trusted box since its machine booted, even if it is then
// cut off or restarted. Until then it is a lower bound.
func (cal *Calendar) Date() (date time.Time, current bool) {
	d := cal.date()
	return d.Earliest, d.Current
}

func (cal *Calendar) date() replica.Date {
	heard := cal.replica.Date()
	if heard.Current {
		return heard
	}
	kept, known := cal.bootDate.Date()
	if !known {
		return heard
	}
	if heard.Earliest.After(kept) {
		kept = heard.Earliest
	}
	return replica.Date{Earliest: kept, Current: true, Lag: replica.ClockTolerance}
}

// keepDate hands the date on to the box's next start, once a leader has vouched for it.
func (cal *Calendar) keepDate() error {
	d := cal.replica.Date()
	if !d.Current {
		return nil
	}
	slowness := d.Earliest.Sub(cal.config.Wall())
	return errors.Join(cal.bootDate.Keep(d.Earliest), cal.bootDate.KeepSlowness(slowness))
}

// Now is the best that this box knows of the date: its own clock where Date bears that out, and otherwise Date.
// A slow clock prolongs nothing that the box has heard the end of, and a fast one counts only until Date is current.
func (cal *Calendar) Now() time.Time {
	d := cal.date()
	own := cal.config.Wall()
	if !bearsOut(d, own) {
		return d.Earliest
	}
	return own
}

// bearsOut reports whether the present may be what a clock says, for all that the voters' date shows.
func bearsOut(d replica.Date, own time.Time) bool {
	ahead := own.Sub(d.Earliest)
	return ahead >= 0 && (!d.Current || ahead <= d.Lag)
}

// Latest is Now for a decision that grants something until a date. When this box's own clock is wrong, Now is behind
// the truth, and nothing says by how much. Then Latest is the latest that it could be, which may be centuries on.
func (cal *Calendar) Latest() time.Time {
	d := cal.date()
	own := cal.config.Wall()
	believed := latest(d, own, cal.config.BootDate.StoodStill)
	if slowness := cal.bootDate.WasSlowBy(); !d.Current && slowness > 0 {
		// The date that it was measured against was itself late, by up to the tolerance.
		if corrected := own.Add(slowness).Add(replica.ClockTolerance); corrected.After(believed) {
			return corrected
		}
	}
	return believed
}

func latest(d replica.Date, own time.Time, stoodStill func() bool) time.Time {
	ahead := own.Sub(d.Earliest)
	switch {
	case d.Current && !bearsOut(d, own):
		return d.Earliest.Add(d.Lag)
	case ahead < -replica.ClockTolerance || !d.Current && stoodStill():
		return d.Earliest.Add(math.MaxInt64) // the machine may have been off for any length of time
	case d.Rumoured.After(own) && d.Rumoured.After(d.Earliest):
		return d.Rumoured
	case ahead < 0:
		return d.Earliest
	}
	return own
}

// clockError is how far this box's wall clock is ahead of the voters', or zero if it is within the tolerance or that can't be told.
func (cal *Calendar) clockError() time.Duration {
	date, current := cal.Date()
	ahead := cal.config.Wall().Sub(date)
	isSlow := ahead < -replica.ClockTolerance
	isFast := current && ahead > replica.ClockTolerance
	if isSlow || isFast {
		return ahead.Round(time.Second)
	}
	return 0
}
