package liveness

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// leastTimeout covers a busy box's scheduling. A site-mate that is paused costs this much.
	leastTimeout = 20 * time.Millisecond
	// A question has leastPatience, or time to wait in the queue queuesPerPatience times, as one on a new connection does.
	leastPatience     = 8 * Turn
	queuesPerPatience = 4
	// queueHalfLife is how fast a long queue is forgotten. Behind a cut no answer comes to say that it has gone.
	queueHalfLife = 2 * time.Second
	// longestQueue keeps Patience within the 10 s in which a version must be visible.
	longestQueue = 2500 * time.Millisecond
)

// A Detector is what one box's judgements of all its peers have in common. The zero value is ready.
type Detector struct {
	Clock
	Disk DiskGauge
	// Answers from other sites all wait in the same uplink, so one peer's lateness excuses another's.
	site, uplink queue
	// others is the uplink's queue without the answers of the peer that was latest of all.
	others queue
	// prompt is when an answer of any other peer last came over the uplink with no wait worth counting.
	prompt Instant
}

// A Path is the way to a peer.
type Path struct {
	To roster.Box
	// Far is whether it crosses the uplink.
	Far bool
	// RTT is the shortest time in which the peer could answer.
	RTT time.Duration
}

func (d *Detector) queueOn(p Path) *queue {
	if p.Far {
		return &d.uplink
	}
	return &d.site
}

// Answered notes that a short question has just been answered, and how long that took.
func (d *Detector) Answered(p Path, took time.Duration) {
	if p.Far && took-p.RTT < Turn && p.To != d.uplink.latest() {
		d.prompt.Store(time.Now())
	}
	if took-p.RTT <= leastTimeout/4 {
		return // as most do, which take no lock
	}
	waited := d.Since(time.Now().Add(-took)) - p.RTT
	if p.Far && p.To != d.uplink.latest() {
		d.others.note(p.To, waited)
	}
	d.queueOn(p).note(p.To, waited)
}

// Timeout is how long a peer may ignore a probe before it is suspected. A mistake costs a needless request elsewhere.
func (d *Detector) Timeout(p Path) time.Duration {
	return leastTimeout + 2*(p.RTT+d.queueOn(p).length())
}

// Patience is how long any peer must ignore a question, on the Clock, to count as out of reach. A mistake costs a client the newest version.
// While other answers cross the uplink promptly, one peer's lateness is its own.
func (d *Detector) Patience() time.Duration {
	patience := d.patienceBehind(&d.uplink)
	if patience > leastPatience && time.Since(d.prompt.Load()) < queueHalfLife {
		return min(patience, d.patienceBehind(&d.others))
	}
	return patience
}

// Lateness is how long any message may now wait at this box: for a processor, or in a long queue that is not one peer's alone.
func (d *Detector) Lateness() time.Duration {
	if patience := d.Patience(); patience > leastPatience {
		return max(d.Lag(), patience/queuesPerPatience)
	}
	return d.Lag()
}

// PatienceWith is Patience, or more for the peer whose own answers are late.
func (d *Detector) PatienceWith(box roster.Box) time.Duration {
	if box == d.uplink.latest() {
		return d.patienceBehind(&d.uplink)
	}
	return d.Patience()
}

func (d *Detector) patienceBehind(far *queue) time.Duration {
	return queuesPerPatience * d.site.atLeast(far.atLeast(leastPatience/queuesPerPatience))
}

// A queue is the longest that answers have lately waited, beyond their round trip.
type queue struct {
	mu   sync.Mutex
	peak atomic.Int64 // a Duration, which may be read without the lock
	at   time.Time
	of   atomic.Pointer[roster.Box]
}

// note lets one answer no more than double the estimate, since it may have waited out a pause at the other end.
func (q *queue) note(from roster.Box, waited time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if length := q.lengthLocked(); waited > length {
		q.peak.Store(int64(min(waited, 2*length+leastTimeout, longestQueue)))
		q.at = time.Now()
		q.of.Store(new(from))
	}
}

// latest is the peer whose answer made the peak.
func (q *queue) latest() roster.Box {
	if box := q.of.Load(); box != nil {
		return *box
	}
	return ""
}

