package mux

import (
	"fmt"
	"testing"
	"time"
)

// pushThrough sends for two seconds through a first-in, first-out link, behind whose queue others keep theirs.
// It returns the share of the link that was used, and the longest queue that the push built.
func pushThrough(bytesPerSecond float64, rtt, others time.Duration) (used float64, queue time.Duration) {
	const (
		length       = 2 * time.Second
		segmentBytes = 16 << 10
	)
	var w pushWindow
	var free time.Duration
	var acknowledged []time.Duration
	start := time.Now()
	for now := time.Duration(0); now < length; now += rtt / looksPerTrip {
		for len(acknowledged) > 0 && acknowledged[0] <= now {
			acknowledged = acknowledged[1:]
		}
		for w.open(len(acknowledged)*segmentBytes, rtt, start.Add(now)); w.room > 0; w.room -= segmentBytes {
			free = max(free, now) + time.Duration(segmentBytes/bytesPerSecond*float64(time.Second))
			acknowledged = append(acknowledged, free+rtt+others)
			w.given += segmentBytes
		}
		w.isFull = true
		if now > 2*rtt { // by when TCP has let the first window out
			queue = max(queue, free-now)
		}
	}
	return float64(w.given) / bytesPerSecond / length.Seconds(), queue
}

func TestAPushFillsItsLinkAndQueuesLittle(t *testing.T) {
	for _, mbit := range []float64{100, 300, 1000} {
		for _, rtt := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
			t.Run(fmt.Sprint(mbit, " Mbit at ", rtt), func(t *testing.T) {
				if used, queue := pushThrough(mbit*1e6/8, rtt, 0); used < 0.85 || queue > rtt*2/3+2*pushQueue {
					t.Errorf("it used %.0f%% of the link, and built a queue of %v", 100*used, queue)
				}
			})
		}
	}
}

func TestOtherPeoplesQueueDoesNotStarveAPush(t *testing.T) {
	if used, _ := pushThrough(100e6/8, 5*time.Millisecond, 50*time.Millisecond); used < 1.0/3 {
		t.Errorf("it used %.0f%% of the link", 100*used)
	}
}
