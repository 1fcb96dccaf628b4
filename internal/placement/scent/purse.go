package scent

import "time"

// News costs the same for a menu as for a clip, so where objects are small and reads few it
// could outweigh what it saves. A box that overspends tells only the near rings, and less often.
const (
	// newsShare of the bytes that a box brings over the uplink may go on news of them.
	newsShare = 0.02
	// purseBytes is the most that it can save or owe: a few seconds of a busy box's news.
	purseBytes = 48 << 10
	// envelopeBytes is what framing and TLS add to a batch.
	envelopeBytes = 26
	// thriftyTick makes for fewer, fuller batches.
	thriftyTick = 3 * tick
)

// Fetched counts bytes that this box has brought from another site.
func (s *Scent) Fetched(bytes int) { s.pay(int(newsShare * float64(bytes))) }

func (s *Scent) pay(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.purse = min(max(s.purse+bytes, -purseBytes), purseBytes)
}

// Strained says whether the box is short of CPU. If it is, it makes fewer batches for its neighbours to read.
func (s *Scent) Strained(strained bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strained = strained
}

// pace is the time until the next batches.
func (s *Scent) pace() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.purse < 0 || s.strained {
		return thriftyTick
	}
	return tick
}
