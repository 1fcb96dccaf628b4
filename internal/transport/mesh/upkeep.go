package mesh

import (
	"slices"
	"time"
)

const (
	// maxRedials bounds the dials under way to boxes that have failed, and the credit that can be saved up for them.
	maxRedials = 8
	// creditPerSuccess is what a redial earns by working. It is more than it cost, so the rate doubles with each round.
	creditPerSuccess = 2
)

// upkeep paces the dials that nobody is waiting on.
//
// A redial is paid for from a budget that time fills slowly, and success quickly. So boxes that stay dead cost
// one dial a tick between them, however many they are, and after a heal the plan is open again in a few seconds.
type upkeep struct {
	// first and again have the links that want a dial, longest waiting first.
	first, again []*link
	// unawaited counts the first dials and the lanes' that are under way, which share the dialPace's window.
	unawaited int
	redials   int
	credit    int
}

func (u *upkeep) earn(credit int) { u.credit = min(u.credit+credit, maxRedials) }

// kept reports whether the box is wanted before anyone calls it.
func (l *link) kept() bool { return l.planned || l.isNATRelay || len(l.waiters) > 0 }

// dueLocked reports whether a link wants a dial that nobody is waiting on. The boxes of a silent site want none: its probes stand for them all.
func (m *Mesh) dueLocked(l *link, now time.Time) bool {
	if !l.kept() || l.dialing != nil || l.current != nil && !l.current.stalled() {
		return false
	}
	if now.Before(l.nextDial) && !(l.crowded(now) && len(l.waiters) > 0) {
		return false
	}
	return !m.sites.Marked(m.siteOfLocked(l.box))
}

// setDueLocked replaces the links that wait for a dial, and begins what it can.
func (m *Mesh) setDueLocked(due []*link) {
	slices.SortFunc(due, func(a, b *link) int { return a.dialledAt.Compare(b.dialledAt) })
	u := &m.upkeep
	u.first = nil
	u.again = nil
	for _, l := range due {
		if l.failure == nil && l.current == nil && !m.suspectLocked(l.box) {
			u.first = append(u.first, l)
		} else {
			u.again = append(u.again, l)
		}
	}
	m.keepUpLocked()
}

// redialNowLocked spares a link the wait for its backoff and the next tick. The dial still needs credit.
func (m *Mesh) redialNowLocked(l *link) {
	l.nextDial = time.Now()
	m.upkeep.again = append(m.upkeep.again, l)
	m.keepUpLocked()
}

// keepUpLocked begins as many of the dials that are due as there is room and credit for.
func (m *Mesh) keepUpLocked() {
	u := &m.upkeep
	for m.spareDialsLocked() > 0 && len(u.first) > 0 {
		if d := m.dialNextLocked(&u.first); d != nil {
			u.unawaited++
			d.ended = m.unawaitedDialEndedLocked
		}
	}
	window, _ := m.pace.read()
	for u.redials < min(window, maxRedials) && u.credit > 0 && len(u.again) > 0 {
		if d := m.dialNextLocked(&u.again); d != nil {
			u.redials++
			u.credit--
			d.ended = m.redialEndedLocked
		}
	}
}

// dialNextLocked takes a link off a queue, and dials it if it is still due.
func (m *Mesh) dialNextLocked(queue *[]*link) *dial {
	l := (*queue)[0]
	*queue = (*queue)[1:]
	if !m.dueLocked(l, time.Now()) {
		return nil
	}
	return m.dialLocked(l)
}

func (m *Mesh) unawaitedDialEndedLocked(bool) {
	m.upkeep.unawaited--
	m.keepUpLocked()
}

func (m *Mesh) redialEndedLocked(connected bool) {
	m.upkeep.redials--
	if connected {
		m.upkeep.earn(creditPerSuccess)
	}
	m.keepUpLocked()
}
