package liveness

import "time"

// A box in another site is never put on trial. All who depend on a busy one would probe it at once,
// so it is judged by the answers and transfers that it would have been asked for anyway.

const (
	// lateAnswers in a row condemn a box, if each was asked for after the last had come. So one
	// pause, however many answers it delays, counts once.
	lateAnswers = 3
	// So do two transfers that straggled within straggleMemory. A thin link answers a ping
	// promptly.
	straggleMemory = time.Minute
)

// A sentence is how long a peer is passed over. It doubles with each relapse.
type sentence struct {
	length time.Duration
	// changedAt is when the peer was last condemned, or cleared by a trial.
	changedAt time.Time
}

func (s *sentence) pass(now time.Time) {
	if now.Sub(s.changedAt) >= recordLife {
		s.length = 0
	}
	s.length = min(max(2*s.length, leastSentence), longestSentence)
	s.changedAt = now
}

func (s *sentence) isServed(now time.Time) bool { return now.Sub(s.changedAt) >= s.length }

// A FarRecord says whether a peer in another site is slow. It needs its owner's lock, but for Slow.
// The zero value is ready.
type FarRecord struct {
	sentence
	lateInRow           int
	lateAt, straggledAt time.Time
	slowUntil           Instant
}

// Slow reports whether to pass the peer over. That ends by itself: its next answers are its trial.
func (f *FarRecord) Slow() bool { return f.slowUntil.IsAhead() }

// Late notes an answer that took too long. promptAt is when the peer last gave one in time, and
// othersPromptAt is when another far box did: unless that was meanwhile, the delay may be this
// end's.
func (f *FarRecord) Late(asked, now, promptAt, othersPromptAt time.Time) {
	if promptAt.After(f.lateAt) {
		f.lateInRow = 0
	}
	if asked.Before(f.lateAt) || othersPromptAt.Before(asked) {
		return
	}
	f.lateAt = now
	f.lateInRow++
	if f.lateInRow >= lateAnswers {
		f.condemn(now)
	}
}

// Straggled notes a transfer that took far longer than the same bytes did to another box.
func (f *FarRecord) Straggled(now time.Time) {
	if now.Sub(f.straggledAt) < straggleMemory {
		f.condemn(now)
	}
	f.straggledAt = now
}

func (f *FarRecord) condemn(now time.Time) {
	f.lateInRow = 0
	if f.isServed(now) {
		f.pass(now)
		f.slowUntil.Store(now.Add(f.length))
	}
}
