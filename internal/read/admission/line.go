package admission

import (
	"slices"
	"time"
)

const (
	// A read is refused once it has waited longestWait, and in an overload shortWait.
	longestWait = 2500 * time.Millisecond
	shortWait   = 500 * time.Millisecond
	// longestLine holds what a pause of some seconds leaves in a busy box's sockets.
	longestLine = 8192
	// A line that has stood for shortWait, and has over leastOverload in it, is an overload as soon as it
	// could not be served in longestWait, unless it is shrinking, as a burst's does. A flood would
	// otherwise fill it with reads that are all to be refused.
	leastOverload = 64
	// In an overload a line is kept to what is served in overloadedLine.
	overloadedLine = 200 * time.Millisecond
	// paceMemory is the time over which a line's pace is averaged.
	paceMemory = 500 * time.Millisecond
	// Requests that wait to be taken up have no deadline, since refusing one is all the work that it needs.
	// In order all would be too late to serve, so once that line is old, one turn in turnsPerPass goes to the newest.
	turnsPerPass = 4
)

// A line is the work of one kind that waits for a turn or a place.
type line struct {
	// waiting is oldest first, and has not been empty since began.
	waiting []*waiter
	began   time.Time
	// longest is the most that it has had since.
	longest int
	// used counts the turns that have been taken in this round, and served all that have left the line with one.
	used, served int
	pace         rate
}

type waiter struct {
	since   time.Time
	read    Read
	line    *line
	verdict chan bool // gets one, as the waiter is taken off the line
	// later, if set, is called in its place.
	later func(waited time.Duration)
}

func newWaiter(read Read) *waiter { return &waiter{read: read, verdict: make(chan bool, 1)} }

func (w *waiter) admit() {
	if w.later != nil {
		w.later(time.Since(w.since))
	} else {
		w.verdict <- true
	}
}

func (l *line) isFullInOverload(turns int) bool {
	return len(l.waiting) >= turns && float64(len(l.waiting)) >= l.pace.perSecond(time.Now(), paceMemory)*overloadedLine.Seconds()
}

func (g *Gate) joinLocked(k kind, w *waiter) *waiter {
	w.since = time.Now()
	g.lines[k].add(w)
	g.beginRoundsLocked()
	return w
}

func (l *line) add(w *waiter) {
	if len(l.waiting) == 0 {
		l.began = w.since
		l.longest = 0
	}
	w.line = l
	l.waiting = append(l.waiting, w)
	l.longest = max(l.longest, len(l.waiting))
}

// serveLocked gives a line its turns of a new round. An old line is served newest first, since in order all would be late.
func (g *Gate) serveLocked(k kind) {
	l := &g.lines[k]
	if len(l.waiting) == 0 {
		return
	}
	isOld := g.Clock.Since(l.waiting[0].since) > shortWait
	for len(l.waiting) > 0 && l.used < g.pace.turns(k) {
		at := 0
		if isOld && (k != request || l.served%turnsPerPass == 0) {
			at = len(l.waiting) - 1
		}
		if read := l.waiting[at].read; !g.takePlaceLocked(read) {
			if k >= smallMiss {
				break
			}
			g.lines[kindBySize(smallMiss, read)].add(l.remove(at)) // or the hits would wait behind it
			continue
		}
		l.used++
		l.served++
		l.remove(at).admit()
	}
	l.pace.add(float64(l.used), time.Now(), paceMemory)
}

func (l *line) remove(at int) *waiter {
	w := l.waiting[at]
	if at > 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
		return w
	}
	l.waiting[0] = nil
	l.waiting = l.waiting[1:]
	return w
}

// refuseLateLocked ends the waits that have reached their deadline, or are sure to.
func (g *Gate) refuseLateLocked(k kind) {
	l := &g.lines[k]
	if len(l.waiting) == 0 || g.Clock.Since(l.began) < shortWait {
		return
	}
	if g.awaitsReserveLocked(k) {
		for len(l.waiting) > 0 && g.Clock.Since(l.waiting[0].since) >= longestReserveWait {
			l.remove(0).verdict <- false
		}
		return
	}
	inTime := max(leastOverload, l.pace.perSecond(time.Now(), paceMemory)*longestWait.Seconds())
	isShrinking := len(l.waiting) < l.longest*9/10
	if float64(len(l.waiting)) > inTime && !isShrinking || g.Clock.Since(l.waiting[0].since) >= longestWait {
		g.overloadLocked()
	}
	for k != request && len(l.waiting) > 0 && g.Shedding() && g.Clock.Since(l.waiting[0].since) >= shortWait {
		g.overloadLocked()
		l.remove(0).verdict <- false
	}
}
