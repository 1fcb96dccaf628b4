package mesh

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// A cut may hide thousands of boxes, and finding that out of each would be a storm. So what is learnt of a box
// is put down to its site, and what is learnt of a few sites to the uplink. One or two probes a tick then watch for the heal.

const (
	// suspicionLife is how long a box that nobody probes stays a suspect. The next message to it then finds out.
	// It outlasts the use that a read may make of an ignored question.
	suspicionLife = 4 * time.Second
	// sampleSize sites are probed when a box falls silent. If a tenth of all sites are cut off,
	// one in 40,000 such samples makes a box on the large side take itself for cut off, until its next probe is answered.
	sampleSize = 8
	// sampleGap is the least time between two samples.
	sampleGap = 5 * time.Second
	// relayedGrace is how long a late box's own answer may stand in for a probe that would have to be
	// relayed, and so cost up to six messages.
	relayedGrace = 200 * time.Millisecond
	// Every box may find the same site silent, and it may only be starved, or starting. So each box in a large
	// network adds probeGapPerBox between probes, and the site gets at most 100 a second. It dials its peers when it is back.
	probeGapPerBox = 10 * time.Millisecond
	// headStart is how long after a heal the ledger and readers have the uplink, before the plan is reopened.
	headStart = tick
)

// A siteSample asks whether a silence is this box's own uplink's.
type siteSample struct {
	sites []roster.Site // nil unless it is under way
	began time.Time
}

// Link implements peer.Network.
func (m *Mesh) Link(box roster.Box) (link peer.Link) {
	switch c := m.current(box); {
	case c != nil:
		link = c.report()
	case box == m.cfg.Self.Box:
		isAside := m.isAside.Load()
		return peer.Link{Warm: true, Heard: time.Now(), Slow: isAside, Aside: isAside}
	default:
		link = m.reportCold(box)
	}
	m.spareIfMetered(box, &link)
	return link
}

// report gives what is known of the box, whether or not it has a connection.
func (l *link) report() peer.Link {
	a := &l.alive
	return peer.Link{Suspect: a.Suspect(), Ignored: a.Ignored(), Heard: a.Heard(), Service: a.Service(), Slow: a.Slow()}
}

func (c *connection) report() peer.Link {
	link := c.link.report()
	said := c.theirs()
	link.Warm = true
	link.Slow = c.slow()
	link.Aside = said.aside
	link.Stalling = said.stalling
	link.Late = c.isTheirsLate()
	if c.spliced {
		direct, _ := c.mesh.RTT(c.peer.Site)
		link.Detour = max(0, time.Duration(c.splicedRTT.Load())-direct)
	}
	return link
}

// reportCold judges a box that has no connection by its site too.
func (m *Mesh) reportCold(box roster.Box) (link peer.Link) {
	if l := m.knownLink(box); l != nil {
		link = l.report()
	}
	site := m.siteOf(box)
	switch {
	case !m.isOther(site):
	case m.sites.Silent(site):
		link.Suspect = true
		link.BeyondCut = m.sites.CutOff()
	default:
		link.Shared = m.wayToSite(site, box, ownMessage) != nil
	}
	return link
}

// Arriving implements peer.Network. A connection that has been replaced still brings all that was queued on it.
func (m *Mesh) Arriving(box roster.Box) (last time.Time) {
	for _, c := range m.connectionsTo(box) {
		at := c.Arriving()
		if alive := &c.link.alive; at.After(alive.Heard()) && at.After(alive.SilentSince()) {
			c.Heard(at)
		}
		if at.After(last) {
			last = at
		}
	}
	return last
}

// connectionsTo includes those that are being retired.
func (m *Mesh) connectionsTo(box roster.Box) []*connection {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.links[box]; l != nil {
		return slices.Clone(l.connections)
	}
	return nil
}

// suspectLocked judges a box by its connection if it has one, and otherwise by its site too.
func (m *Mesh) suspectLocked(box roster.Box) bool {
	l := m.links[box]
	if l != nil && l.alive.Suspect() {
		return true
	}
	if l != nil && l.current != nil {
		return false
	}
	return m.inSilentSite(box)
}

func (m *Mesh) inSilentSite(box roster.Box) bool {
	site := m.siteOf(box)
	return m.isOther(site) && m.sites.Silent(site)
}

// siteOf is "" for a box that the plan's roster doesn't list.
func (m *Mesh) siteOf(box roster.Box) roster.Site {
	if m.roster() == nil {
		return ""
	}
	member, _ := m.roster().Lookup(box)
	return member.Site
}

func (m *Mesh) isOther(site roster.Site) bool { return site != "" && site != m.cfg.Self.Site }

