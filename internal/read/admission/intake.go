package admission

import (
	"runtime"
	"time"
)

// A hit or a refusal passes no gate, but enough of them take the whole CPU, and then the ledger's news waits behind them at every
// step. So a box that stays far behind in spite of its limit rations them: only a few requests are taken up in each round of the
// scheduler's queue, and its other work has its turn between. That makes a refusal dearer, so it is the last resort.

// intakePlaces requests may be in the scheduler's queue before they have been looked at.
const intakePlaces = 16

// TakeUp comes before any work on a client's request. It returns how long the request waited, which is time that it lay Unread.
func (g *Gate) TakeUp() (waited time.Duration) {
	if !g.rationing.Load() {
		return 0
	}
	arrived := time.Now()
	g.intake <- struct{}{}
	runtime.Gosched()
	<-g.intake

	waited = time.Since(arrived)
	if waited > targetLag {
		g.mu.Lock()
		g.rationedAt = time.Now() // the queue that stands here causes no lag, but the overload goes on
		g.lastFull = g.rationedAt
		g.mu.Unlock()
	}
	return waited
}

// rationLocked begins the rationing when the lag has twice running been longer than a read may wait, and ends it when nobody has queued for a while.
func (g *Gate) rationLocked(lag time.Duration) {
	again := g.stalled
	g.stalled = lag >= shortWait
	if g.stalled && again {
		g.rationedAt = time.Now()
	}
	if g.intake == nil {
		g.intake = make(chan struct{}, intakePlaces)
	}
	g.rationing.Store(time.Since(g.rationedAt) < calmSpell)
}
