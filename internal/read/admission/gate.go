// Package admission keeps the work that a box has begun to what it can finish.
//
// There is one rule. While work that is ready waits too long for the CPU, in the scheduler or in
// the sockets, the number of reads under way is limited, and the rest queue. If that queue stands,
// the overload is a lasting one, and reads are refused instead of kept waiting, all but the
// smallest few. Slow links and dead peers make nothing wait for the CPU, so a cut is never taken
// for overload. Nor is a trickle of reads, whatever else keeps the box late.
package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
)

const (
	// targetLag is the most that a gate tolerates. The ledger's news waits this long at each box on
	// its way.
	targetLag = 100 * time.Millisecond
	// Below idleLag, nothing is waiting for the CPU.
	idleLag = targetLag / 5
	// In a lasting overload, a read that has lain for over tooLate is refused.
	tooLate = 2 * targetLag
	// It is a flood when requests that lay in their sockets for longer than that outnumber prompt
	// ones by floodReads, which is over half a second of a busy box's reads.
	floodReads = 64
	// leastLimit keeps work moving when the lag is the machine's, and no limit would lower it.
	leastLimit = 16
	// The queue stands once someone has waited maxWait, which is longer than a passing stall or a
	// cold start takes, or maxWaiting are in it. Each one's stack is more work for the collector.
	maxWait    = 4 * time.Second
	maxWaiting = 512
	// shortWait is all that anyone waits in a lasting overload. Past it the queue is always served
	// newest first, since serving it in order would make everyone that late.
	shortWait = 500 * time.Millisecond
	// A pause leaves a backlog that looks like a flood. So after a stall of at least pause, and for
	// that long, up to pauseRoom reads may queue. A box with CPU to spare has served them by then.
	pause     = time.Second
	pauseRoom = 16 * maxWaiting
	// calmSpell is how long there must have been room for the limit to go. A flood comes in gusts.
	calmSpell = 2 * time.Second
	// One miss in missShare never gives way, so that what has become popular still reaches the box.
	missShare = 32
)

// Unread is a context key. Its value, if it has one, is the time.Duration for which the request lay
// in its socket. The measured lag comes from timers, and so misses this wait. It matters: other
// boxes' answers wait in sockets too, and a client that is kept waiting opens another connection.
type Unread struct{}

// Left is a context key. Its value, if it has one, is true if the request's client has left.
// Finding that out is a system call.
type Left struct{}

type missKey struct{}

// Miss marks a read whose bytes must come from other boxes. That costs several times what a hit
// does, and costs them too.
func Miss(ctx context.Context) context.Context { return context.WithValue(ctx, missKey{}, true) }

// A Clock stops while the box can't run, as liveness.Clock does. A queue that stood still through a
// pause says nothing of the load.
type Clock interface {
	Since(time.Time) time.Duration
	Lag() time.Duration
}

// A Gate limits the reads that are under way. It has no limit until lag has been over the target
// twice running, or there is a flood. Then the limit halves while that lasts, grows while it
// doesn't, and goes when nobody has waited for a while. Work that waits here costs nothing, where
// work that waits to run delays everything else.
type Gate struct {
	Clock Clock
	// Trickle is the reads a second below which all enter at once, however late the box is.
	Trickle float64

	limited  atomic.Bool
	shedding atomic.Bool // changed only under mu
	shed     atomic.Int64
	retries  retryShare

	rationing atomic.Bool   // changed only under mu
	intake    chan struct{} // has an element for each request that is being taken up; made before any rationing
	passes    chan struct{} // has one for each that may skip the queue for that

	mu       sync.Mutex
	inside   int
	limit    int // zero for none
	late     int // requests read late, less those read promptly, up to floodReads
	owed     int // reads refused for want of room, less the misses that have given way since, up to floodReads
	misses   int // that were asked to give way
	lagging  bool
	lastFull time.Time
	woke     time.Time // from the last pause
	swamped  time.Time // when a request last lay for shortWait in a lasting overload
	offered  offered   // counted only while there is a limit
	excess   sizes     // of the reads that could not enter at once
	waiting  list.List // of *waiter, oldest first

	// shedFirstTryAt is when a first try was last refused. Until they all find room, no retry gets
	// any.
	shedFirstTryAt time.Time

	// dwindledAt is when a lasting overload became a trickle.
	dwindledAt time.Time

	stalled    bool      // the last lag was at least shortWait
	rationedAt time.Time // when rationing was last needed
	lateTurns  int       // how many requests in a row have been taken up too late
	// lateLead is how many more reads were too late than were not, since the last Adjust. keptUpAt
	// is when most last were not.
	lateLead int
	keptUpAt time.Time
}

