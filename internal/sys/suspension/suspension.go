// Package suspension tells how long the machine has been suspended. Go's monotonic clock stands still meanwhile, so by that
// clock alone a box that has slept for a week takes what it knew then for news.
package suspension

import (
	"sync/atomic"
	"time"
)

// least is the shortest suspension that is reported. Shorter ones are, once they add up to it.
const least = 100 * time.Millisecond

// A Meter compares the monotonic clock with one that runs on through a suspension. A nil Meter never sees any.
type Meter struct {
	uptime func() time.Duration
	// The monotonic clock read began no later than uptime read uptimeThen.
	began      time.Time
	uptimeThen time.Duration
	total      atomic.Int64
}

// NewMeter starts from now. Given no uptime, it returns nil.
func NewMeter(uptime func() time.Duration) *Meter {
	if uptime == nil {
		return nil
	}
	m := &Meter{uptime: uptime, began: time.Now()}
	m.uptimeThen = uptime()
	return m
}

// Total is the time that the monotonic clock has missed. It changes only when there has been a suspension.
func (m *Meter) Total() time.Duration {
	if m == nil {
		return 0
	}
	// In this order, a wait between the two readings can't pass for a suspension.
	passed := m.uptime() - m.uptimeThen
	missed := passed - time.Since(m.began)
	total := m.total.Load()
	if missed >= time.Duration(total)+least {
		m.total.CompareAndSwap(total, int64(missed)) // a rival that wins has seen as much, or the next call will
	}
	return time.Duration(m.total.Load())
}
