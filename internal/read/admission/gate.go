// Package admission keeps the work that a box has begun to what it can finish.
//
// Two bounds always hold. Only so many reads may wait for other boxes, each in a place. And only so
// much new work is begun in each round, in which all that the box has in hand gets to run. A box with
// CPU to spare has rounds of microseconds, so nothing waits for a turn. One that is short of it
// finishes what it has begun, hears the ledger and serves its hits, and gives what is left to new
// misses. A read that gets no turn or place waits in a line, which has a deadline.
package admission

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/barge"
)

const (
	// calmSpell is how long an overload outlasts its last refusal. A flood comes in gusts.
	calmSpell = time.Second
	// In an overload, a read that has lain for over tooLate before it came to the gate is refused.
	tooLate = time.Second
	// So is a long read that has lain for over lateAtFullPort, at a port that is evicting riders. Such a
	// port begins connections only as fast as it may evict others, and each long read would evict several.
	lateAtFullPort = 100 * time.Millisecond
	// Whether a client has left is asked once its read has waited for mayHaveLeft.
	mayHaveLeft = 500 * time.Millisecond
)

// A Clock stops while the box can't run, as liveness.Clock does. A line that stood still through a
// pause says nothing of the load.
type Clock interface {
	Since(time.Time) time.Duration
}

// A Read is what the gate must know of one.
type Read struct {
	Bytes int64
	// Miss is zero if the box has the bytes.
	Miss     Start
	Fallback Fallback
}

// ReadOf is the Read of a span of a version's plain bytes. It reports false if that is not sure to
// pass the gate: it is empty, or a small hit, or the bytes are another record's.
func ReadOf(rec *object.Record, span object.Span, isOnBox func(*object.Record, object.Span) bool) (read Read, isCostly bool) {
	if span.Length == 0 || rec.IsLarge() || rec.Variant(object.Plain) != rec.Version {
		return read, false
	}
	first, end := span.Chunks()
	read.Bytes = span.Length
	if isOnBox(rec, span) {
		return read, end-first > 1
	}
	read.Miss = Start{Version: rec.Version, Chunk: first}
	read.Fallback = FallbackOf(rec)
	return read, true
}

// A Gate gives out turns and places.
type Gate struct {
	Clock Clock
	// AwaitRound returns once all that was ready to run has run. If it is nil, the gate only yields.
	AwaitRound func()

	// shedsUntil is when the overload ends, in nanoseconds since the epoch, or zero.
	shedsUntil atomic.Int64
	shed       atomic.Int64
	retries    retryShare
	// spareTurns, if above zero, are requests' turns of this round that have been counted as used already.
	spareTurns atomic.Int64

	mu barge.Mutex
	// places has the number of reads that await each start, and misses is their sum.
	places  map[Start]int
	misses  int
	reserve reserve
	lines   [kinds]line
	pace    pace
	offered rate
	// isInRound is set while a goroutine gives out turns, and hasNewcomers if a port has asked for one in this round of an overload.
	isInRound, hasNewcomers bool
	// isShortOfPlaces is set if that, and not the CPU, was the cause of the last refusal.
	isShortOfPlaces bool
}

// Shedding reports whether the box is overloaded: it has lately had to refuse a read.
func (g *Gate) Shedding() bool {
	until := g.shedsUntil.Load()
	if until == 0 {
		return false
	}
	if time.Now().UnixNano() < until {
		return true
	}
	g.shedsUntil.CompareAndSwap(until, 0)
	return false
}

// IsShortOfCPU reports whether the box is overloaded for want of turns.
func (g *Gate) IsShortOfCPU() bool {
	if !g.Shedding() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.isShortOfPlaces
}

// Shed counts those who were refused.
func (g *Gate) Shed() int64 { return g.shed.Load() }

// Screen refuses a read that Enter would, so that nothing need be spent on getting that far.
func (g *Gate) Screen(ctx context.Context, read Read) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isTrickleLocked() || !g.isShutLocked(ctx, g.kindLocked(read)) || g.mayTryReserveLocked(read) {
		return nil
	}
	g.noteOfferedLocked(read) // Enter counts the rest
	return g.Refuse(ctx)
}

// Enter waits for a read's turn, and for its place if it is a miss. Unless that fails, the caller must Leave.
// A miss whose fallback is Possible may get ErrNoRoom in place of a refusal.
func (g *Gate) Enter(ctx context.Context, read Read) error {
	g.mu.Lock()
	g.noteOfferedLocked(read)
	return g.enterAndUnlock(ctx, read)
}

// Resume waits for the turn of a read that has entered before, and has since waited for the ledger.
func (g *Gate) Resume(ctx context.Context) error {
	g.mu.Lock()
	return g.enterAndUnlock(ctx, Read{})
}

func (g *Gate) enterAndUnlock(ctx context.Context, read Read) error {
	if g.isReserveShutLocked(read) {
		g.mu.Unlock()
		return g.Refuse(ctx)
	}
	if g.isTrickleLocked() && g.takePlaceAmongLocked(read, maxPlaces) {
		g.mu.Unlock()
		return nil
	}
	kind := g.kindLocked(read)
	if g.isShutLocked(ctx, kind) {
		g.mu.Unlock()
		return g.turnAway(ctx, read)
	}
	countUntilSent(ctx)
	if g.takeTurnLocked(kind, read) {
		g.mu.Unlock()
		return nil
	}
	w := g.joinLocked(kind, newWaiter(read))
	g.mu.Unlock()
	return g.await(ctx, w)
}

// await ends a wait in line. A read whose client has left is not begun.
func (g *Gate) await(ctx context.Context, w *waiter) error {
	isAdmitted := false
	select {
	case isAdmitted = <-w.verdict:
		if !isAdmitted {
			return g.turnAway(ctx, w.read)
		}
		if time.Since(w.since) < mayHaveLeft || ctx.Value(Left{}) != true {
			return nil
		}
	case <-ctx.Done():
		g.mu.Lock()
		if at := slices.Index(w.line.waiting, w); at >= 0 {
			w.line.remove(at).verdict <- false
		}
		g.mu.Unlock()
		isAdmitted = <-w.verdict
	}
	if isAdmitted {
		g.Leave(w.read)
	}
	return errCalledOff
}

// isShutLocked reports whether a read may not even wait. In an overload that is most, and the sooner they are refused the cheaper.
func (g *Gate) isShutLocked(ctx context.Context, k kind) bool {
	l := &g.lines[k]
	switch {
	case g.awaitsReserveLocked(k):
		return len(l.waiting) >= longestLine
	case !g.Shedding() && len(l.waiting) < longestLine:
		return (k == longHit || k == longMiss) && ctx.Value(PortIsFull{}) == true && unreadOf(ctx) > lateAtFullPort
	case l.isFullInOverload(leastTurns[k]):
	case api.TryOf(ctx) > 1 && len(l.waiting) > 0:
		return true // which does not prolong the overload, or retries alone could
	case g.isBackedUpLocked(ctx):
	default:
		return unreadOf(ctx) > tooLate
	}
	g.overloadLocked()
	return true
}

func (g *Gate) overloadLocked() {
	g.shedsUntil.Store(time.Now().Add(calmSpell).UnixNano())
	g.isShortOfPlaces = g.misses >= g.placesLocked()*3/4
}