// Probe implements peer.Network.
func (m *Mesh) Probe(box roster.Box) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[box]
	if box == m.cfg.Self.Box || l != nil && !l.alive.SilentSince().IsZero() {
		return
	}
	l = m.linkLocked(box)
	m.askAfterDiskLocked(l)
	relay := m.warmWay(box, ownMessage)
	if l.current != nil || relay == nil {
		m.probeLocked(l)
		return
	}
	m.probeLocked(relay.link) // so that if the relay is what has stopped, the next message goes round it
	if !l.isProbeDue {
		l.isProbeDue = true
		asked := time.Now()
		time.AfterFunc(relayedGrace, func() { m.probeUnlessHeardOf(l, asked) })
	}
}

// probeUnlessHeardOf spares a box the probe if it has answered meanwhile, as most that are late do.
func (m *Mesh) probeUnlessHeardOf(l *link, since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l.isProbeDue = false
	if l.relayedAt.Load().Before(since) && l.alive.Heard().Before(since) {
		m.probeLocked(l)
	}
}

// probeLocked times a box's silence, and probes it by the way that a read would take.
func (m *Mesh) probeLocked(l *link) {
	if c := l.current; c != nil {
		l.alive.TimeSilence(m.cfg.Liveness, c.path())
		c.Ping()
		return
	}
	if m.suspectLocked(l.box) || m.life.Err() != nil {
		return
	}
	site := m.siteOf(l.box)
	rtt, measured := m.RTT(site)
	if !measured {
		rtt = peer.UnmeasuredRTT
	}
	// The way is longer than the round trip between the sites: it has relays, or a handshake.
	if l.alive.TimeSilence(m.cfg.Liveness, liveness.Path{Far: site != m.cfg.Self.Site, RTT: 2 * rtt}) {
		m.workers.Go(func() { m.sendProbe(l) })
	}
}

