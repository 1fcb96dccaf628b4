package connlimit

import "time"

// One HTTP/2 connection can open hundreds of requests with one packet, and come back whenever it is evicted. A box that is short
// of CPU then begins them faster than the evicted ones can end. So while requests are being evicted, the many take turns.
const (
	// freeStreams is how many requests a connection may always have at once: more than HTTP/1.1 gives a browser.
	freeStreams = 8
	// The port begins one further request in each streamGap, until pressedSpan after the last eviction of a request.
	streamGap   = time.Millisecond
	pressedSpan = 2 * time.Second
)

// StreamDelay is how long a connection that has so many requests must wait to begin another. That is the grace at most.
func (s *Slot) StreamDelay(requests int) time.Duration {
	if requests < freeStreams {
		return 0
	}
	_, _, vouched := s.standing(0)
	if vouched {
		return 0
	}
	wait := s.limiter.takeTurn()
	if wait > 0 {
		s.notePaced(wait)
	}
	return wait
}

// IsPortPressed reports whether a connection that was in use has lately been evicted.
func (s *Slot) IsPortPressed() bool {
	c := s.limiter
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now() < c.pressedUntil
}

// notePaced takes the grace from a connection that goes on asking, and finishes nothing. Taking turns keeps it
// as small as one large honest request, so its size no longer marks it out.
func (s *Slot) notePaced(wait time.Duration) {
	s.mu.Lock()
	before := s.paced
	s.paced += wait
	s.mu.Unlock()
	if before >= leastStay {
		s.ForfeitGrace()
	}
}

func (c *Limiter) takeTurn() (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if now >= c.pressedUntil {
		return 0
	}
	c.lastTurn = min(max(c.lastTurn, now)+streamGap, now+grace)
	return c.lastTurn - now
}