type waiter struct {
	since    time.Time
	bytes    int64
	admitted chan bool // gets one verdict, as the waiter is taken off the list
}

// Limited reports whether there is a limit, in which case whatever can be put off should be.
func (g *Gate) Limited() bool { return g.limited.Load() }

// Shed counts those who were refused.
func (g *Gate) Shed() int64 { return g.shed.Load() }

// MayWait refuses a read that would be the nth to wait elsewhere, if it would have been refused a
// wait here.
func (g *Gate) MayWait(ctx context.Context, nth int) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Shedding() || g.fullLocked(nth-1) {
		return g.Refuse(ctx)
	}
	return nil
}

func (g *Gate) fullLocked(waiting int) bool {
	return waiting >= pauseRoom || waiting >= maxWaiting && time.Since(g.woke) >= pause && g.Clock.Lag() < pause
}

// drainingLocked reports whether the box is so far behind with its sockets that, for a moment, it
// must do little but refuse.
func (g *Gate) drainingLocked() bool { return time.Since(g.swamped) < 2*targetLag }

// Shedding reports whether the overload is a lasting one.
func (g *Gate) Shedding() bool { return g.shedding.Load() }

// Screen refuses a read that Enter would, so that nothing need be spent on getting that far.
func (g *Gate) Screen(ctx context.Context, bytes int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	err := g.screenEarlyLocked(ctx, bytes)
	if err != nil {
		g.offered.add(bytes, time.Now()) // Enter counts the rest
	}
	return err
}

func (g *Gate) screenEarlyLocked(ctx context.Context, bytes int64) error {
	if g.isShutLocked() { // however long the read has lain, and finding that out is a system call
		return g.shedLocked(ctx, bytes)
	}
	g.mu.Unlock()
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	g.mu.Lock()
	return g.screenLocked(ctx, unread, bytes)
}

// isShutLocked reports whether a lasting overload leaves no room even for a read that has only just
// come.
func (g *Gate) isShutLocked() bool {
	isFull := g.inside >= g.limit && g.waiting.Len() >= g.limit/4
	return g.Shedding() && g.limit > 0 && (isFull || g.inside >= leastLimit/8 && g.lateTurns == 0 && g.drainingLocked())
}

// screenLocked refuses a read that may neither enter nor wait. In a lasting overload that is most,
// and the sooner the cheaper.
func (g *Gate) screenLocked(ctx context.Context, unread time.Duration, bytes int64) error {
	g.noteLocked(unread)
	switch {
	case g.limit == 0:
		return nil
	case time.Since(g.shedFirstTryAt) < tooLate && api.TryOf(ctx) > 1:
		return g.Refuse(ctx) // which is no excess, or retries alone could keep the overload going
	case g.isShutLocked() || g.Shedding() && unread > tooLate || g.isBackedUpLocked(ctx):
		return g.shedLocked(ctx, bytes)
	case g.inside < g.limit:
		return nil
	case g.fullLocked(g.waiting.Len()) || g.Shedding() && api.TryOf(ctx) > 1:
		return g.shedLocked(ctx, bytes)
	}
	g.noteExcessLocked(bytes)
	return nil
}

// noteExcessLocked counts a read that can't enter at once.
func (g *Gate) noteExcessLocked(bytes int64) {
	g.lastFull = time.Now()
	g.excess.add(bytes)
}

// shedLocked refuses a read that there is no time or room for, unless nearly all such reads are
// larger. Then it is they that overload the box, and refusing this one too would do next to nothing
// to end that.
func (g *Gate) shedLocked(ctx context.Context, bytes int64) error {
	g.noteExcessLocked(bytes)
	g.shedding.Store(true)
	if bytes < g.excess.sparedBelow() && g.waiting.Len() < pauseRoom {
		return nil
	}
	g.owed = min(g.owed+1, floodReads)
	if api.TryOf(ctx) == 1 {
		g.shedFirstTryAt = time.Now()
	}
	return g.Refuse(ctx)
}