// sendProbe pings a box that has no connection. An answer is noted like any other.
func (m *Mesh) sendProbe(l *link) {
	ctx, cancel := context.WithTimeout(m.life, 2*m.cfg.Liveness.Patience())
	defer cancel()
	_, _ = m.Call(ctx, l.box, peer.Message{Kind: peer.KindPing})
	if ctx.Err() != context.DeadlineExceeded {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.alive.Suspect() {
		m.unansweredLocked(l)
	}
}

// Ignored implements peer.Network.
func (m *Mesh) Ignored(box roster.Box, asked time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.linkLocked(box).alive.Ignore(asked)
}

// unansweredLocked draws what conclusions it can from one box's silence, about its site and about this box's uplink.
func (m *Mesh) unansweredLocked(l *link) {
	site := m.siteOf(l.box)
	if !m.isOther(site) {
		return
	}
	now := time.Now()
	if l.failures == 0 {
		m.beginSampleLocked(now)
	}
	siteWide := m.sites.Unanswered(roster.Member{Box: l.box, Site: site}, now) || len(m.roster().In(site)) == 1
	// A connection that is merely idle may show that the site is there. One is enough to ask, until a second box has failed.
	vouched := false
	for _, c := range m.crossings(site) {
		if c.link != l && !c.link.alive.Suspect() && (siteWide || !vouched) {
			m.probeLocked(c.link)
			vouched = true
		}
	}
	if siteWide && !vouched {
		m.sites.Mark(site, now)
	}
}

// beginSampleLocked probes a few sites at random, unless that was done lately, or the answer is known.
func (m *Mesh) beginSampleLocked(now time.Time) {
	if m.sample.sites != nil || m.sites.CutOff() || now.Sub(m.sample.began) < sampleGap {
		return
	}
	m.sample.began = now
	all := m.roster().Sites()
	for _, i := range rand.Perm(len(all)) {
		if site := all[i]; site != m.cfg.Self.Site && len(m.sample.sites) < sampleSize {
			m.sample.sites = append(m.sample.sites, site)
			m.sites.Of(site) // so that a relayed answer has a record to go to
			m.probeLocked(m.contactLocked(site))
		}
	}
}

// contactLocked is the link by which to probe a site: one with a connection in good standing, or else any.
func (m *Mesh) contactLocked(site roster.Site) *link {
	if c := m.crossing(site, 0); c != nil {
		return c.link
	}
	theirs := m.roster().In(site)
	start := rand.IntN(len(theirs))
	var l *link
	for i := range theirs {
		l = m.linkLocked(theirs[(start+i)%len(theirs)].Box)
		if l.dialing == nil {
			break
		}
	}
	l.used.Store(time.Now())
	return l
}

// watchSitesLocked is a tick's work: it ends a sample that has had its time, and looks for a heal.
func (m *Mesh) watchSitesLocked(now time.Time) {
	if m.sites.Healed() {
		m.healLocked(now)
	}
	if m.sample.sites != nil && m.cfg.Liveness.Since(m.sample.began) >= m.cfg.Liveness.Patience() {
		m.sites.Sampled(m.sample.sites, m.sample.began, now)
		m.budget.SuspendGuesses(m.sites.CutOff())
		m.sample.sites = nil
	}
	m.askSiteMateLocked(now)
	if l := m.nextTrustedLocked(); l != nil {
		l.soughtAt = now
		m.seekLocked(l, now)
	}
	m.sites.ProbeGap = time.Duration(len(m.roster().Members())-DefaultWarmBoxes) * probeGapPerBox
	if site, marked := m.sites.NextProbe(now, m.awaitedSitesLocked()); marked && len(m.roster().In(site)) > 0 {
		m.seekLocked(m.contactLocked(site), now)
	}
}

// nextTrustedLocked picks, in turn, the trusted boxes beyond a cut that an Await names. All news comes from them, and they
// are few however many sites are silent. So they have a probe of their own, and the time to find one doesn't grow with the network.
func (m *Mesh) nextTrustedLocked() (next *link) {
	for _, l := range m.links {
		if len(l.waiters) == 0 || l.dialing != nil {
			continue
		}
		member, _ := m.roster().Lookup(l.box)
		behindCut := m.sites.CutOff() || m.sites.Marked(member.Site)
		if member.Trusted && behindCut && (next == nil || l.soughtAt.Before(next.soughtAt)) {
			next = l
		}
	}
	return next
}

// seekLocked probes a box beyond a cut.
func (m *Mesh) seekLocked(l *link, now time.Time) {
	if l.current != nil && !l.current.stalled() {
		l.current.Ping()
		return
	}
	hasRefused := l.nextDial.Sub(now) > maxBackoff && !l.crowded(now)
	if !hasRefused && !now.Before(m.absentUntil[m.siteOf(l.box)]) {
		m.dialLocked(l)
	}
}

// awaitedSitesLocked has the sites of the boxes that an Await names.
func (m *Mesh) awaitedSitesLocked() map[roster.Site]bool {
	awaited := map[roster.Site]bool{}
	for _, l := range m.links {
		if len(l.waiters) > 0 {
			awaited[m.siteOf(l.box)] = true
		}
	}
	return awaited
}

// healLocked gives the boxes of every silent site another chance, since one such site has answered.
func (m *Mesh) healLocked(now time.Time) {
	for _, l := range m.links {
		if !m.inSilentSite(l.box) {
			continue
		}
		l.healedAt = now
		if l.current == nil {
			l.forgive()
			if l.dialing != nil {
				l.dialing.restartLocked()
			}
			if resume := now.Add(headStart); l.nextDial.Before(resume) {
				l.nextDial = resume
			}
		}
	}
	m.sites.Reset()
	m.budget.SuspendGuesses(false)
	m.budget.Earn(budget.Upkeep, budget.Cost{Dials: maxRedials})
	m.sample.sites = nil // it began before the heal
	for _, l := range m.links {
		m.wakeLocked(l)
	}
}

// forgive lets the next message to the box find out whether it is there.
func (l *link) forgive() {
	l.alive.Forget()
	l.failures = 0
	l.restsUntil = time.Time{}
}

// Await implements peer.Network.
func (m *Mesh) Await(ctx context.Context, boxes ...roster.Box) error {
	woken := make(chan struct{}, 1)
	m.mu.Lock()
	if slices.ContainsFunc(boxes, func(box roster.Box) bool { return !m.suspectLocked(box) }) {
		m.mu.Unlock()
		return nil
	}
	links := make([]*link, len(boxes))
	for i, box := range boxes {
		links[i] = m.linkLocked(box)
		if links[i].waiters == nil {
			links[i].waiters = map[chan struct{}]struct{}{}
		}
		links[i].waiters[woken] = struct{}{}
	}
	m.mu.Unlock()
	defer m.stopAwaiting(links, woken)
	select {
	case <-woken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *Mesh) stopAwaiting(links []*link, woken chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range links {
		delete(l.waiters, woken)
	}
}

// wakeLocked ends the waits for a box that is no longer a suspect.
func (m *Mesh) wakeLocked(l *link) {
	if len(l.waiters) == 0 || m.suspectLocked(l.box) {
		return
	}
	for woken := range l.waiters {
		select {
		case woken <- struct{}{}:
		default:
		}
	}
}
