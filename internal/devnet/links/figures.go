package links

import (
	"math"
	"time"
)

// Counts are the bytes that have arrived from another site: of TCP payload by the relay, and of IP packets by packet links.
type Counts struct {
	Intersite int64
	// In and Out are by site.
	In, Out map[string]int64
	// Dials counts, by box, the connections that it asked the relay for, whatever became of them.
	Dials map[string]int64
}

// Since gives what was carried after an earlier reading.
func (c Counts) Since(earlier Counts) Counts {
	d := Counts{Intersite: c.Intersite - earlier.Intersite, In: map[string]int64{}, Out: map[string]int64{}}
	d.Dials = map[string]int64{}
	for box, dials := range c.Dials {
		d.Dials[box] = dials - earlier.Dials[box]
	}
	for site := range c.In {
		// One machine of hundreds carries only its own few sites' bytes.
		if in, out := c.In[site]-earlier.In[site], c.Out[site]-earlier.Out[site]; in != 0 || out != 0 {
			d.In[site] = in
			d.Out[site] = out
		}
	}
	return d
}

// Lateness is how long after their due time the relay delivered packets. If it is
// large, the machine was the bottleneck, and the links were slower than asked for.
type Lateness struct {
	Packets             int64
	P50, P99, P999, Max time.Duration

	histogram Histogram
}

// Since gives the lateness of the packets delivered after an earlier reading.
func (l Lateness) Since(earlier Lateness) Lateness {
	for i, n := range earlier.histogram {
		l.histogram[i] -= n
	}
	return l.histogram.Summary()
}

// A Histogram counts durations in buckets 9% wide, from a microsecond to a minute.
type Histogram [26 * bucketsPerDoubling]int64

const bucketsPerDoubling = 8

// Add counts one more.
func (h *Histogram) Add(d time.Duration) {
	micros := max(1, float64(d)/float64(time.Microsecond))
	h[min(len(h)-1, int(math.Ceil(math.Log2(micros)*bucketsPerDoubling)))]++
}

// Summary gives its percentiles.
func (h *Histogram) Summary() Lateness {
	l := Lateness{histogram: *h}
	for _, n := range h {
		l.Packets += n
	}
	l.P50 = h.quantile(l.Packets, .5)
	l.P99 = h.quantile(l.Packets, .99)
	l.P999 = h.quantile(l.Packets, .999)
	l.Max = h.quantile(l.Packets, 1)
	return l
}

// quantile rounds up to the top of a bucket.
func (h *Histogram) quantile(total int64, q float64) time.Duration {
	rank := int64(math.Ceil(float64(total) * q))
	for i, n := range h {
		rank -= n
		if n > 0 && rank <= 0 {
			return time.Duration(math.Exp2(float64(i)/bucketsPerDoubling) * float64(time.Microsecond))
		}
	}
	return 0
}

// A tally is one shard's figures.
type tally struct {
	In, Out     []int64       // by site
	Dials       map[int]int64 // by host
	Late        Histogram
	Connections int
	// Trouble is the first thing that the shard could not do for want of resources.
	Trouble string
}
