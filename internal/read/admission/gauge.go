// Package admission notices when a box is short of CPU, and keeps the work that it has begun to what it can finish.
//
// The one measure is lag: how long work that is ready waits to run, whether the box has too much
// of it or the machine has other uses for its cores. Slow links and dead peers cause none.
package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A gauge looks every calmEvery, or every keenEvery while the lag is above noticeableLag.
	calmEvery, keenEvery = 500 * time.Millisecond, 50 * time.Millisecond
	noticeableLag        = 20 * time.Millisecond
	// A lag of stallLag is a stall. After stallsToStarve, each within stallMemory of the last one's
	// end, a box is starved. So one pause, however long, is not starvation.
	stallLag       = 200 * time.Millisecond
	stallMemory    = 2 * time.Second
	stallsToStarve = 3
	// calmRun with no noticeable lag is time enough to hear from a leader. A box that has such runs between its stalls is being paused, not starved.
	calmRun = 900 * time.Millisecond
	// A starved box has listened for long enough once it has had listenTurns turns at running, over at least listenTime.
	// A question takes two turns, and a new connection four more. What is sent to the box between turns waits in its sockets.
	listenTurns, listenTime = 8, 3 * time.Second
)

// A Gauge measures one box's lag, and sets its Gate by it. The zero value is ready.
type Gauge struct {
	Gate Gate

	mu        sync.Mutex
	due       time.Time // of the next look; zero unless running
	lag       time.Duration
	stalls    int
	lastStall time.Time
	lastLate  time.Time // the last look with a noticeable lag
	// turns are when the latest looks were, oldest first. Each went through the whole queue of work that was ready.
	turns [listenTurns]time.Time
}

// Run measures until ctx ends.
func (g *Gauge) Run(ctx context.Context) {
	for {
		wait := calmEvery
		if g.Lag() > noticeableLag || g.Gate.Limited() {
			wait = keenEvery
		}
		due := time.Now().Add(wait)
		g.mu.Lock()
		g.due = due
		g.mu.Unlock()
		if !sleep.For(ctx, wait) {
			return
		}
		runtime.Gosched() // a timer's goroutine jumps the queue, and the queue is what is to be measured
		now := time.Now()
		g.note(now.Sub(due), now)
	}
}

func (g *Gauge) note(lag time.Duration, now time.Time) {
	g.Gate.adjust(lag)
	g.mu.Lock()
	defer g.mu.Unlock()
	// The lag rises at once, and is mostly forgotten in a few looks.
	g.due, g.lag = time.Time{}, max(lag, min(g.lag, stallMemory)/2)
	if lag >= stallLag {
		if began := now.Add(-lag); began.Sub(g.lastStall) > stallMemory || began.Sub(g.lastLate) >= calmRun {
			g.stalls = 0
		}
		g.stalls, g.lastStall = g.stalls+1, now
	}
	if lag > noticeableLag {
		g.lastLate = now
	}
	copy(g.turns[:], g.turns[1:])
	g.turns[listenTurns-1] = now
}

// Lag is how late this box has lately been, or is now.
func (g *Gauge) Lag() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.due.IsZero() {
		return g.lag
	}
	return max(g.lag, time.Since(g.due))
}

// Excuse is how much of another box's lateness may be this one's own doing. A call waits
// for this box twice, to be sent and to be read, and as often for another in the same plight.
func (g *Gauge) Excuse() time.Duration {
	if lag := g.Lag(); lag > noticeableLag {
		return min(4*lag, lag+2*stallMemory)
	}
	return 0
}

// Starved reports whether the box is so far behind, again and again, that the clock can't tell it others' silence from its own.
func (g *Gauge) Starved() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	// If the next look is overdue, the time since then was another stall, and no sign of recovery.
	calmUntil := time.Now()
	if !g.due.IsZero() && g.due.Before(calmUntil) {
		calmUntil = g.due
	}
	return g.stalls >= stallsToStarve && calmUntil.Sub(g.lastStall) <= stallMemory
}

// Deaf reports whether a silence that began at since may be this box's own doing: it is starved, and has had too few turns to hear
// what was said. That always passes, as the box recovers or as it gets its turns, so the caller should wait and not conclude.
func (g *Gauge) Deaf(since time.Time) bool {
	starved := g.Starved()
	g.mu.Lock()
	defer g.mu.Unlock()
	return starved && (!g.turns[0].After(since) || time.Since(since) < listenTime)
}
