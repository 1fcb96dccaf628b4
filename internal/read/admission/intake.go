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
	// Refusing has failed to clear their queue, and in order every read would be too late to serve.
	// So for each turnsPerPass that were, one request that has just come goes ahead of it.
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
	if waited <= tooLate {
		g.lateTurns = 0
		return
	}
	g.lateTurns++
	if g.lateTurns%turnsPerPass == 0 && len(g.passes) < cap(g.passes) {
		g.passes <- struct{}{}
	}
}

// rationLocked begins the rationing when the lag has twice running been longer than a read may wait, or reads stay late.
// It ends it when nobody has queued so long for a while.
func (g *Gate) rationLocked(lag time.Duration) {
	again := g.stalled
	g.stalled = lag >= shortWait
	staysLate := g.staysLateLocked()
	if g.stalled && again || staysLate {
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

// staysLateLocked reports whether most reads have been too late for a whole calmSpell. The lag need not show that, since they queue in the kernel.
func (g *Gate) staysLateLocked() bool {
	lead := g.lateLead
	g.lateLead = 0
	if lead < 0 || !g.Shedding() {
		g.keptUpAt = time.Now()
	}
	return lead > 0 && g.Clock.Since(g.keptUpAt) >= calmSpell
}
