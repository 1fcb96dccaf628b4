package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// targetLag is the most that a gate tolerates. The ledger's news waits this long at each box on its way.
	targetLag = 100 * time.Millisecond
	// leastLimit keeps work moving when the lag is the machine's, and no limit would lower it.
	leastLimit = 16
	// Past oldWait the queue is served newest first. Whoever has waited that long has probably gone to another
	// box by the time their turn comes, and serving them in order would make everyone that late.
	oldWait = 500 * time.Millisecond
	// maxWait is longer than a passing stall or a cold start leaves anyone waiting. Once it has been passed,
	// the overload is a lasting one, and until the limit has gone the queue is short, and nobody is kept beyond shortWait.
	maxWait, shortWait = 4 * time.Second, oldWait
	// A lag of pauseLag is no part of anyone's wait. A queue that stood still through a pause says nothing of the load.
	pauseLag = 1500 * time.Millisecond
	// calmSpell is how long there must have been room for the limit to go. A flood comes in gusts.
	calmSpell = 2 * time.Second
	// maxWaiting is maxWait of a busy box's reads. Each one's stack is more work for the collector.
	maxWaiting = 512
)

var errShed = object.Refuse(object.NotNow, "this box has more to do than it can; try again, or try another box")

// A Gate limits the work that is under way. It has no limit until lag has been over the target twice
// running, or its backlog shows a flood. Then the limit halves while that lasts, grows while it doesn't, and goes when nobody has waited for a while.
// Work that waits here costs nothing, where work that waits to run delays everything else.
type Gate struct {
	limited atomic.Bool
	shed    atomic.Int64

	mu       sync.Mutex
	inside   int
	limit    int // zero for none
	lagging  bool
	shedding bool
	lastFull time.Time
	backlog  backlog
	waiting  list.List // of *waiter, oldest first
}

type waiter struct {
	since    time.Time
	admitted chan bool // gets one verdict, as the waiter is taken off the list
}

// Limited reports whether there is a limit, in which case whatever can be put off should be.
func (g *Gate) Limited() bool { return g.limited.Load() }

// Shedding reports whether the overload is a lasting one, in which nobody should be kept waiting.
func (g *Gate) Shedding() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.shedding
}

// Shed counts those who were refused.
func (g *Gate) Shed() int64 { return g.shed.Load() }

// Enter waits for a place. Unless it fails, the caller must Leave.
func (g *Gate) Enter(ctx context.Context) error {
	unread := unreadFor(ctx)
	g.mu.Lock()
	if g.backlog.note(unread, g.shedding) && g.limit == 0 {
		g.limit, g.lastFull = leastLimit, time.Now()
		g.limited.Store(true)
	}
	behind := g.shedding && (unread > staleRead || g.inside >= drainLimit && g.backlog.draining())
	if g.limit == 0 || g.inside < g.limit && !behind {
		g.inside++
		g.mu.Unlock()
		if g.Limited() {
			runtime.Gosched() // or work that never waits would never be seen to be inside, however much there was
		}
		return nil
	}
	g.lastFull = time.Now()
	// In a lasting overload most will be refused, and the sooner that is done the less it costs.
	if behind || g.waiting.Len() >= g.backlog.room() || g.shedding && g.waiting.Len() >= g.limit/4 {
		g.shedding = true
		g.mu.Unlock()
		g.shed.Add(1)
		return errShed
	}
	w := &waiter{time.Now(), make(chan bool, 1)}
	place := g.waiting.PushBack(w)
	g.mu.Unlock()

	select {
	case admitted := <-w.admitted:
		if admitted {
			return nil
		}
		g.shed.Add(1)
		return errShed
	case <-ctx.Done():
	}
	g.mu.Lock()
	g.waiting.Remove(place) // which does nothing if it has its verdict
	g.mu.Unlock()
	if len(w.admitted) > 0 && <-w.admitted {
		g.Leave()
	}
	return ctx.Err()
}

// Leave gives a place up.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	g.admitLocked()
}

func (g *Gate) admitLocked() {
	for g.waiting.Len() > 0 && g.inside < g.limit {
		next := g.waiting.Front()
		if time.Since(next.Value.(*waiter).since) > oldWait {
			next = g.waiting.Back()
		}
		g.inside++
		g.waiting.Remove(next).(*waiter).admitted <- true
	}
}

func (g *Gate) adjust(lag time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	again := g.lagging
	switch g.lagging = lag > targetLag || g.limit > 0 && g.backlog.draining(); {
	case g.lagging && again && g.limit == 0:
		g.limit = max(leastLimit, g.inside/2)
	case g.lagging && again:
		g.limit = max(leastLimit, g.limit/2)
	case g.lagging:
	case g.waiting.Len() > 0 || g.inside >= g.limit/2:
		g.limit += g.limit / 4
	case time.Since(g.lastFull) > calmSpell:
		g.limit = 0
	}
	g.limited.Store(g.limit > 0)
	// A few reads that have waited through many short stalls are no overload either. A real one shows in the queue's length.
	stood := lag >= pauseLag || lag >= stallLag && !g.shedding
	for e := g.waiting.Front(); e != nil && stood; e = e.Next() {
		w := e.Value.(*waiter)
		w.since = w.since.Add(min(lag+keenEvery, time.Since(w.since)))
	}
	g.admitLocked()
	for g.waiting.Len() > 0 {
		oldest := g.waiting.Front()
		if waited := time.Since(oldest.Value.(*waiter).since); waited < shortWait || waited < maxWait && !g.shedding {
			return
		}
		g.shedding = true
		g.waiting.Remove(oldest).(*waiter).admitted <- false
	}
	g.shedding = g.shedding && g.limit > 0
}
