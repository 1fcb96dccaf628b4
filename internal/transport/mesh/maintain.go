package mesh

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Silence is counted in ticks and not by the clock, so that a box which
// was itself paused doesn't wake up and blame all of its connections.
const (
	tick = 500 * time.Millisecond

	// A connection is pinged when it has been quiet for this many ticks with a call outstanding,
	callQuietTicks = 2
	// or for this many after a notice, which is never answered.
	noticeQuietTicks = 20

	// With a ping unanswered for so many ticks, the box's silence is timed,
	suspectTicks = 2
	// then a second connection is tried if one is awaited, since TCP may now be minutes from its next retransmission,
	replaceTicks = 4
	// and at last the connection is closed, which fails its calls.
	deadTicks        = 16
	deadRetiredTicks = 6
)

const (
	// A site-mate that has been silent for mateSilence is pinged, but only matePingsPerTick of them,
	// so that a box in a stadium does no more than one in a station.
	mateSilence      = 900 * time.Millisecond
	matePingsPerTick = 2
	// patience is how long one box of a pair leaves the other to dial first.
	patience = 1500 * time.Millisecond
	// A box outside the plan is remembered for interestSpan after it was last wanted.
	interestSpan = time.Minute
	// A plan and the table of round trips cost in proportion to the network's size, and so they are kept for that long: 2 s among 4,000 boxes.
	replanPerBox = 500 * time.Microsecond
	// Among hundreds of sites some round trip is always drifting, which changes a plan little. For that alone it is kept driftLives times as long.
	driftLives = 8
	// A connection is in use for inUseSpan after a call. A box may have inUseFactor times its usual number of those: 40 MB.
	inUseSpan   = 2 * time.Second
	inUseFactor = 4
	// A spliced connection is pinged at each tick for spliceTimingSpan, to learn its own round trip.
	spliceTimingSpan = 4 * tick
	settlePoll       = 50 * time.Millisecond
	// longestSettling keeps a box whose handshakes are slow, and so few at a time, from being out of service for minutes.
	longestSettling = 20 * time.Second
)

var errSilent = errors.New("it has stopped answering pings")

// A watch counts the ticks for which a connection has been silent.
type watch struct {
	calling, noticed, unanswered int
}

// stalled reports whether the connection has been silent for so long that a new one may do better.
func (c *connection) stalled() bool { return c.isStalled.Load() }

// maintain does everything that is not in answer to a call. Its work is bounded by maxConnections.
func (m *Mesh) maintain(now time.Time) {
	members := m.cfg.Roster()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replanLocked(members, now)
	m.watchSitesLocked(now)
	m.reviewStandingsLocked()
	m.weighMatesLocked(now)
	var quietMates, due []*link
	for _, l := range m.links {
		m.maintainLinkLocked(l, now)
		if m.dueLocked(l, now) {
			due = append(due, l)
		}
		c := l.current
		if c == nil || c.watch.unanswered > 0 {
			continue
		}
		if c.trip.due(now) || c.spliced && now.Sub(c.opened) < spliceTimingSpan {
			c.Ping()
		} else if c.peer.Site == m.cfg.Self.Site && now.Sub(l.alive.Heard()) >= mateSilence {
			quietMates = append(quietMates, l)
		}
	}
	slices.SortFunc(quietMates, func(a, b *link) int { return a.alive.Heard().Compare(b.alive.Heard()) })
	for _, l := range quietMates[:min(len(quietMates), matePingsPerTick)] {
		l.current.Ping()
	}
	m.makeRoomLocked()
	m.setDueLocked(due)
	m.surveyLocked(now)
}

// maintainLinkLocked watches a link's connections, and forgets what is no longer worth knowing of it.
func (m *Mesh) maintainLinkLocked(l *link, now time.Time) {
	for _, c := range l.connections {
		if err := m.admit(c.peer, m.roster()); err != nil {
			c.Close(err)
		}
		m.watchLocked(c)
	}
	m.wakeLocked(l)
	m.expireWardLocked(l, now)
	if c := l.current; c != nil {
		if c.watch.unanswered == 0 && c.answered.Load() && !c.natRelayInDoubt {
			l.failures = 0
			m.endDialLocked(l) // it needs no replacement after all
		}
		if c.isFar() && c.theirs().aside {
			m.bypassLocked(c.peer.Site)
		}
		if c.spliced {
			m.reviewSpliceLocked(c, now)
		}
		return
	}
	if l.kept() || l.dialing != nil {
		return
	}
	if l.alive.Suspect() && now.Sub(l.alive.SilentSince()) >= suspicionLife {
		l.forgive()
	}
	if now.Sub(l.used.Load()) >= interestSpan && len(l.connections) == 0 && l.load.Idle() && !l.isWard() {
		delete(m.links, l.box)
		m.linkIndex.Delete(l.box)
	}
}

