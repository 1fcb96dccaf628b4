package engine

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// sampledReads of the latest are enough to tell which objects take more than a few hundredths of a box's reads.
	sampledReads = 256
	// busiestWindow is the most that the sample goes back. The table's own counts won't do: they go back most of a day.
	busiestWindow = 30 * time.Second
)

// latestReads is a ring of the reads that clients began.
type latestReads struct {
	ring [sampledReads]sampledRead
	next uint
}

type sampledRead struct {
	version object.Version
	at      time.Duration
}

func (l *latestReads) add(v object.Version, now time.Duration) {
	l.ring[l.next%sampledReads] = sampledRead{v, now}
	l.next++
}

// perMinute estimates how often each version is being read.
func (l *latestReads) perMinute(now time.Duration) map[object.Version]uint64 {
	window := busiestWindow
	rates := map[object.Version]uint64{}
	if l.next >= sampledReads {
		window = max(time.Microsecond, min(window, now-l.ring[l.next%sampledReads].at))
	}
	for _, read := range l.ring[:min(l.next, sampledReads)] {
		if now-read.at <= window {
			rates[read.version]++
		}
	}
	for v, reads := range rates {
		rates[v] = reads * uint64(time.Minute) / uint64(window)
	}
	return rates
}

// ReadsPerMinute estimates how often this box's clients are reading each name. It misses names that are seldom read.
func (e *Engine) ReadsPerMinute() map[object.Name]uint64 {
	e.mu.Lock()
	latest := e.latest
	e.mu.Unlock()
	rates := map[object.Name]uint64{}
	for v, rate := range latest.perMinute(e.now()) {
		if rec, ok := e.Catalog.Lookup(v); ok {
			rates[rec.Name.Whole()] += rate
		}
	}
	return rates
}
