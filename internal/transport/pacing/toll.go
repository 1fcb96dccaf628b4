package pacing

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// The nearest copy is often behind a thin uplink. Bytes taken from there queue in front of that site's own
// requests, and of every start that it sends to others, none of which the box that takes them can see. So
// sites say how thin they are, and a box weighs a toll for each beside its own wait.
const (
	// bulkToll times the time on the source's uplink. Nobody waits on bulk's round trip, so it can go a long way round.
	bulkToll = 6
	// startToll is less, since a start's round trip is the whole point.
	startToll = 0.25
	// busyToll is the share of a chunk's time that any request can expect to queue for, in or out of that uplink.
	busyToll = 0.3
)

// Told notes what a site says that a chunk takes on its uplink.
func (p *Pacer) Told(site roster.Site, chunkTime time.Duration) {
	path := p.lane(site)
	path.mu.Lock()
	defer path.mu.Unlock()
	path.told = chunkTime
}

// Toll is what a transfer from a site costs beyond the wait that Expect gives, as a delay.
func (p *Pacer) Toll(site roster.Site, t Transfer) time.Duration {
	if t.Class == peer.Urgent {
		return p.ToldTime(site, int64(busyToll*float64(object.ChunkBytes)+startToll*float64(t.Bytes)))
	}
	return bulkToll * p.ToldTime(site, int64(t.Bytes))
}

// ToldTime is how long bytes take on a site's uplink, by its own word. It is zero if the site has not said.
func (p *Pacer) ToldTime(site roster.Site, bytes int64) time.Duration {
	path := p.lane(site)
	path.mu.Lock()
	defer path.mu.Unlock()
	return path.toldTimeLocked(bytes)
}
