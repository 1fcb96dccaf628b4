package liveness

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// serviceWeight is the number of answers that a service time follows.
	serviceWeight = 4
	// longestService bounds what one answer, or a peer's word about its disk, counts for.
	longestService = 5 * time.Second
	// A peak halves in each peakHalfLife. It is at most highestPeak, so that one long pause is forgotten in a few seconds.
	peakHalfLife = time.Second
	highestPeak  = 2 * time.Second
	// A disk is tested once in wellDiskGap while peers ask about it, and once in sickDiskGap after a test that was slow.
	wellDiskGap = 500 * time.Millisecond
	sickDiskGap = 100 * time.Millisecond
	// UsualSync is how long a sync may take at a disk that is well, and busy with publishes.
	UsualSync = 250 * time.Millisecond
)

// A serviceTime is how long a peer takes to answer, beyond the round trip to its site.
type serviceTime struct {
	// answers is a moving average, in which the peer's link and processor show. disk is the peer's own latest word.
	answers, disk atomic.Int64
	peak          atomic.Pointer[peak]
}

// A peak is an answer that took longer than the others of its time.
type peak struct {
	delay time.Duration
	at    time.Time
}

// Answered notes that the peer has answered a short question, so much later than a round trip.
func (r *Record) Answered(delay time.Duration) {
	mean := time.Duration(r.service.answers.Load())
	mean += (min(max(delay, 0), longestService) - mean) / serviceWeight
	r.service.answers.Store(int64(mean)) // of two answers at once, one may go uncounted
	if now := time.Now(); delay > r.Peak(now) {
		r.service.peak.Store(&peak{min(delay, highestPeak), now})
	}
}

// Peak is the longest delay of the peer's recent answers, less the longer ago it was. A busy box answers some questions at once,
// and others after a queue, so this says more of its load than its latest answer does.
func (r *Record) Peak(now time.Time) time.Duration {
	p := r.service.peak.Load()
	if p == nil {
		return 0
	}
	return time.Duration(float64(p.delay) * math.Exp2(-float64(now.Sub(p.at))/float64(peakHalfLife)))
}

// ReportedDisk notes how long the peer says that its disk keeps work waiting.
func (r *Record) ReportedDisk(delay time.Duration) {
	r.service.disk.Store(int64(min(delay, longestService)))
}

// Service is how long the peer has lately taken to answer, beyond the round trip to its site.
func (r *Record) Service() time.Duration {
	return time.Duration(r.service.answers.Load() + r.service.disk.Load())
}

// A DiskGauge says how long this box's disk keeps work waiting, which no ping would show. The zero value says that it doesn't.
type DiskGauge struct {
	// Test tries the disk once, and returns the delay that it met. It may hang. Set it before the box runs.
	Test func() time.Duration

	mu    sync.Mutex
	delay time.Duration
	began time.Time // zero unless a test is under way
	next  time.Time
}

// Delay is the latest test's result, or more if the one under way is already later. It never waits, and starts a test if one is due.
func (g *DiskGauge) Delay() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if g.Test != nil && g.began.IsZero() && !now.Before(g.next) {
		g.began = now
		go g.run()
	}
	return g.delayLocked()
}

// Ailing reports whether the disk was far too slow when it was last asked about. It starts no test.
func (g *DiskGauge) Ailing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.delayLocked() > longDelay
}

func (g *DiskGauge) delayLocked() time.Duration {
	if g.began.IsZero() {
		return g.delay
	}
	return max(g.delay, time.Since(g.began)-UsualSync)
}

func (g *DiskGauge) run() {
	delay := g.Test()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.delay = delay
	g.began = time.Time{}
	g.next = time.Now().Add(wellDiskGap)
	if delay > nearTolerance {
		g.next = time.Now().Add(sickDiskGap)
	}
}