// atLeast is the greater of the length and a floor. Every read asks, so it takes no lock while the queue is short.
func (q *queue) atLeast(floor time.Duration) time.Duration {
	if time.Duration(q.peak.Load()) <= floor {
		return floor
	}
	return max(floor, q.length())
}

func (q *queue) length() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lengthLocked()
}

func (q *queue) lengthLocked() time.Duration {
	return time.Duration(float64(q.peak.Load()) * math.Exp2(-float64(time.Since(q.at))/float64(queueHalfLife)))
}

// A Record is all that is known of whether one peer is alive, and how quick. It takes no lock while the peer is well. The zero value is ready.
type Record struct {
	// Trial, for a site-mate, and Far, for any other box, alone need their owner's lock.
	Trial   Trial
	Far     FarRecord
	service serviceTime
	heard   Instant
	silence atomic.Pointer[silence] // nil unless it has been probed, or has failed, since it was heard
}

// A silence begins with a probe that is yet to be answered, or with a failure, which needs no waiting for.
type silence struct {
	since    time.Time
	detector *Detector // nil for a failure
	path     Path
	// ignored is when the latest question was put that had its full time, or zero.
	ignored time.Time
}

// Hear notes that the peer has sent something.
func (r *Record) Hear(now time.Time) {
	r.heard.Store(now)
	if r.silence.Load() != nil {
		r.Forget()
	}
}

// Heard is when the peer last sent anything. It is zero if it never has.
func (r *Record) Heard() time.Time { return r.heard.Load() }

// TimeSilence starts timing the peer's silence, and reports true, unless that is under way. The caller must then probe it.
func (r *Record) TimeSilence(d *Detector, p Path) bool {
	return r.silence.Load() == nil && r.silence.CompareAndSwap(nil, &silence{since: time.Now(), detector: d, path: p})
}

// Fail makes the peer a suspect at once: a connection to it was refused, or broke.
func (r *Record) Fail() { r.silence.Store(&silence{since: time.Now(), ignored: r.Ignored()}) }

// Ignore notes that a question has had its full time with no answer, unless the peer has been heard since it was asked.
func (r *Record) Ignore(asked time.Time) {
	if asked.After(r.Heard()) && asked.After(r.Ignored()) {
		r.silence.Store(&silence{since: time.Now(), ignored: asked})
	}
}

// Ignored is when the latest question was put that the peer has ignored. It is zero if the peer has been heard since.
func (r *Record) Ignored() time.Time {
	if d := r.silence.Load(); d != nil {
		return d.ignored
	}
	return time.Time{}
}

// Forget gives the peer another chance.
func (r *Record) Forget() { r.silence.Store(nil) }

// SilentSince is when the peer's silence began to be timed, or it last failed. It is zero if it has been heard since.
func (r *Record) SilentSince() time.Time {
	if d := r.silence.Load(); d != nil {
		return d.since
	}
	return time.Time{}
}

// Suspect reports whether the peer has failed, or has been silent for longer than its answers take.
func (r *Record) Suspect() bool {
	d := r.silence.Load()
	return d != nil && (d.detector == nil || d.detector.Since(d.since) >= d.detector.Timeout(d.path))
}

// Slow reports whether the peer's trial, or its record as a far box, says to pass it over.
func (r *Record) Slow() bool { return r.Trial.Upheld() || r.Far.Slow() }

// An Instant is a time that can be shared without a lock, and keeps its monotonic reading.
type Instant struct{ sinceEpoch atomic.Int64 }

// epoch is only a reference point for the monotonic clock.
var epoch = time.Now()

// Store sets the time.
func (i *Instant) Store(t time.Time) { i.sinceEpoch.Store(int64(t.Sub(epoch))) }

// Clear makes it the zero time.
func (i *Instant) Clear() { i.sinceEpoch.Store(0) }

// IsZero is cheaper than Load's.
func (i *Instant) IsZero() bool { return i.sinceEpoch.Load() == 0 }

// IsAhead reports whether the time has yet to come. It reads no clock if none was stored.
func (i *Instant) IsAhead() bool {
	d := time.Duration(i.sinceEpoch.Load())
	return d != 0 && d > time.Since(epoch)
}

// Load is the time that was stored, or zero.
func (i *Instant) Load() time.Time {
	if d := i.sinceEpoch.Load(); d != 0 {
		return epoch.Add(time.Duration(d))
	}
	return time.Time{}
}
