package fetch

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// In a flash crowd a box sends each chunk to a few sites, and points the rest at those. They
// do the same, so each chunk spreads down a tree of its own that nobody planned, and every
// site's uplink carries a share. A box is only ever pointed at one that was sent the chunk
// earlier, so there are no cycles.
const (
	// Bulk goes to two sites, which doubles the copies at each level at the least cost to any uplink.
	bulkFanOut = 2
	bulkWindow = time.Second
	// A start would lose a round trip, so it is turned away only from a real queue.
	urgentFanOut = 6
	urgentWindow = 100 * time.Millisecond
	// crowdMinBytes is the least that is worth a detour.
	crowdMinBytes = 16 << 10
	// crowdChunks is how many chunks' recipients are remembered: a second's worth at 1 Gbit/s.
	crowdChunks = 2048
)

type delivery struct {
	to roster.Box
	at time.Time
}

// A crowd is who was lately sent which chunks.
type crowd struct {
	mu   sync.Mutex
	sent *simplelru.LRU[flightKey, []delivery]
}

func newCrowd() *crowd {
	sent, _ := simplelru.NewLRU[flightKey, []delivery](crowdChunks, nil) // the size is positive
	return &crowd{sent: sent}
}

// admit notes that a chunk is being sent to a box, or else returns the boxes to point it at.
func (c *crowd) admit(w want, to roster.Box, insist bool) []roster.Box {
	if w.sums || w.bytes() < crowdMinBytes {
		return nil
	}
	fanOut, window := bulkFanOut, bulkWindow
	if w.class == peer.Urgent {
		fanOut, window = urgentFanOut, urgentWindow
	}
	key, now := flightKey{version: w.rec.Version, chunk: w.chunk}, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	sent, _ := c.sent.Get(key)
	var others []roster.Box
	for _, d := range sent {
		if now.Sub(d.at) < window && d.to != to {
			others = append(others, d.to)
		}
	}
	if len(others) >= fanOut && !insist {
		return others
	}
	c.sent.Add(key, append(sent[max(0, len(sent)+1-maxBoxesInReply):], delivery{to, now}))
	return nil
}
