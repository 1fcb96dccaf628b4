package follow

import (
	"math/rand/v2"
	"sync"
	"time"
)

// A round only brings a confirmation early: the leader's regular one comes within a second, and costs nothing more. So a trusted box
// that is short of processor time says so in its answers, and the boxes below it stop asking. That leaves the time to Raft.

const (
	// A box is strained once its timers run strainedLateness late, as a mean of about latenessSamples.
	strainedLateness = 25 * time.Millisecond
	latenessSamples  = 4
	// strainTime is how long it then says so. Each time that the rounds begin again, it is slow for a moment.
	strainTime = 20 * time.Second
	// relayTime is how long a box that is told says the same. Every child polls within it.
	relayTime = 2 * time.Second
	// A box that has been told rests for relayTime and up to restSpread more, so that few begin again together.
	restSpread = 10 * time.Second
)

// A strain is what a box knows of its own, and of those above it. The zero value knows of none.
type strain struct {
	mu                                 sync.Mutex
	lateness                           time.Duration
	saidUntil, relayedUntil, restUntil time.Time
}

// noteLateness takes how late one of this box's timers ran. One pause is not enough.
func (s *strain) noteLateness(late time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lateness += (min(late, 3*strainedLateness) - s.lateness) / latenessSamples
	if s.lateness > strainedLateness {
		s.saidUntil = time.Now().Add(strainTime)
	}
}

// hear takes the parent's word that it, or a box above it, is strained.
func (s *strain) hear(rests bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relayedUntil = time.Now().Add(relayTime)
	if rests {
		s.restUntil = s.relayedUntil.Add(rand.N(restSpread))
	}
}

func (s *strain) isSaid() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	return now.Before(s.saidUntil) || now.Before(s.relayedUntil)
}

func (s *strain) isResting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.restUntil)
}

// NoteLateness takes how late one of this box's timers ran. Only a trusted box signs, so only its strain counts.
func (f *Follower) NoteLateness(late time.Duration) {
	if f.notary.trusted {
		f.strain.noteLateness(max(0, late))
	}
}

// hearStrain has an ordinary box rest. A trusted one's writes wait for its rounds, so it rests only if those are late anyway.
func (f *Follower) hearStrain() {
	f.strain.hear(!f.notary.trusted || f.waits.estimate(time.Now()) > roundRetry)
}
