package bootdate

import (
	"sync/atomic"
	"time"
)

// readingLife is how long one answer of the kernel's is counted on from.
const readingLife = 10 * time.Millisecond

// A bootClock spares each read a system call for the machine's uptime. A suspension moves the wall clock, which needs none.
// So the last answer holds while that, and the monotonic clock, have hardly moved.
type bootClock struct {
	ask  func() time.Duration
	last atomic.Pointer[reading]
}

type reading struct {
	uptime time.Duration
	// before and after are when it was asked for, and when it had been given.
	before, after time.Time
}

func (c *bootClock) uptime() time.Duration {
	now := time.Now()
	if last := c.last.Load(); last != nil && last.holdsAt(now) {
		return last.uptime + max(now.Sub(last.after), 0)
	}
	fresh := &reading{before: now, uptime: c.ask()}
	fresh.after = time.Now()
	c.last.Store(fresh)
	return fresh.uptime
}

func (r *reading) holdsAt(now time.Time) bool {
	byWallClock := time.Duration(now.UnixNano() - r.before.UnixNano())
	return byWallClock.Abs() < readingLife && now.Sub(r.before) < readingLife
}
