package history

import (
	"sync/atomic"
	"time"
)

// BeforeStart is the time given to everything that happened before the clock started.
const BeforeStart = -time.Millisecond

// A Clock tells the time since a run's start, to the microsecond, as the files record it.
type Clock func() time.Duration

// NewClock makes a Clock that reads BeforeStart until start tells it when zero is.
func NewClock() (clock Clock, start func(at time.Time)) {
	var zero atomic.Pointer[time.Time]
	return func() time.Duration {
		if at := zero.Load(); at != nil {
			return time.Since(*at).Truncate(time.Microsecond)
		}
		return BeforeStart
	}, func(at time.Time) { zero.Store(&at) }
}
