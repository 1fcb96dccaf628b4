package tally

import (
	"context"
	"math"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// Minutes is how far back a History goes.
	Minutes = 60
	// A box looks at itself checksPerMinute times a minute, so that a short fault leaves a mark.
	checksPerMinute = 6
	// shortestRecent is the least time that Recent covers, once there is that much. The most is a minute more.
	shortestRecent = 30 * time.Second
	// samplesWithBuckets is how many of the latest samples keep their counts by bucket. Recent looks back no farther.
	samplesWithBuckets = 2
)

// Traffic counts answers. Errors have a server's error, and Upstream is those of them that were a service's or an origin's.
type Traffic struct{ Requests, Errors, Upstream, Bytes uint64 }

func (t Traffic) plus(u Traffic) Traffic {
	return Traffic{
		Requests: t.Requests + u.Requests,
		Errors:   t.Errors + u.Errors,
		Upstream: t.Upstream + u.Upstream,
		Bytes:    t.Bytes + u.Bytes,
	}
}

func (t Traffic) minus(u Traffic) Traffic {
	return Traffic{
		Requests: t.Requests - u.Requests,
		Errors:   t.Errors - u.Errors,
		Upstream: t.Upstream - u.Upstream,
		Bytes:    t.Bytes - u.Bytes,
	}
}

// Counters are a box's counts since it started, or over a Span of time.
type Counters struct {
	Span time.Duration
	Traffic
	// Buckets is remembered only for as long as Recent needs it for the last minute.
	Buckets map[string]Traffic
	// Corrupt counts the floor copies that were found so.
	Corrupt uint64
	// Waits is the time to a read's first bytes.
	Waits Histogram
}

// Sum adds up a box's reads and its ports' answers since it started.
func Sum(reads *Tally, ports ...*Requests) Counters {
	c := Counters{Buckets: map[string]Traffic{}}
	for _, port := range ports {
		for _, bucket := range port.Read() {
			traffic := bucket.Traffic()
			c.Traffic = c.plus(traffic)
			if bucket.Name != OtherBucket {
				c.Buckets[bucket.Name] = c.Buckets[bucket.Name].plus(traffic)
			}
		}
	}
	for _, waits := range reads.Stats().Waits {
		for i, count := range waits.Counts {
			c.Waits.Counts[i] += count
		}
	}
	return c
}

// PerMinute turns a count over the Span into a rate.
func (c Counters) PerMinute(count uint64) uint64 {
	return uint64(math.Ceil(float64(count) / max(c.Span, time.Second).Minutes()))
}

// A Minute is what happened at some boxes in one minute. Those of different boxes add up.
type Minute struct {
	// Boxes is how many were running, and Unwell how many of them knew of a fault.
	Boxes    uint64 `cbor:"1,keyasint,omitempty"`
	Unwell   uint64 `cbor:"2,keyasint,omitempty"`
	Requests uint64 `cbor:"3,keyasint,omitempty"`
	Errors   uint64 `cbor:"4,keyasint,omitempty"`
	Waits    Waits  `cbor:"5,keyasint,omitempty"`
}

// An Hour is whole minutes, the latest first. It counts back from now, so a wrong clock doesn't shift it.
type Hour []Minute

// Add adds another Hour, which was taken so many minutes ago. That may come from a hostile box, and be of any size.
func (h *Hour) Add(other Hour, minutesAgo int) {
	for i, m := range other[:max(0, min(len(other), Minutes-minutesAgo))] {
		*h = append(*h, make(Hour, max(0, i+minutesAgo+1-len(*h)))...)
		sum := &(*h)[i+minutesAgo]
		sum.Boxes += m.Boxes
		sum.Unwell += m.Unwell
		sum.Requests += m.Requests
		sum.Errors += m.Errors
		sum.Waits.Add(m.Waits)
	}
}

type sample struct {
	at time.Time
	Counters
	// unwell is about the minute that ended with it.
	unwell bool
}

func (s sample) since(then sample) Counters {
	c := Counters{Span: s.at.Sub(then.at), Traffic: s.minus(then.Traffic), Corrupt: s.Corrupt - then.Corrupt}
	for i, count := range s.Waits.Counts {
		c.Waits.Counts[i] = count - then.Waits.Counts[i]
	}
	return c
}

// A History keeps an hour of a box's counters, so that what went wrong can be seen by someone who came later.
// It is a ring in memory, sends nothing, and starts empty.
type History struct {
	read  func() Counters
	began time.Time

	mu      sync.Mutex
	samples []sample // the oldest first, and never none
}

// NewHistory makes a History of counters that start from zero. It needs Run.
func NewHistory(read func() Counters) *History {
	now := time.Now()
	return &History{read: read, began: now, samples: []sample{{at: now}}}
}

// Run takes samples until ctx ends. unwell reports whether the box knows of a fault.
func (r *History) Run(ctx context.Context, unwell func() bool) {
	var wasUnwell bool
	for checks := 1; sleep.Tick(ctx, time.Minute/checksPerMinute); checks++ {
		wasUnwell = wasUnwell || unwell()
		if checks%checksPerMinute != 0 {
			continue
		}
		latest := sample{at: time.Now(), Counters: r.read(), unwell: wasUnwell}
		r.mu.Lock()
		r.samples = append(r.samples[max(0, len(r.samples)-Minutes):], latest)
		r.samples[max(0, len(r.samples)-1-samplesWithBuckets)].Buckets = nil
		r.mu.Unlock()
		wasUnwell = false
	}
}

// Uptime is how long it has been recording.
func (r *History) Uptime() time.Duration { return time.Since(r.began) }

// Recent returns the counts of about the last minute, and of the last hour.
func (r *History) Recent() (minute, hour Counters) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := sample{at: time.Now(), Counters: r.read()}
	last := len(r.samples) - 1
	if last > 0 && time.Since(r.samples[last].at) < shortestRecent {
		last--
	}
	minute = now.since(r.samples[last])
	minute.Buckets = map[string]Traffic{}
	for name, traffic := range now.Buckets {
		traffic = traffic.minus(r.samples[last].Buckets[name])
		if traffic.Requests > 0 {
			minute.Buckets[name] = traffic
		}
	}
	return minute, now.since(r.samples[0])
}

// Hour returns the minutes that have ended.
func (r *History) Hour() (hour Hour) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := len(r.samples) - 1; i > 0; i-- {
		end := r.samples[i]
		c := end.since(r.samples[i-1])
		m := Minute{Boxes: 1, Requests: c.Requests, Errors: c.Errors, Waits: c.Waits.Counts[:]}
		if end.unwell {
			m.Unwell = 1
		}
		// By its age and not its place, since a box that was paused took no samples.
		hour.Add(Hour{m}, int(time.Since(end.at)/time.Minute))
	}
	return hour
}
