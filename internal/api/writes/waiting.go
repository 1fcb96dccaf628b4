package writes

import (
	"slices"
	"time"
)

const (
	// patience is how long an earlier write that is still working may hold up a later one. It is half of what a staged upload is given to commit.
	patience = 20 * time.Second
	// savedAhead is how many writes may stand before one that is being saved. That keeps the commits busy, and leaves each over a second.
	savedAhead = 16
	// mostAtGate is how many of a name's writes may stand at the gate before the next joins them. With fewer, rivals would wait for the
	// gate's whole line over and over. But they may turn out to have left, and then their token's other names wait some seconds for their commits.
	mostAtGate = 64
	// lookEvery is how often a client's socket is asked for the sake of others. It is a system call, and thousands may ask.
	lookEvery = 100 * time.Millisecond
)

// obstacleLocked gives an earlier write to wait for, unless no more than so many must go before t, and all of those have been let in.
// One that is unread may stay so for longer than t, once saved, has in which to commit, and may need the memory that t would take.
func (t *Turn) obstacleLocked(ahead int, now time.Time) *Turn {
	if t.state == ended {
		return nil
	}
	if t.firstWaited.IsZero() {
		t.firstWaited = now
	}
	isToCommit := ahead == 0
	lookedAfter := now.Add(-lookEvery)
	if isToCommit && t.joined.After(lookedAfter) {
		lookedAfter = t.joined // a client that left before t came must not be missed now
	}
	atGate := 0
	turns := t.lineLocked()
	for _, earlier := range slices.Backward(turns[:slices.Index(turns, t)]) {
		if earlier.state == ended || earlier.state == reserved && !t.heedsLocked(earlier, now) || t.mayPassLocked(earlier, now) {
			continue
		}
		isOwedOrder := t.hasLeftLocked(lookedAfter) || earlier.hasLeftLocked(lookedAfter)
		mayBeOwedOrder := t.mayFollowUnseenLocked(earlier) && (isToCommit || earlier.state == unread)
		hasStalled := earlier.state == working && min(now.Sub(earlier.resumed), now.Sub(t.firstWaited)) >= patience
		mayFollowToGate := t.state == unread && !earlier.cameToGate.IsZero() && atGate < mostAtGate
		switch {
		case !isOwedOrder && !mayBeOwedOrder:
		case !isOwedOrder && mayFollowToGate:
			atGate++
		case hasStalled && isToCommit && isOwedOrder && !earlier.mayBeAwaitedSuccessorLocked(t, lookedAfter):
			earlier.becomeLocked(ended)
		case hasStalled: // it may yet finish, and t may not
		case ahead == 0 || earlier.state == unread || earlier.state == reserved:
			return earlier
		default:
			ahead--
		}
	}
	return nil
}

// mayBeAwaitedSuccessorLocked reports whether t, whose client is waiting, may stand before another only because its connection was opened early.
func (t *Turn) mayBeAwaitedSuccessorLocked(other *Turn, lookedAfter time.Time) bool {
	return t.wasOpenedEarly && !t.hasLeftLocked(lookedAfter) && t.mayBeLaterThan(other, true)
}

// mayFollowUnseenLocked reports whether t's client may have sent all of an earlier write that was parked, and left. One that was parked only
// after t came to the gate is taken for a rival: it may lack the very memory that t holds, and such writes could only be let in one by one.
func (t *Turn) mayFollowUnseenLocked(earlier *Turn) bool {
	wasParkedFirst := !earlier.parked.IsZero() && (t.cameToGate.IsZero() || !earlier.parked.After(t.cameToGate))
	return earlier.token == t.token && wasParkedFirst && !earlier.isWhole
}

// heedsLocked reports whether t waits for a reserved place. Once t has been let in, it may hold memory
// that the backlog needs, and its time in which to commit may be running.
func (t *Turn) heedsLocked(place *Turn, now time.Time) bool {
	hasLapsed := now.Sub(place.resumed) >= patience
	return place.token == t.token && place.peer != t.peer && !hasLapsed && !t.hasWaitedEnoughLocked(now)
}

// mustGiveWayLocked reports whether a later write of its token has been saved, and can wait for t's backlog no longer.
// Otherwise each of the backlog's writes could begin to commit before that one had woken.
func (t *Turn) mustGiveWayLocked(now time.Time) bool {
	if !t.isOfBacklog {
		return false
	}
	turns := t.lineLocked()
	return slices.ContainsFunc(turns[slices.Index(turns, t)+1:], func(later *Turn) bool {
		return later.token == t.token && later.state == inLine && later.isSaved && later.hasWaitedEnoughLocked(now)
	})
}

func (t *Turn) hasWaitedEnoughLocked(now time.Time) bool {
	return t.state != unread && now.Sub(t.firstWaited) >= patience
}
