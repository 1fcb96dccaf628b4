package model

import "time"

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

// An inbound is the queue on a site's uplink, for what comes in.
type inbound struct {
	speed float64 // bytes a second
	// ends has when all that is at least so urgent will have crossed, less its round trip.
	ends [urgencies]time.Duration
}

// queue is how long bytes would wait for their turn.
func (q *inbound) queue(u urgency, now time.Duration) time.Duration {
	return max(0, q.ends[u]-now, min(q.ends[idle]-now, bulkInTheWay))
}

// cross is how long bytes that are asked for now take beyond their round trip.
func (q *inbound) cross(bytes int64, u urgency, now time.Duration) time.Duration {
	own := wire(bytes, q.speed)
	q.ends[u] = now + q.queue(u, now) + own
	for less := u + 1; less < urgencies; less++ {
		q.ends[less] = max(q.ends[less], now) + own
	}
	return q.ends[u] - now
}

// hurry makes a start of bytes that are still waiting for their turn, and returns the queue that is then ahead of them.
func (q *inbound) hurry(bytes int64, now time.Duration) time.Duration {
	own := wire(bytes, q.speed)
	q.ends[idle] -= own
	return q.cross(bytes, start, now) - own
}
