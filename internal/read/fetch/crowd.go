package fetch

import (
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
// earlier, so there are no cycles. A start is never turned away, since it would lose a round trip.
const (
	// fanOut sites in fanWindow doubles the copies at each level at the least cost to any uplink.
	fanOut    = 2
	fanWindow = time.Second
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

// A crowd is who was lately sent which chunks.
type crowd struct {
	mu   sync.Mutex
	sent *simplelru.LRU[chunkKey, []delivery]
}

func newCrowd() *crowd {
	sent, _ := simplelru.NewLRU[chunkKey, []delivery](crowdChunks, nil) // the size is positive
	return &crowd{sent: sent}
}

// admit notes that a chunk is being sent to a box, or else returns the boxes to point it at.
func (c *crowd) admit(w machine.Want, to roster.Box, noReferral bool) []roster.Box {
	if w.Record.Chunks() == 1 { // not worth a detour
		return nil
	}
	key := chunkKey{w.Record.Version, w.Chunk}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	sent, _ := c.sent.Get(key)
	var others []roster.Box
	for _, d := range sent {
		if now.Sub(d.at) < fanWindow && d.to != to {
			others = append(others, d.to)
		}
	}
	if len(others) >= fanOut && !noReferral && w.Priority != machine.Start {
		return others
	}
	c.sent.Add(key, append(sent[max(0, len(sent)+1-maxBoxesInReply):], delivery{to, now}))
	return nil
}
