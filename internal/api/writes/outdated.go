package writes

import (
	"slices"
	"time"
)

// Committed says that the write has changed what its names hold. That outdates its token's earlier writes: those that
// are open now, and those that the port has yet to come to. One that is outdated is refused if its client has left.
func (t *Turn) Committed() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	turns := t.lineLocked()
	own := slices.Index(turns, t)
	isAwaited := own < len(turns)-1 && !t.hasLeftLocked(time.Now())
	for i, other := range turns {
		if other.token == t.token && (i < own || i > own && t.mayBeLaterThan(other, isAwaited)) {
			other.isOutdated = true
		}
	}
	done := commit{arrived: t.sentAfter(), ended: time.Now()}
	t.queue.commits.note(t.name, t.token, done)
	for _, name := range t.releases {
		t.queue.commits.note(name, t.token, done)
	}
}

// mayBeLaterThan reports whether a write that stands behind t may yet have been sent before it. The line goes by the order of
// accepting, which is exact but misleads if a connection was opened early or the box was late. The kernel's dates are too coarse to
// replace it. So a write that will be confirmed has the benefit of any doubt, and for one whose client has left the kernel must be sure.
func (t *Turn) mayBeLaterThan(other *Turn, isAwaited bool) bool {
	switch {
	case other.peer == t.peer:
		return false
	case isAwaited:
		return earlierOf(other.arrived, other.lastBytes.Add(-kernelTick)).Before(t.begunBy())
	}
	return (t.wasOpenedEarly || t.isOfBacklog) && other.begunBy().Before(t.lastBytes.Add(-kernelTick))
}

// sentAfter is the date that a write leaves behind, for those that the box has yet to come to.
func (t *Turn) sentAfter() time.Time {
	if t.wasOpenedEarly {
		return t.lastBytes.Add(-kernelTick)
	}
	return t.arrived
}

// begunBy is the latest that the write's first bytes can have come, however late the box was in reading them.
func (t *Turn) begunBy() time.Time { return earlierOf(t.joined, t.lastBytes.Add(kernelTick)) }

// overtakerLocked gives a later write that has gone ahead of t, and is committing. How that ends decides whether t may,
// if t's client has left. If the other's has, that may in truth be the earlier, and must not land on top of t.
func (t *Turn) overtakerLocked(now time.Time) *Turn {
	turns := t.lineLocked()
	for _, later := range turns[slices.Index(turns, t)+1:] {
		if later.state == committing && later.token == t.token && (t.hasLeftLocked(now) || later.hasLeftLocked(t.joined)) {
			return later
		}
	}
	return nil
}

// identifyLocked gives a write its token, whose later ones may have committed already.
func (t *Turn) identifyLocked(token string) {
	t.token = token
	latest := t.queue.commits.latestOf(t.name, token)
	if latest.arrived.After(t.sentBy) && latest.ended.After(t.follows) {
		t.isOutdated = true
	}
}

func earlierOf(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