// watchLocked pings a connection only when something depends on it, and acts on its silence.
func (m *Mesh) watchLocked(c *connection) {
	activity := c.Activity()
	w := &c.watch
	defer func() { c.isStalled.Store(w.unanswered >= replaceTicks) }()
	if activity.Heard {
		*w = watch{}
		return
	}
	count := func(n *int, on bool) {
		*n++
		if !on {
			*n = 0
		}
	}
	retired := c.link.current != c
	count(&w.calling, activity.Calling || retired || c.link.alive.Suspect())
	count(&w.noticed, activity.Noticed || w.noticed > 0)
	count(&w.unanswered, activity.Pinged)
	// All of a silent NAT relay's splices are tried at once, idle or not, so that they are replaced before a read needs them.
	if w.calling >= callQuietTicks || w.noticed >= noticeQuietTicks || c.spliced && m.suspectLocked(c.natRelay) {
		c.Ping()
	}
	if w.unanswered >= suspectTicks && !retired {
		c.link.alive.TimeSilence(m.cfg.Liveness, c.path())
	}
	if c.spliced && w.unanswered > 0 {
		m.doubtNATRelayLocked(c)
	}
	if w.unanswered == replaceTicks && !retired {
		c.link.shun(c.natRelay)
		m.unansweredLocked(c.link)
	}
	if w.unanswered >= deadTicks || retired && w.unanswered >= deadRetiredTicks {
		c.Close(errSilent)
	}
}

// replanLocked follows the roster and the round trips: it marks the links that are to be kept warm.
func (m *Mesh) replanLocked(members *roster.Roster, now time.Time) {
	if members != m.roster() || now.Sub(m.trips.publishedAt) >= time.Duration(len(members.Members()))*replanPerBox {
		m.trips.publish(m.cfg.Self.Site, members, m.atlas.Load().crossings)
		m.trips.publishedAt = now
	}
	trips := m.trips.published()
	if members == m.roster() && trips == m.plannedTrips || m.roster() != nil && now.Sub(m.plannedAt) < m.planLifeLocked(members) {
		return
	}
	m.followMovesLocked(members, now)
	m.setRosterLocked(members)
	m.plannedTrips = trips
	m.plannedAt = now

	warm := map[roster.Box]bool{}
	for _, box := range plan(m.cfg.Self, members, trips.neighbours, m.cfg.WarmBoxes) {
		warm[box] = !m.cfg.Revoked(box)
		// A box that was crowded gets one more try: it may have shed this one only because neither had planned for the other yet.
		if l := m.linkLocked(box); !l.planned && (l.nextDial.IsZero() && !m.dialsFirstLocked(box) || l.crowded(now)) {
			l.nextDial = now.Add(patience)
		}
	}
	for _, l := range m.links {
		l.planned = warm[l.box]
	}
}

// planLifeLocked is how long a plan is kept, whatever has changed.
func (m *Mesh) planLifeLocked(members *roster.Roster) time.Duration {
	life := time.Duration(len(m.roster().Members())) * replanPerBox
	if members == m.roster() && m.surveyedLocked() {
		return life * driftLives
	}
	return life
}

// makeRoomLocked retires the least recently used connections that are outside the plan. Those in use are spared, up to a point:
// when more boxes than there is room for keep calling one, as publishers do the leader, every call would be a handshake.
func (m *Mesh) makeRoomLocked() {
	for m.open > maxConnections(m.cfg.WarmBoxes)+m.hosting.wards+m.trustedRoom() {
		isFull := m.open > inUseFactor*maxConnections(m.cfg.WarmBoxes)+m.hosting.wards
		var oldest *link
		for _, l := range m.links {
			isSpare := l.current != nil && !l.planned && !l.isNATRelay && !l.isWard() && (isFull || !l.isInUse())
			if isSpare && (oldest == nil || l.used.Load().Before(oldest.used.Load())) {
				oldest = l
			}
		}
		if oldest == nil {
			return
		}
		c := oldest.current
		oldest.sheds++
		m.detachLocked(c)
		c.Retire(true)
	}
}

// isInUse allows longer pauses to a connection that keeps being shed and opened again. The first may only have been a survey's.
func (l *link) isInUse() bool {
	idle := time.Since(l.used.Load())
	return idle < inUseSpan || l.sheds > 1 && idle < interestSpan
}

// Settle returns once every box that is now in the roster, and should be kept warm, either is so or
// has been found unreachable, and the round trips to their sites are known, or after longestSettling. Run must have been called.
func (m *Mesh) Settle(ctx context.Context) error {
	members := m.cfg.Roster()
	ticker := time.NewTicker(settlePoll)
	defer ticker.Stop()
	for began := time.Now(); !m.settled(members) && time.Since(began) < longestSettling; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (m *Mesh) settled(members *roster.Roster) bool {
	now := time.Now()
	latest := m.cfg.Roster()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replanLocked(latest, now)
	settled := len(m.roster().Members()) >= min(len(members.Members()), len(latest.Members())) && m.surveyedLocked()
	var due []*link
	for _, l := range m.links {
		if _, listed := members.Lookup(l.box); !listed || !l.planned || m.suspectLocked(l.box) {
			continue
		}
		if l.current != nil {
			_, measured := m.RTT(l.current.peer.Site)
			settled = settled && measured
		} else if l.nextDial.Sub(now) <= patience { // otherwise it is crowded
			settled = false
			if m.dueLocked(l, now) {
				due = append(due, l)
			}
		}
	}
	if len(due) > 0 {
		m.setDueLocked(due)
	}
	return settled
}
