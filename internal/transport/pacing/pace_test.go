package pacing

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// share plays boxes that always want more through one first-in, first-out link, for 20 s of
// made-up time. It returns how full the link was kept, and the 95th percentile of its queue.
func share(boxes int, bytesPerSecond float64, rtt time.Duration) (used float64, queue time.Duration) {
	type delivery struct {
		box           int
		sent, arrives time.Time
	}
	paces := slices.Repeat([]pace{newPace()}, boxes)
	wire := seconds(object.ChunkBytes / bytesPerSecond)
	start := time.Unix(1, 0)
	var free time.Time
	var flying []delivery
	var queues []time.Duration
	const warmup, length = 2 * time.Second, 20 * time.Second
	for now := start; now.Sub(start) < length; now = now.Add(100 * time.Microsecond) {
		for ; len(flying) > 0 && !flying[0].arrives.After(now); flying = flying[1:] {
			p, extra := &paces[flying[0].box], now.Sub(flying[0].sent)-rtt
			p.measure(object.ChunkBytes, extra, now)
			p.react(extra-p.wireTime(object.ChunkBytes), extra+rtt, now)
		}
		for i := range paces {
			if paces[i].limited = true; paces[i].wait(now) > 0 {
				continue
			}
			paces[i].take(object.ChunkBytes, now)
			waits := max(0, free.Sub(now))
			free = now.Add(waits + wire)
			flying = append(flying, delivery{i, now, free.Add(rtt)})
			if now.Sub(start) > warmup {
				queues = append(queues, waits)
			}
		}
	}
	slices.Sort(queues)
	return float64(len(queues)) * wire.Seconds() / (length - warmup).Seconds(), queues[len(queues)*95/100]
}

func TestBulkFillsALinkOfUnknownSpeedButNotItsQueue(t *testing.T) {
	for _, c := range []struct {
		boxes int
		mbit  float64
		rtt   time.Duration
	}{{1, 100, 20e6}, {4, 100, 20e6}, {2, 100, 80e6}, {1, 1000, 40e6}, {8, 1000, 10e6}} {
		used, queue := share(c.boxes, c.mbit*1e6/8, c.rtt)
		t.Logf("%+v: %.0f%% used, queue %v", c, 100*used, queue)
		if used < 0.85 || queue > 50*time.Millisecond {
			t.Errorf("%+v: %.0f%% used, with a queue of %v", c, 100*used, queue)
		}
	}
}

func TestBulkMovesAgainSoonAfterAFloodOfStarts(t *testing.T) {
	p, now := newPace(), time.Unix(1, 0)
	for range 30_000 { // half a minute of them, at over twice the pace
		now = now.Add(time.Millisecond)
		p.take(64<<10, now)
	}
	if wait := p.wait(now); wait > time.Second {
		t.Errorf("bulk must wait %v more", wait)
	}
}
