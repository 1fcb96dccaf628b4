// Package liveness is how a box tells whether another is alive, and whether it is slow (trial.go).
//
// The only evidence of death is silence, and silence misleads in two ways. The box itself may not have been listening, because it was
// paused or short of CPU: so silence is measured on a Clock that stops meanwhile. And answers may be queueing on a link: so the
// time allowed follows the time that answers are taking, as TCP's retransmission timeout does.
package liveness

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/barge"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// Turn is the most that the clock advances for one turn at running, however long the box waited for it. What was sent
	// meanwhile is then read. A question takes two turns and a new connection four more, so a second is enough for both.
	Turn = time.Second / 8
	// The clock looks every calmTick, or every busyTick while the lag is above noticeableLag.
	calmTick      = 500 * time.Millisecond
	busyTick      = 50 * time.Millisecond
	noticeableLag = 20 * time.Millisecond
	// stallsKept covers at least 8 s of listening, which is longer than anything that is timed.
	stallsKept = 64
)

// A Clock measures the time for which a box has been able to listen. Until it is Run it is the wall clock.
type Clock struct {
	mu     barge.Mutex
	stops  time.Time // when the clock stops, if that look has not come
	stalls []stall   // oldest first
	// These change under mu, and Lag reads them without it.
	due Instant // of the next look; zero unless running
	lag atomic.Int64
}

// A stall is a time for which the clock stood still.
type stall struct{ from, to time.Time }

// Run keeps the clock until ctx ends. It reports each look's lag to watch, which says whether to look again soon.
func (c *Clock) Run(ctx context.Context, watch func(lag time.Duration) (busy bool)) {
	for tick := calmTick; sleep.For(ctx, c.expect(tick)); {
		runtime.Gosched() // a timer's goroutine jumps the queue, and the queue is what is to be measured
		tick = calmTick
		if watch(c.look()) || c.Lag() > noticeableLag {
			tick = busyTick
		}
	}
	c.look()
}

func (c *Clock) expect(tick time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.due.Store(now.Add(tick))
	c.stops = now.Add(max(tick+noticeableLag, Turn))
	return tick
}

func (c *Clock) look() (lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.After(c.stops) {
		c.stalls = append(c.stalls[max(0, len(c.stalls)+1-stallsKept):], stall{c.stops, now})
	}
	// The lag rises at once, and is mostly forgotten in a few looks.
	lag = now.Sub(c.due.Load())
	c.lag.Store(int64(max(lag, min(time.Duration(c.lag.Load()), time.Second)/2)))
	c.due.Clear()
	return lag
}

// Lag is how long work that is ready has lately waited to run. Slow links and dead peers cause none.
func (c *Clock) Lag() time.Duration {
	due := c.due.Load() // first, so that a look which ends meanwhile is not missed
	lag := time.Duration(c.lag.Load())
	if due.IsZero() {
		return lag
	}
	return max(lag, time.Since(due))
}

// endLocked is the last moment at which the box was listening. Whatever runs first after a pause must already see it.
func (c *Clock) endLocked() time.Time {
	if now := time.Now(); c.due.IsZero() || now.Before(c.stops) {
		return now
	}
	return c.stops
}

// Since is how long the box has listened since t.
func (c *Clock) Since(t time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	listened := c.endLocked().Sub(t)
	for _, s := range slices.Backward(c.stalls) {
		if !s.to.After(t) {
			break
		}
		listened -= min(s.to.Sub(s.from), s.to.Sub(t))
	}
	return max(0, listened)
}

// Ago is the moment since which the box has listened for d.
func (c *Clock) Ago(d time.Duration) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.endLocked().Add(-d)
	for _, s := range slices.Backward(c.stalls) {
		if !s.to.After(t) {
			break
		}
		t = t.Add(-s.to.Sub(s.from))
	}
	return t
}

// AfterFunc calls f once the box has listened for d. Like a timer's Stop, stop reports whether it was in time to prevent that.
func (c *Clock) AfterFunc(d time.Duration, f func()) (stop func() bool) {
	began := time.Now()
	var (
		mu    sync.Mutex
		timer *time.Timer
		over  bool
	)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(d, func() {
		mu.Lock()
		defer mu.Unlock()
		left := d - c.Since(began)
		switch {
		case over:
		case left > 0:
			timer.Reset(left)
		default:
			over = true
			f()
		}
	})
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		inTime := !over
		over = true
		return inTime
	}
}

// Starved reports whether the box has lately been stalled for a third of the time or more,
// so that a timeout by the wall clock may be its own doing.
func (c *Clock) Starved() bool { return time.Since(c.Ago(time.Second)) >= 3*time.Second/2 }
