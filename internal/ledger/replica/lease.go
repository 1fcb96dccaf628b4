package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/suspension"
)

const (
	// RenewEvery is how often the leader confirms that it still leads. Each confirmation runs down the tree of followers.
	RenewEvery = time.Second
	// LeaseTime is how long a confirmation is good for. It outlasts two elections
	// in a row, and leaves three of the ten seconds in which a version must be visible.
	LeaseTime = 7 * time.Second
	// hearsayTime is how far a box believes another's word beyond what is proven. A proof looks older than it is by the time
	// that a challenge took to go up the tree, and this hides that. A liar gains as much, which with LeaseTime is under ten seconds.
	hearsayTime = 2 * time.Second

	// A timer fires every pulseEvery. A process that has not run for pauseGap was paused, and what it knew no longer counts.
	pulseEvery = 500 * time.Millisecond
	pauseGap   = 1500 * time.Millisecond
	// wakeWait is how long after a start or a pause a read waits for a confirmation: a few far round trips.
	wakeWait = 700 * time.Millisecond
	// snapshotWait is the same after a snapshot, which is as old as it took to fetch: a busy box has many seconds' entries to take.
	snapshotWait = 3 * time.Second
)

// A Lease records the latest moment, on this box's monotonic clock, at
// which the replica is known to have held everything that was committed.
type Lease struct {
	// Woke is raised after a pause, and Renewed at each confirmation.
	Woke, Renewed Signal
	// Suspensions is set, if at all, before the lease is used. Each is a pause, which the monotonic clock doesn't show.
	Suspensions *suspension.Meter

	origin time.Time
	moved  *Signal
	until  atomic.Int64 // how long after origin the replica is fresh without a check for a pause
	// suspended is what Suspensions read at the last such check.
	suspended atomic.Int64

	mu sync.Mutex
	// proven rests on trusted boxes alone, and heard on anyone's word. asOf is what is believed.
	// Each is zero if there has been no such confirmation since woke.
	proven, heard, asOf time.Time
	woke                time.Time // the start, or the end of the last pause
	resumed             time.Time // the end of the last pause that was a suspension, or zero
	pulse               time.Time // when the process was last seen running
	// expected is until when reads wait for the confirmation that follows a snapshot.
	expected time.Time
	withheld bool
}

func newLease(moved *Signal) *Lease {
	now := time.Now()
	return &Lease{origin: now, moved: moved, woke: now, pulse: now}
}

// Confirm records that the replica has everything committed before proven, according to the answer to a
// question put at asked. An answer to a question from before a pause may have lain in a buffer, and is ignored.
func (l *Lease) Confirm(asked, proven time.Time) { l.Hear(asked, proven, proven) }

// Hear is Confirm for an answer that claims more than it proves. It may prove nothing.
func (l *Lease) Hear(asked, claimed, proven time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	isNews := claimed.After(l.heard) || proven.After(l.proven)
	if asked.Before(l.woke) || !isNews || l.withheld {
		return
	}
	l.proven = later(l.proven, proven)
	l.heard = later(l.heard, later(claimed, proven))
	if l.proven.IsZero() {
		return
	}
	l.asOf = l.proven.Add(min(l.heard.Sub(l.proven), hearsayTime))
	l.detectPauseLocked()
	l.moved.Raise()
	l.Renewed.Raise()
}

// Withhold ends the lease and ignores all confirmations, or lets them count again.
func (l *Lease) Withhold(withheld bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.withheld = withheld
	if withheld {
		l.proven = time.Time{}
		l.heard = time.Time{}
		l.asOf = time.Time{}
		l.detectPauseLocked()
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Proven is the latest confirmation that rests on no ordinary box's word.
func (l *Lease) Proven() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return l.proven
}

// Heard is the latest confirmation that any box has claimed.
func (l *Lease) Heard() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return l.heard
}

// AsOf is the latest confirmation that is believed. It is zero if there has been none since the start or the last pause.
func (l *Lease) AsOf() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return l.asOf
}

// Within reports whether there was a confirmation in the last d.
func (l *Lease) Within(d time.Duration) bool { return time.Since(l.AsOf()) < d }

// Silence is how long this box has been running without a confirmation.
func (l *Lease) Silence() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return min(time.Since(l.asOf), time.Since(l.woke))
}

// Awake is how long this box has been running, since its start or its last pause.
func (l *Lease) Awake() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return time.Since(l.woke)
}

// Resumed is when the machine last came out of a suspension, or zero. No earlier moment can be compared with another box's clock.
func (l *Lease) Resumed() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectPauseLocked()
	return l.resumed
}

// Fresh reports whether the lease holds. It waits only just after a start, a pause or a snapshot.
func (l *Lease) Fresh(ctx context.Context) bool {
	hasRunOn := int64(l.Suspensions.Total()) == l.suspended.Load()
	return hasRunOn && int64(time.Since(l.origin)) < l.until.Load() || l.settle(ctx)
}

func (l *Lease) settle(ctx context.Context) bool {
	l.mu.Lock()
	l.detectPauseLocked()
	deadline := l.woke.Add(wakeWait)
	if l.expected.After(deadline) {
		deadline = l.expected
	}
	l.mu.Unlock()
	if time.Now().Before(deadline) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return l.moved.Until(ctx, func() bool { return l.Within(LeaseTime) }) == nil
	}
	return l.Within(LeaseTime)
}

func (l *Lease) expectAfterSnapshot() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expected = time.Now().Add(snapshotWait)
}

// detectPauseLocked notices a pause. Whichever goroutine runs first afterwards comes through here.
func (l *Lease) detectPauseLocked() {
	suspended := int64(l.Suspensions.Total())
	wasSuspended := suspended != l.suspended.Load()
	now := time.Now()
	if wasSuspended {
		l.resumed = now
	}
	if wasSuspended || now.Sub(l.pulse) > pauseGap {
		l.proven = time.Time{}
		l.heard = time.Time{}
		l.asOf = time.Time{}
		l.woke = now
		l.Woke.Raise()
	}
	l.pulse = now
	var until time.Duration
	if !l.asOf.IsZero() {
		until = min(l.asOf.Sub(l.origin)+LeaseTime, now.Sub(l.origin)+pauseGap)
	}
	l.until.Store(int64(until))
	l.suspended.Store(suspended) // last, since Fresh reads it first
}

// watch runs the timer that notices pauses.
func (l *Lease) watch(ctx context.Context) {
	for alive := true; alive; alive = sleep.Tick(ctx, pulseEvery) {
		l.AsOf()
	}
}
