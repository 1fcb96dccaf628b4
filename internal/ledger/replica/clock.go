package replica

import (
	"sync"
	"time"
)

// ClockTolerance is how far apart two clocks may be, and still agree. It covers the age of the newest
// date that a fresh box has heard, which is a tick and a lease at most.
const ClockTolerance = 30 * time.Second

// An anchor is a date from the ledger, and the moment on the monotonic clock at which this box had it.
// The date was read before then, so an anchor is never ahead of the voters' clocks.
type anchor struct {
	unixMs int64
	at     time.Time
}

func (a anchor) now() time.Time { return time.UnixMilli(a.unixMs).Add(time.Since(a.at)) }

// A clock carries the voters' date on between ticks, and through a cut.
type clock struct {
	mu sync.Mutex
	// latest is the catalogue's date, which may be from long ago. current is the latest that was known to be recent.
	latest, current anchor
}

func (c *clock) hear(unixMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if unixMs != c.latest.unixMs || c.latest.at.IsZero() {
		c.latest = anchor{unixMs, time.Now()}
	}
}

// Date is the date by a majority of the voters' clocks, carried on by this box's monotonic one. It is never early by
// more than ClockTolerance if current, which it is once the box has been fresh since its start. Until then it is a lower bound.
func (r *Replica) Date() (date time.Time, current bool) {
	// The lease is read first, so the summary has at least what the lease confirmed.
	recent := r.Lease.Within(LeaseTime)
	summary := r.Catalog.Summary()
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if recent && summary.Dated && summary.Time.UnixMs == r.clock.latest.unixMs {
		r.clock.current = r.clock.latest
	}
	if r.clock.current.at.IsZero() {
		return r.clock.latest.now(), false
	}
	return r.clock.current.now(), true
}
