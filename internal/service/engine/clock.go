package engine

import "time"

// A clock tells one run the network's date. It does not follow a step of the machine's clock.
type clock struct{ began, date time.Time }

// newClock is given how far the machine's wall clock is ahead.
func newClock(ahead time.Duration) clock {
	began := time.Now()
	return clock{began: began, date: began.Add(-ahead)}
}

func (c clock) now() time.Time { return c.date.Add(time.Since(c.began)) }

func (c clock) walltime() (seconds int64, nanoseconds int32) {
	now := c.now()
	return now.Unix(), int32(now.Nanosecond())
}
