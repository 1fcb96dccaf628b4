package tune

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// A quiet box runs its goroutines on one thread. With more, each hand-over between two goroutines wakes another thread, which
// finds nothing to do. No ticker watches for a surge, since that would wake the box too: the work itself does, through NoteWork.
//
// But sockets that are ready join a queue which a busy thread looks at only once in 61 turns. So a surge of other work can
// keep every socket from being read, and itself from being noticed. Timers still fire then, and one is set for when the looks stop.

const (
	// A process gets all its threads at once if it has used over surgeShare of a core for surgeWindow. So it does if
	// the machine gave it only starvedShare, and surgeQueue goroutines are ready. Counting those costs more than reading a clock.
	surgeWindow  = 10 * time.Millisecond
	surgeShare   = 0.8
	starvedShare = 0.25
	surgeQueue   = 64
	// It gets them too if no look has come for lookOverdue, and goroutines are ready both then and recheckAfter later.
	lookOverdue  = surgeWindow + recheckAfter
	recheckAfter = 5 * time.Millisecond
	// Every reviewEvery, it gets them if its demand was over busyDemand, and goes back to one if that was under calmDemand.
	reviewEvery = time.Second
	busyDemand  = 0.7
	calmDemand  = 0.35
)

// A load is what the process had used, and waited for, at one moment.
type load struct {
	at  time.Time
	cpu time.Duration
	// queued is the time for which goroutines had been ready, and not running.
	queued time.Duration
}

// share is the part of a core that was used since an earlier load.
func (l load) share(before load) float64 {
	return float64(l.cpu-before.cpu) / float64(l.at.Sub(before.at))
}

// demand is how many threads the process could have used since an earlier load. One that the machine
// starves uses little, but its goroutines queue. A few do in any burst, so it takes several to count as a thread.
func (l load) demand(before load) float64 {
	const queuedPerThread = 4
	meanQueue := float64(l.queued-before.queued) / float64(l.at.Sub(before.at))
	return max(l.share(before), meanQueue/queuedPerThread)
}

// A governor decides how many threads a process has.
type governor struct {
	most       int
	setThreads func(int) int
	cpuTime    func() time.Duration
	countReady func() uint64
	began      time.Time
	// nextLook is the time, since began, before which NoteWork has nothing to do.
	nextLook atomic.Int64

	mu               sync.Mutex
	isNarrow         bool
	atLook, atReview load
	// widenedAt keeps a surge from being taken for calm by a review that comes just as it begins.
	widenedAt time.Time
	// overdue runs missLook. wasBusy is set if that has found goroutines ready since the last look.
	overdue sleep.Alarm
	wasBusy bool
}

// running is the process's governor, or nil. There is one, as there is one GOMAXPROCS.
var running atomic.Pointer[governor]

// MostThreads is how many threads the process has when it is busy. Size things by it, and not by GOMAXPROCS.
func MostThreads() int {
	if g := running.Load(); g != nil {
		return g.most
	}
	return runtime.GOMAXPROCS(0)
}

// FollowLoad varies the number of threads between one and the present GOMAXPROCS, until ctx ends.
func FollowLoad(ctx context.Context) error {
	now := measureLoad()
	g := &governor{
		most: runtime.GOMAXPROCS(0), setThreads: runtime.GOMAXPROCS, cpuTime: cpuTime, countReady: countReady,
		began: now.at, atLook: now, atReview: now,
	}
	g.overdue.Ring = g.missLook
	if !running.CompareAndSwap(nil, g) {
		return nil
	}
	defer running.Store(nil)
	for g.most > 1 && sleep.Tick(ctx, reviewEvery) {
		g.review(measureLoad())
	}
	<-ctx.Done()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.widenLocked(time.Now())
	return nil
}

// NoteWork is to be called as work comes in. It is nearly free, and gives the process all its threads if one is not enough.
func NoteWork() {
	g := running.Load()
	if g == nil {
		return
	}
	since := time.Since(g.began)
	next := g.nextLook.Load()
	if int64(since) >= next && g.nextLook.CompareAndSwap(next, int64(since+surgeWindow)) {
		tightenTimers()
		g.look(g.began.Add(since))
	}
}

func (g *governor) look(at time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isNarrow {
		return
	}
	now := load{at: at, cpu: g.cpuTime()}
	share := now.share(g.atLook)
	if at.Sub(g.atLook.at) >= surgeWindow && (share > surgeShare || share > starvedShare && g.countReady() >= surgeQueue) {
		g.widenLocked(at)
	}
	g.atLook = now
	g.wasBusy = false
	g.overdue.Set(lookOverdue)
}

// missLook tells a process that has had nothing to read from one that has had no time to.
func (g *governor) missLook() {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.isNarrow || g.countReady() == 0:
	case g.wasBusy:
		g.widenLocked(time.Now())
	default:
		g.wasBusy = true
		g.overdue.Set(recheckAfter)
	}
}

func (g *governor) review(now load) {
	g.mu.Lock()
	defer g.mu.Unlock()
	demand := now.demand(g.atReview)
	g.atReview = now
	if demand > busyDemand {
		g.widenLocked(now.at)
	}
	if demand < calmDemand && !g.isNarrow && now.at.Sub(g.widenedAt) > reviewEvery/2 {
		g.isNarrow = true
		g.atLook = now
		g.setThreads(1)
	}
}

func (g *governor) widenLocked(at time.Time) {
	if g.isNarrow {
		g.isNarrow = false
		g.widenedAt = at
		g.setThreads(g.most)
	}
}

func countReady() uint64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func measureLoad() load {
	const sampledOneIn = 8 // of the times that a goroutine is run
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	waits := samples[0].Value.Float64Histogram()
	seconds := 0.0
	for i, count := range waits.Counts {
		seconds += float64(count) * max(waits.Buckets[i], 0)
	}
	return load{at: time.Now(), cpu: cpuTime(), queued: time.Duration(seconds * sampledOneIn * float64(time.Second))}
}
