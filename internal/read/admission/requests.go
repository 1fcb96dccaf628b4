package admission

import "time"

// A hit or a refusal is cheap, but enough of them take the whole CPU, and the ledger's news and the
// reads that were begun would then wait behind them at every step. So every request needs a turn.

// TakeUp comes before any work on a client's request. It returns how long the request waited for its turn.
func (g *Gate) TakeUp() (waited time.Duration) {
	if g.takeSpareTurn() {
		return 0
	}
	g.mu.Lock()
	if g.takeRequestsTurnLocked() {
		g.mu.Unlock()
		return 0
	}
	w := g.joinLocked(request, newWaiter(Read{}))
	g.mu.Unlock()
	<-w.verdict
	return time.Since(w.since)
}

// TakeUpOrQueue is TakeUp, but never waits. If it reports false, later is called when the request's turn comes, and must not block.
func (g *Gate) TakeUpOrQueue(later func(waited time.Duration)) (isNow bool) {
	if g.takeSpareTurn() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.takeRequestsTurnLocked() {
		return true
	}
	g.joinLocked(request, &waiter{later: later})
	return false
}

func (g *Gate) takeSpareTurn() bool { return g.spareTurns.Add(-1) >= 0 }

// takeRequestsTurnLocked also sets the next turns aside, up to the first that might begin a round. So most requests need no lock.
func (g *Gate) takeRequestsTurnLocked() bool {
	if !g.takeTurnLocked(request, Read{}) {
		return false
	}
	l := &g.lines[request]
	spare := sampleTurns - 1 - l.used%sampleTurns
	if 2*(l.used+spare) < g.pace.turns(request) && g.spareTurns.Load() <= 0 {
		l.used += spare
		g.spareTurns.Store(int64(spare))
	}
	return true
}

// TakeUpNewcomers is TakeUp for a port that has a line of new connections, between two batches. They
// wait behind the requests of those who are connected. In an overload, misses wait behind them.
func (g *Gate) TakeUpNewcomers() (waited time.Duration) {
	g.mu.Lock()
	g.hasNewcomers = g.Shedding()
	g.mu.Unlock()
	return g.TakeUp()
}
