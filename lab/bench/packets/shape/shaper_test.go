package shape

import (
	"math"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/packets/frame/frametest"
)

const (
	ms = time.Millisecond
	// A full packet takes packetTime at 100 Mbit/s.
	packetTime = 120 * time.Microsecond
	segment    = frametest.SegmentBytes
)

func link(mbit float64) *Link { return &Link{NanosPerByte: 8000 / mbit, Queue: 50 * ms} }

// An arrival is one packet, by its number in its connection.
type arrival struct {
	packet int
	at     time.Duration
}

// offer sends frames of 40 packets, one in each interval, and lets time run until all have arrived.
func offer(frames int, interval time.Duration, routes ...*Route) map[*Route][]arrival {
	s := New(1)
	arrivals := map[*Route][]arrival{}
	runUntil := func(end time.Duration) {
		for now := s.Next(); now < end; now = s.Next() {
			for t := s.Arrival(now); t != nil; t = s.Arrival(now) {
				for i := range t.Frame.Packets() {
					arrivals[t.Route] = append(arrivals[t.Route], arrival{frametest.Sequence(t.Frame)/segment + i, now})
				}
				s.Release(t)
			}
		}
	}
	for i := range frames {
		runUntil(time.Duration(i) * interval)
		for _, r := range routes {
			s.Send(r, frametest.TCP(i*40*segment, 40*segment), time.Duration(i)*interval)
		}
	}
	runUntil(Never)
	return arrivals
}

func near[T int | time.Duration](t *testing.T, what string, got, want T, share float64) {
	t.Helper()
	if math.Abs(float64(got-want)) > share*float64(want) {
		t.Errorf("%s: %v, not %v", what, got, want)
	}
}

func TestAFramePaysForItsBytesOnceAtTheSlowestLink(t *testing.T) {
	r := NewRoute(0, 1, 20*ms, link(1000), link(100), link(100), link(1000))
	got := offer(1, 0, r)[r]
	near(t, "the last of 40 packets", got[39].at, 20*ms+41*packetTime, 0.002)
	near(t, "the first, which doesn't wait for the rest", got[0].at, 20*ms+5*packetTime, 0.002)
}

func TestRoutesThatOverfillALinkGetItsSpeedBetweenThemAndWaitOnlyForItsQueue(t *testing.T) {
	shared := link(100)
	a := NewRoute(0, 2, 5*ms, link(1000), shared)
	b := NewRoute(1, 2, 5*ms, link(1000), shared)
	got := offer(200, 5*ms, a, b) // 192 Mbit/s for a second
	near(t, "packets", len(got[a])+len(got[b]), int(1050*ms/packetTime), 0.01)
	var longest time.Duration
	for _, p := range got[a] {
		longest = max(longest, p.at-time.Duration(p.packet/40)*5*ms)
	}
	near(t, "the longest trip", longest, 55*ms, 0.02)
}

func TestLossTakesSinglePacketsOutOfLargeFrames(t *testing.T) {
	lossy := link(10_000)
	lossy.Loss = 0.02
	r := NewRoute(0, 1, ms, lossy)
	got := offer(2500, ms, r)[r]
	gaps := 0
	for i := 1; i < len(got); i++ {
		if got[i].packet != got[i-1].packet+1 {
			gaps++
		}
	}
	near(t, "lost", 100_000-len(got), 2000, 0.1)
	near(t, "gaps", gaps, 1960, 0.1)
}

func TestJitterDelaysWithoutReordering(t *testing.T) {
	uneven := link(100)
	uneven.Jitter = 10 * ms
	r := NewRoute(0, 1, 0, uneven, link(1000))
	got := offer(200, 20*ms, r)[r]
	var longest time.Duration
	for i, p := range got {
		if p.packet != i {
			t.Fatalf("packet %d came in place of %d", p.packet, i)
		}
		longest = max(longest, p.at-time.Duration(i/40)*20*ms)
	}
	near(t, "the longest trip", longest, 40*packetTime+10*ms, 0.05)
}
