// Package tally counts what passes through a box's frontends, with a few atomic additions a request.
//
// A Tally counts reads and writes, with how long they took. Requests counts a port's answers by bucket and status.
// A History samples both every minute, and keeps the last hour.
package tally

import (
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// firstBound is below any wait that involves the network. Each later bound is twice the last.
	firstBound = 250 * time.Microsecond
	// bounds reaches 16 s, by when every client has given up.
	bounds = 17
	// WaitBuckets is how many counts a Histogram has.
	WaitBuckets = bounds + 1
)

// A Tally is one box's counts since it started. The zero value is ready, and a nil one counts nothing.
type Tally struct {
	fromBox, fromSite, fromRemote, writes histogram
	stale, servedBytes                    atomic.Uint64
	readsMissing, readsRefused            atomic.Uint64
	writesRejected, writesFailed          atomic.Uint64
}

// Read counts the outcome of api.Reader.Open, which took wait.
func (t *Tally) Read(a *api.Answer, err error, wait time.Duration) {
	switch {
	case t == nil:
	case err != nil && isMissing(err):
		t.readsMissing.Add(1)
	case err != nil:
		t.readsRefused.Add(1)
	default:
		waits := &t.fromBox
		switch a.Source {
		case api.FromSite:
			waits = &t.fromSite
		case api.FromRemote:
			waits = &t.fromRemote
		}
		waits.observe(wait)
		t.servedBytes.Add(uint64(a.Span.Length))
		if a.Stale {
			t.stale.Add(1)
		}
	}
}

// isMissing reports whether a read was refused because there is no such object, rather than through a fault.
func isMissing(err error) bool {
	refusal := object.AsRefusal(err)
	return refusal.Reason == object.NotFound || refusal.Redirect != nil
}

// Write counts the outcome of a publish, deletion or erasure.
func (t *Tally) Write(err error, took time.Duration) {
	switch {
	case t == nil:
	case err == nil:
		t.writes.observe(took)
	case object.AsRefusal(err).Reason < object.NotNow:
		t.writesRejected.Add(1)
	default:
		t.writesFailed.Add(1)
	}
}

// Stats is a Tally at one moment.
type Stats struct {
	// Waits is the time to a read's first verified bytes, by where they were.
	Waits       map[api.Source]Histogram `json:"waits"`
	Stale       uint64                   `json:"stale"`
	ServedBytes uint64                   `json:"served_bytes"`
	// ReadsMissing asked for what doesn't exist; ReadsRefused are the box's own failures.
	ReadsMissing uint64 `json:"reads_missing"`
	ReadsRefused uint64 `json:"reads_refused"`
	// Writes is the time to an acknowledgement.
	Writes Histogram `json:"writes"`
	// WritesRejected were the client's fault; WritesFailed were the network's.
	WritesRejected uint64 `json:"writes_rejected"`
	WritesFailed   uint64 `json:"writes_failed"`
}

// Stats reads the counts.
func (t *Tally) Stats() Stats {
	return Stats{
		Waits: map[api.Source]Histogram{
			api.FromBox:    t.fromBox.read(),
			api.FromSite:   t.fromSite.read(),
			api.FromRemote: t.fromRemote.read(),
		},
		Stale:          t.stale.Load(),
		ServedBytes:    t.servedBytes.Load(),
		ReadsMissing:   t.readsMissing.Load(),
		ReadsRefused:   t.readsRefused.Load(),
		Writes:         t.writes.read(),
		WritesRejected: t.writesRejected.Load(),
		WritesFailed:   t.writesFailed.Load(),
	}
}

// A Histogram counts durations.
type Histogram struct {
	// Counts[i] were at most Bound(i), and above the bound before. The last has no bound.
	Counts [WaitBuckets]uint64 `json:"counts"`
	Sum    time.Duration       `json:"sum_ns"`
}

// Bound is the upper bound of Histogram.Counts[i].
func Bound(i int) time.Duration { return firstBound << i }

// BucketOf is the index in Histogram.Counts at which a duration is counted.
func BucketOf(d time.Duration) (i int) {
	for i < bounds && d > Bound(i) {
		i++
	}
	return i
}

// Count is how many durations there were.
func (h Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Waits is a Histogram's Counts as they are sent to other boxes: without the empty buckets at the end.
type Waits []uint64

// Add adds counts to the buckets. They may come from a hostile box, so buckets that no Histogram has are ignored.
func (w *Waits) Add(counts []uint64) {
	for bucket, count := range counts[:min(len(counts), WaitBuckets)] {
		if count == 0 {
			continue
		}
		for len(*w) <= bucket {
			*w = append(*w, 0)
		}
		(*w)[bucket] += count
	}
}

// P99 is the bound that 99 in 100 of the waits are within, or zero if there are none.
func (w Waits) P99() time.Duration { return w.Percentile(99) }

// Percentile is P99 for any share.
func (w Waits) Percentile(percent uint64) time.Duration {
	var total, slower uint64
	for _, count := range w {
		total += count
	}
	for i, count := range slices.Backward(w) {
		slower += count
		if slower > total*(100-percent)/100 {
			return Bound(i)
		}
	}
	return 0
}

type histogram struct {
	counts [WaitBuckets]atomic.Uint64
	sumNs  atomic.Int64
}

func (h *histogram) observe(d time.Duration) {
	h.counts[BucketOf(d)].Add(1)
	h.sumNs.Add(int64(d))
}

func (h *histogram) read() (out Histogram) {
	for i := range h.counts {
		out.Counts[i] = h.counts[i].Load()
	}
	out.Sum = time.Duration(h.sumNs.Load())
	return out
}
