package writes

import (
	"slices"
	"time"
)

// wayTime bounds the wait for a dropped write to give up its place. It has nothing to undo, and needs only to be scheduled.
const wayTime = time.Second

// Approach returns when the write is near enough to its turn to be given memory. crowded is as for Body.
func (t *Turn) Approach(token string, crowded func() bool) error {
	t.queue.mu.Lock()
	t.token = token
	t.queue.mu.Unlock()
	t.crowded = crowded
	err := t.wait(savedAhead, entering)
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.firstWaited = time.Time{} // its patience with a slow write runs from when it is whole itself
	return err
}

// WaitAtGate says that the box keeps the write waiting, so that it isn't taken for stalled. Call over when that has ended.
func (t *Turn) WaitAtGate() (over func()) {
	t.become(atGate)
	return func() { t.become(working) }
}

func (t *Turn) become(next state) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	if t.state != ended {
		t.resumeLocked(next, time.Now())
	}
}

// MakeWay drops the oldest of the token's writes of the name that wait outside, if it is older than t, and reports whether it did.
// It is for a port that would otherwise refuse t, and so leave the name with an old body for good.
func (t *Turn) MakeWay(token string) bool {
	oldest := t.dropOldest(token)
	if oldest == nil {
		return false
	}
	select {
	case <-oldest.done:
	case <-time.After(wayTime):
	}
	return true
}

func (t *Turn) dropOldest(token string) *Turn {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	turns := t.queue.byName[t.name]
	for _, earlier := range turns[:slices.Index(turns, t)] {
		if earlier.state == outside && earlier.token == token {
			earlier.endLocked()
			return earlier
		}
	}
	return nil
}
