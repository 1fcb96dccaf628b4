package rules

import "time"

const (
	// The whole network replaces at most so many copies a second, and so many bytes. Every box applies each copy's new
	// name, and one that is cut off applies them all at the heal. So the first is the target's peak of publishes, and repair
	// at most doubles the ledger's work. A twentieth of the target's boxes are then replaced in about ten minutes.
	networkCopiesPerS = 50
	networkBytesPerS  = 200_000_000
	// sharePeriod is how often a box looks at the network's rate. It is about the time that a copy takes to show in the ledger.
	sharePeriod = 2 * time.Second
	// shareMemory is how long a box's estimate of the contenders outlasts its last need of one.
	shareMemory = 30 * time.Second
)

// A Share is one box's part of the rate at which the whole network does the work that can wait: replacing a silent holder
// when that is not urgent, and undoing that. No box knows how many others have such work, but all see it in the
// ledger. So a box starts as if every box had, and then halves or doubles that estimate by what it sees.
// With no leader it sees nothing, and keeps to its start.
type Share struct {
	// Phase, from 0 to 1, is how much of its first turn the box waits out. It should be
	// random, or all boxes would take their turns together, in bursts that no estimate can smooth.
	Phase float64

	// contenders is how many boxes are thought to have such work, this one included.
	contenders int
	// credit is how much of the network's time this box may use, as of creditedAt.
	credit     time.Duration
	creditedAt time.Duration
	// seen is how much the ledger shows to have been used since estimatedAt.
	seen        time.Duration
	estimatedAt time.Duration
}

// networkTime is how much of the network's time one copy takes.
func networkTime(bytes int64) time.Duration {
	return max(time.Second/networkCopiesPerS, time.Duration(bytes)*(time.Second/networkBytesPerS))
}

// See notes that the ledger has recorded a copy of so many bytes, or with zero, the end of one.
func (s *Share) See(bytes int64) { s.seen += networkTime(bytes) }

// Ready reports whether this box may start on another copy. now is any steady clock, and boxes is the size of the roster.
func (s *Share) Ready(now time.Duration, boxes int, hasLeader bool) bool {
	if s.contenders == 0 || now-s.creditedAt > shareMemory {
		debt := time.Duration(s.Phase * float64(networkTime(0)))
		*s = Share{Phase: s.Phase, contenders: max(boxes, 1), credit: -debt, creditedAt: now, estimatedAt: now}
	}
	period := now - s.estimatedAt
	if period >= sharePeriod {
		if s.seen > period || !hasLeader {
			s.contenders = min(2*s.contenders, max(boxes, 1))
		} else if s.seen < period/2 {
			s.contenders = max(s.contenders/2, 1)
		}
		s.seen = 0
		s.estimatedAt = now
	}
	contenders := time.Duration(s.contenders)
	s.credit = min(s.credit+(now-s.creditedAt)/contenders, paceBurst/contenders)
	s.creditedAt = now
	return s.credit >= 0
}

// Use charges for a copy of so many bytes.
func (s *Share) Use(bytes int64) { s.credit -= networkTime(bytes) }
