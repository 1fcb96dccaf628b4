package replica

import (
	"sync"
	"time"
)

const (
	// ClockTolerance is how far apart two clocks may be, and still agree. It covers the age of the newest
	// date that a fresh box has heard, which is a tick and a lease at most.
	ClockTolerance = 30 * time.Second
	// commitTime is allowed from the reading of the voters' clocks, which waits a second for a silent one, to the date's commit.
	commitTime = 3 * time.Second
)

// A Date is the time by a majority of the voters' clocks, as one box knows it.
type Date struct {
	// Earliest is never ahead of those clocks.
	Earliest time.Time
	// Current is set once the box has been fresh since its start, or has borrowed a date. Earliest is then behind them by Lag at most.
	Current bool
	Lag     time.Duration
	// Rumoured is the latest that an ordinary site-mate has said that it may be, while the date is
	// not current. That may be a lie, so it must only ever refuse.
	Rumoured time.Time
}

// An anchor is a date from the ledger, and the moment at which this box had it. The date was read before then, by up to lag.
type anchor struct {
	unixMs int64
	lag    time.Duration
	at     time.Time
	// suspended is how long the machine had been suspended by then, which the monotonic clock leaves out.
	suspended time.Duration
}

func (a anchor) carriedOn(suspended time.Duration) time.Time {
	return time.UnixMilli(a.unixMs).Add(time.Since(a.at) + suspended - a.suspended)
}

// A clock carries the voters' date on between ticks, and through a cut.
type clock struct {
	mu sync.Mutex
	// latest is the catalogue's date, which may be from long ago. current is the latest that was known to be recent.
	latest, current anchor
	rumoured        anchor
}

// hearDate takes the catalogue's date. If that is new, it was committed after the replica was last complete, which may be never.
func (r *Replica) hearDate(complete time.Time) {
	unixMs := r.Catalog.Summary().Time.UnixMs
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if unixMs == r.clock.latest.unixMs && !r.clock.latest.at.IsZero() {
		return
	}
	r.clock.latest = anchor{
		unixMs:    unixMs,
		lag:       min(time.Since(complete), ClockTolerance-commitTime) + commitTime,
		at:        time.Now(),
		suspended: r.Lease.Suspensions.Total(),
	}
}

// BorrowDate takes a trusted box's current date, if this box has none. That box gave it after asked.
func (r *Replica) BorrowDate(unixMs int64, lag time.Duration, asked time.Time) {
	borrowed := anchor{unixMs: unixMs, suspended: r.Lease.Suspensions.Total(), at: time.Now()}
	borrowed.lag = lag + borrowed.at.Sub(asked)
	if r.Lease.Awake() < time.Since(asked) {
		return // the answer may have lain in a buffer through a pause
	}
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if r.clock.current.at.IsZero() {
		r.clock.current = borrowed
	}
}

// HearRumouredDate notes an ordinary site-mate's date. Only the latest is kept, so a liar can't undo
// an honest box's.
func (r *Replica) HearRumouredDate(date time.Time) {
	suspended := r.Lease.Suspensions.Total()
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if date.After(r.clock.rumourLocked(suspended)) {
		r.clock.rumoured = anchor{unixMs: date.UnixMilli(), at: time.Now(), suspended: suspended}
	}
}

func (c *clock) rumourLocked(suspended time.Duration) time.Time {
	if c.rumoured.at.IsZero() {
		return time.Time{}
	}
	return c.rumoured.carriedOn(suspended)
}

// Date is the ledger's, carried on by the time that has passed at this box.
func (r *Replica) Date() Date {
	// The lease is read first, so the summary has at least what the lease confirmed.
	recent := r.Lease.Within(LeaseTime)
	summary := r.Catalog.Summary()
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if recent && summary.Dated && summary.Time.UnixMs == r.clock.latest.unixMs {
		r.clock.current = r.clock.latest
	}
	suspended := r.Lease.Suspensions.Total()
	if r.clock.current.at.IsZero() {
		return Date{Earliest: r.clock.latest.carriedOn(suspended), Rumoured: r.clock.rumourLocked(suspended)}
	}
	return Date{Earliest: r.clock.current.carriedOn(suspended), Current: true, Lag: r.clock.current.lag}
}
