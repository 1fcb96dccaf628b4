package mesh

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/transport/budget"
)

const (
	// maxRedials bounds the dials under way to boxes that have failed.
	maxRedials = 8
	// dialsPerSuccess is what a redial earns by working. That is more than it cost, so the rate
	// doubles with each round.
	dialsPerSuccess = 2
	// A box of another site that has fallen silent is left alone for one to two times silentRest.
	silentRest = 20 * time.Second
)

// upkeep has the dials that no call is waiting on.
//
// The budget pays for a redial. So boxes that stay dead cost a dial in five seconds between them,
// however many they are, and after a heal the plan is open again in a few seconds.
type upkeep struct {
	// first and again have the links that want a dial, longest waiting first.
	first, again []*link
	// unawaited counts the first dials and the lanes' that are under way, which share the
	// dialPace's window.
	unawaited int
	redials   int
}

// kept reports whether the box is wanted before anyone calls it.
func (l *link) kept() bool { return l.planned || l.isAwaited() }

// isAwaited reports whether something depends on a connection to the box.
func (l *link) isAwaited() bool { return l.isNATRelay || len(l.waiters) > 0 }

// blamesPathLocked reports whether a new connection is likely to cure a box's silence: after a heal
// TCP may be far from its next retransmission, and a NAT may forget a connection at any time.
func (m *Mesh) blamesPathLocked(l *link) bool {
	if m.roster() == nil {
		return true
	}
	other, _ := m.roster().Lookup(l.box)
	return time.Since(l.healedAt) < deadTicks*tick || m.hidden.Load() || other.Hidden()
}

// restLocked puts off the dials of a far box that nobody awaits, if it fell silent and has not been back.
func (m *Mesh) restLocked(l *link, why error) {
	isSilent := errors.Is(why, errSilent) || !l.restsUntil.IsZero()
	if isSilent && !m.blamesPathLocked(l) && m.isOther(m.siteOf(l.box)) {
		l.restsUntil = time.Now().Add(silentRest + rand.N(silentRest))
	}
}

// dueLocked reports whether a link wants a dial that nobody is waiting on. The boxes of a silent
// site want none: its probes stand for them all.
func (m *Mesh) dueLocked(l *link, now time.Time) bool {
	if !l.kept() || l.dialing != nil || l.current != nil && !l.current.stalled() {
		return false
	}
	// A box that is only late would have to shake hands with all its peers, and so be later still. It
	// dials them itself as soon as it can, as one that has restarted does.
	isSilent := l.current != nil && !m.blamesPathLocked(l) || now.Before(l.restsUntil)
	if isSilent && !l.isAwaited() {
		return false
	}
	if now.Before(l.nextDial) && !(l.crowded(now) && len(l.waiters) > 0) {
		return false
	}
	return !m.sites.Marked(m.siteOf(l.box))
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

// redialNowLocked spares a link the wait for its backoff and the next tick. The budget must still
// allow it.
func (m *Mesh) redialNowLocked(l *link) {
	l.nextDial = time.Now()
	m.upkeep.again = append(m.upkeep.again, l)
	m.keepUpLocked()
}

// keepUpLocked begins as many of the dials that are due as there is room and budget for.
func (m *Mesh) keepUpLocked() {
	u := &m.upkeep
	for m.spareDialsLocked() > 0 && len(u.first) > 0 {
		if d := m.dialNextLocked(&u.first); d != nil {
			u.unawaited++
			d.ended = m.unawaitedDialEndedLocked
		}
	}
	window, _ := m.pace.read()
	for i := 0; i < len(u.again) && u.redials < min(window, maxRedials); {
		l := u.again[i]
		isDue := m.dueLocked(l, time.Now())
		purpose := m.redialPurposeLocked(l)
		if isDue && !m.budget.Take(purpose, budget.Cost{Dials: 1}) {
			i++
			continue
		}
		u.again = slices.Delete(u.again, i, i+1)
		if isDue {
			m.redialLocked(l, purpose)
		}
	}
}

// redialPurposeLocked gives the reserved share to the boxes that something depends on: those that
// an Await names, a hidden box's NAT relays, and site-mates, whose share of the cache is lost.
func (m *Mesh) redialPurposeLocked(l *link) budget.Purpose {
	if l.isAwaited() || l.current == nil && !m.isOther(m.siteOf(l.box)) {
		return budget.Repair
	}
	return budget.Upkeep
}

func (m *Mesh) redialLocked(l *link, purpose budget.Purpose) {
	// To replace a connection that has stalled earns nothing: its box may only be late.
	isReplacement := l.current != nil
	d := m.dialLocked(l)
	if d == nil {
		return
	}
	m.upkeep.redials++
	d.ended = func(connected bool) {
		m.upkeep.redials--
		if connected && !isReplacement {
			m.budget.Earn(purpose, budget.Cost{Dials: dialsPerSuccess})
		}
		m.keepUpLocked()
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
