package writes

import (
	"strings"
	"time"
)

const (
	// settleTime lets a request on a connection that was accepted earlier reach its handler. Nobody is waiting for it.
	settleTime = 100 * time.Millisecond
	// segmentPatience is how long a playlist waits for other names. Any longer, and its players would stall in any case.
	segmentPatience = 5 * time.Second
)

// awaitSegments holds a playlist back for the writes in its folder that came before it. An encoder doesn't wait for a segment's
// answer before it sends the playlist that lists it. That is smaller and would be saved first, and a player skips a segment that is 404.
func (t *Turn) awaitSegments() {
	if !t.isWaitingAt(t.queue.catalog.Position()) {
		time.Sleep(settleTime - time.Since(t.place.Arrived))
	}
	expiry := time.After(segmentPatience)
	for _, segment := range t.segments() {
		select {
		case <-segment.ended:
		case <-expiry:
			return
		}
	}
}

func (t *Turn) segments() (earlier []*Turn) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	for name, turns := range t.queue.open {
		isBeside := name != t.name && strings.HasPrefix(string(name), t.name.Folder())
		order := turns[0].place.Arrived.Compare(t.place.Arrived)
		if isBeside && (order < 0 || order == 0 && !name.IsPlaylist()) {
			earlier = append(earlier, turns[0])
		}
	}
	return earlier
}
