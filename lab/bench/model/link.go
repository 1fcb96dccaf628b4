package model

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

// bulkInTheWay is the most that bytes find ahead of them of less urgent ones, since the rest of those have not been asked for yet.
const bulkInTheWay = 4 * time.Millisecond

// An urgency orders what crosses an uplink.
type urgency int

const (
	start urgency = iota
	rest
	idle
	urgencies
)

// A link is the queue on one direction of a site's uplink.
type link struct {
	speed float64 // bytes a second
	// ends has when all that is at least so urgent will have crossed, less its round trip.
	ends [urgencies]time.Duration
}

// queue is how long bytes would wait for their turn.
func (q *link) queue(u urgency, now time.Duration) time.Duration {
	return max(0, q.ends[u]-now, min(q.ends[idle]-now, bulkInTheWay))
}

// cross is how long bytes that are asked for now take beyond their round trip.
func (q *link) cross(bytes int64, u urgency, now time.Duration) time.Duration {
	own := wire(bytes, q.speed)
	q.ends[u] = now + q.queue(u, now) + own
	for less := u + 1; less < urgencies; less++ {
		q.ends[less] = max(q.ends[less], now) + own
	}
	return q.ends[u] - now
}

// hurry makes a start of bytes that are still waiting for their turn, and returns the queue that is then ahead of them.
func (q *link) hurry(bytes int64, now time.Duration) time.Duration {
	own := wire(bytes, q.speed)
	q.ends[idle] -= own
	return q.cross(bytes, start, now) - own
}

// carry moves bytes that are asked for now from one site to another, and returns how long they take.
func (n *network) carry(from, to *site, bytes int64, u urgency) time.Duration {
	n.tally.moved(bytes)
	n.tally.messages += messagesFor(bytes)
	return to.rtt[from.index] + max(from.outbound.cross(bytes, u, n.now), to.inbound.cross(bytes, u, n.now))
}

// messagesFor counts a request, and an answer for each chunk.
func messagesFor(bytes int64) int { return 1 + int((bytes+object.ChunkBytes-1)/object.ChunkBytes) }
