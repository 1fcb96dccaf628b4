package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
)

// In a flash crowd a box sends each chunk to a few sites, and points the rest at those. They
// do the same, so each chunk spreads down a tree of its own that nobody planned, and every
// site's uplink carries a share. A box is only ever pointed at one that was sent the chunk
// earlier, so there are no cycles. A start, or a small object, loses a round trip by that. So it is
// turned away only when the copies that have been sent would hold the uplink for about as long.
const (
	// fanOut sites in fanWindow doubles the copies at each level at the least cost to any uplink.
	fanOut    = 2
	fanWindow = time.Second
	// A start goes to leastStartFanOut sites in fanWindow, or to as many as take startWire of the uplink.
	leastStartFanOut = 8
	startWire        = 20 * time.Millisecond
	// crowdChunks is how many chunks' recipients are remembered: a second's worth at 1 Gbit/s.
	crowdChunks = 2048
)

type delivery struct {
	to roster.Box
	at time.Time
}

type chunkKey struct {
	version object.Version
	chunk   int
}

// recipients are the boxes that a chunk has been sent to.
type recipients struct {
	latest []delivery
	// count is how many there have been since a time, which is within fanWindow of the last.
	count int
	since time.Time
}

// A crowd is who was lately sent which chunks.
type crowd struct {
	// speed is the uplink's, in bytes a second.
	speed func() float64

	mu   sync.Mutex
	sent *simplelru.LRU[chunkKey, recipients]
}

func newCrowd(speed func() float64) *crowd {
	sent, _ := simplelru.NewLRU[chunkKey, recipients](crowdChunks, nil) // the size is positive
	return &crowd{speed: speed, sent: sent}
}

// admit notes that a chunk is being sent to a box, or else returns the boxes to point it at.
func (c *crowd) admit(w machine.Want, to roster.Box, noReferral bool) []roster.Box {
	key := chunkKey{w.Record.Version, w.Chunk}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	sent, _ := c.sent.Get(key)
	if now.Sub(sent.since) >= fanWindow {
		sent.since = now
		sent.count = 0
	}
	var others []roster.Box
	for _, d := range sent.latest {
		if now.Sub(d.at) < fanWindow && d.to != to {
			others = append(others, d.to)
		}
	}
	if len(others) >= fanOut && !noReferral && c.isWorthADetour(w, sent.count) {
		return others
	}
	// A box that asks again is no crowd. A stolen one could otherwise have every reader pointed at itself alone.
	isRepeat := func(d delivery) bool { return d.to == to }
	if at := slices.IndexFunc(sent.latest, isRepeat); at < 0 || sent.latest[at].at.Before(sent.since) {
		sent.count++
	}
	sent.latest = slices.DeleteFunc(sent.latest, isRepeat)
	sent.latest = append(sent.latest[max(0, len(sent.latest)+1-maxBoxesInReply):], delivery{to: to, at: now})
	c.sent.Add(key, sent)
	return nil
}

// isWorthADetour reports whether a chunk that has lately gone to so many sites is better had from one of them.
func (c *crowd) isWorthADetour(w machine.Want, sites int) bool {
	if w.Priority != machine.Start && w.Record.Chunks() > 1 {
		return true
	}
	start := object.Span{Length: w.Record.Size}.Start()
	return sites >= leastStartFanOut && float64(sites)*float64(start.Length) >= c.speed()*startWire.Seconds()
}