// Enter waits for a place for a read of so many bytes. Unless it fails, the caller must Leave.
func (g *Gate) Enter(ctx context.Context, bytes int64) error {
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	miss := ctx.Value(missKey{}) != nil
	g.mu.Lock()
	if g.limit > 0 {
		g.offered.add(bytes, time.Now())
	}
	if g.limit > 0 && g.isTrickleLocked() {
		g.inside++
		g.mu.Unlock()
		return nil
	}
	err := g.screenLocked(ctx, unread, bytes)
	if err == nil && miss && g.givesWayLocked() {
		err = g.Refuse(ctx)
	}
	if err != nil {
		g.mu.Unlock()
		return err
	}
	countUntilSent(ctx)
	if g.limit == 0 || g.inside < g.limit {
		g.inside++
		g.mu.Unlock()
		if g.Limited() {
			runtime.Gosched() // or work that never waits would never be seen to be inside, however much there was
		}
		return nil
	}
	w := &waiter{since: time.Now(), bytes: bytes, admitted: make(chan bool, 1)}
	place := g.waiting.PushBack(w)
	g.mu.Unlock()

	select {
	case admitted := <-w.admitted:
		if !admitted {
			return g.Refuse(ctx)
		}
		if unread+time.Since(w.since) >= pause && ctx.Value(Left{}) == true {
			g.Leave()
			return context.Canceled
		}
		return nil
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

// givesWayLocked has a miss give up its place for each read that found none, so the CPU that
// refusing leaves goes to the reads that need least of it. If there are no hits to take the places,
// room appears and the misses have it.
func (g *Gate) givesWayLocked() bool {
	if g.owed == 0 {
		return false
	}
	g.misses++
	if g.misses%missShare == 0 {
		return false
	}
	g.owed--
	return true
}

// noteLocked sets a limit as soon as a flood may have begun. What a pause has left looks the same,
// and only time will tell them apart.
func (g *Gate) noteLocked(unread time.Duration) {
	if unread < idleLag {
		g.late = max(g.late-1, 0)
	} else if unread > targetLag {
		g.late = min(g.late+1, floodReads)
		if g.late == floodReads && g.limit == 0 {
			g.limit = leastLimit
			g.lastFull = time.Now()
			g.limited.Store(true)
		}
	}
	if unread > tooLate {
		g.lateLead++
	} else {
		g.lateLead--
	}
	// The sockets are a queue too. If it stands while few wait at the gate, the box is losing
	// before reads even get here.
	if !g.Shedding() && g.limit > 0 && unread > pause {
		g.shedding.Store(g.Clock.Since(time.Now().Add(-unread)) > pause)
	}
	if g.Shedding() && unread > shortWait {
		g.swamped = time.Now()
	}
}

// Leave gives a place up.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	g.admitLocked()
}

func (g *Gate) admitLocked() {
	for g.waiting.Len() > 0 && (g.inside < g.limit || g.isTrickleLocked()) {
		next := g.waiting.Front()
		if g.Clock.Since(next.Value.(*waiter).since) > shortWait {
			next = g.firstOfAnOldQueueLocked()
		}
		g.inside++
		g.waiting.Remove(next).(*waiter).admitted <- true
	}
}

// firstOfAnOldQueueLocked is the newest waiter, unless one of the smallest few is there. The
// newcomers would bury that one for good.
func (g *Gate) firstOfAnOldQueueLocked() *list.Element {
	spared := g.excess.sparedBelow()
	for place := g.waiting.Front(); place != nil; place = place.Next() {
		if place.Value.(*waiter).bytes < spared {
			return place
		}
	}
	return g.waiting.Back()
}

// dropLateLocked refuses those who have waited for too long in a lasting overload. The smallest few
// may wait as in a passing one.
func (g *Gate) dropLateLocked() {
	spared := g.excess.sparedBelow()
	for next := g.waiting.Front(); next != nil; {
		place := next
		next = place.Next()
		w := place.Value.(*waiter)
		stands := g.Clock.Since(w.since) >= maxWait
		if stands {
			g.shedding.Store(true)
		}
		if !g.Shedding() || time.Since(w.since) < shortWait {
			return
		}
		if stands || w.bytes >= spared {
			g.waiting.Remove(place)
			w.admitted <- false
		}
	}
}

// Adjust takes one measurement of the lag, and reports whether there is a limit, in which case the
// next should come soon.
func (g *Gate) Adjust(lag time.Duration) (limited bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if lag >= pause {
		g.woke = time.Now()
	}
	g.rationLocked(lag)
	again := g.lagging
	g.lagging = lag > targetLag || g.drainingLocked()
	switch {
	case g.lagging && again && g.limit == 0:
		g.limit = max(leastLimit, g.inside/2)
	case g.lagging && again:
		g.limit = max(leastLimit, g.limit/2)
	case g.lagging:
	case g.waiting.Len() > g.limit && lag < idleLag && !g.Shedding(): // as after a pause, when those inside wait for other boxes
		g.limit *= 2
	case g.waiting.Len() > 0 || g.inside >= g.limit/2:
		g.limit += g.limit / 4
	case time.Since(g.lastFull) > calmSpell:
		g.limit = 0
	}
	g.limited.Store(g.limit > 0)
	g.admitLocked()
	g.dropLateLocked()
	if g.hasFloodDwindledLocked() || g.limit == 0 {
		g.shedding.Store(false)
		g.owed = 0
	}
	return g.limit > 0
}
