package admission

import (
	"runtime"
	"time"
)

// A hit or a refusal passes no gate, but enough of them take the whole CPU, and then the ledger's news waits behind them at every
// step. So a box that stays far behind in spite of its limit rations them: only a few requests are taken up in each round of the
// scheduler's queue, and its other work has its turn between. That makes a refusal dearer, so it is the last resort.

const (
	// intakePlaces requests may be in the scheduler's queue before they have been looked at.
	intakePlaces = 16
	// Once their queue is a pause long, refusing is not going to clear it, and in order every read would be too late to serve.
	// So for each turnsPerPass from the queue, one request that has just come goes ahead of it.
	turnsPerPass = 4
)

// TakeUp comes before any work on a client's request. It returns how long the request waited, which is time that it lay Unread.
func (g *Gate) TakeUp() (waited time.Duration) {
	if !g.rationing.Load() {
		return 0
	}
	select {
	case <-g.passes:
		return 0
	default:
	}
	arrived := time.Now()
	g.intake <- struct{}{}
	// The place is kept until the lock has been had. Otherwise, whenever its holder was kept from running, the whole queue would move on to it.
	defer func() { <-g.intake }()
	runtime.Gosched()

	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	waited = now.Sub(arrived)
	if waited > targetLag {
		g.lastFull = now // the queue that stands here causes no lag, but the overload goes on
	}
	if waited >= shortWait {
		g.rationedAt = now // and this would be the lag without it
	}
	g.countTurnLocked(waited)
	return waited
}

func (g *Gate) countTurnLocked(waited time.Duration) {
	if waited < pause {
		g.lateTurns = 0
		return
	}
	g.lateTurns++
	if g.lateTurns%turnsPerPass == 0 && len(g.passes) < cap(g.passes) {
		g.passes <- struct{}{}
	}
}

// rationLocked begins the rationing when the lag has twice running been longer than a read may wait, and ends it when nobody has queued so long for a while.
func (g *Gate) rationLocked(lag time.Duration) {
	again := g.stalled
	g.stalled = lag >= shortWait
	if g.stalled && again {
		g.rationedAt = time.Now()
	}
	if g.intake == nil {
		g.intake = make(chan struct{}, intakePlaces)
		g.passes = make(chan struct{}, 2*intakePlaces)
	}
	g.rationing.Store(time.Since(g.rationedAt) < calmSpell)
	if !g.rationing.Load() {
		g.lateTurns = 0
	}
}
