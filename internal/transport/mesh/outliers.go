package mesh

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

// This file holds the trials that package liveness weighs. A late answer only starts one: the verdict rests on probes alone.

const (
	// A box is not tried again for trialRest. Nor is it for straggling, until the probe's bytes average out at straggleBytesPerS.
	trialRest         = 500 * time.Millisecond
	straggleBytesPerS = 8 << 10
	// However many boxes are late, one trial of a site-mate begins in each mateTrialGap, and one of another box in each farTrialGap.
	mateTrialGap = 50 * time.Millisecond
	farTrialGap  = 250 * time.Millisecond
	// An outlier in this site is cleared by probes of mateProbeBytes. A dozen packets meet losses that one would miss.
	mateProbeBytes = 16 << 10
	// farProbeBytes, the start of a read, is the most that is sent to try another site's link.
	farProbeBytes = 256 << 10
	// In a site of more than usualMates, each probes an outlier that much less often.
	usualMates = 8
	// When a trusted box is busy, all who follow it doubt it at once. So an ordinary box of another site leaves trustedGapPerBox
	// between its probes for each box in the network, within these bounds.
	trustedGapPerBox = 500 * time.Millisecond
	leastTrustedGap  = 5 * time.Second
	mostTrustedGap   = 30 * time.Second
	// A box that is late finds all others late. So it leaves lagsPerFarProbe times its own lag between probes of another site.
	lagsPerFarProbe = 20
)

// Straggled implements peer.Network.
func (m *Mesh) Straggled(box roster.Box, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[box]
	if l == nil || !m.mayTryLocked(l) || time.Now().Before(l.mayStraggleAt) {
		return
	}
	l.probeBytes = min(bytes, mateProbeBytes)
	if l.current.isFar() {
		l.probeBytes = min(bytes, farProbeBytes)
	}
	l.mayStraggleAt = time.Now().Add(trialRest + time.Duration(l.probeBytes)*time.Second/straggleBytesPerS)
	m.beginTrialLocked(l)
}

// doubtLocked puts a box that has been late on trial, unless it has just been tried, or another's trial has just begun.
func (m *Mesh) doubtLocked(l *link) {
	now := time.Now()
	if l.onTrial || !m.mayTryLocked(l) || now.Sub(l.triedAt) < trialRest {
		return
	}
	last := &m.mateTriedAt
	gap := mateTrialGap
	if l.current.isFar() {
		last = &m.farTriedAt
		gap = farTrialGap
	}
	if now.Sub(*last) >= gap {
		*last = now
		m.beginTrialLocked(l)
	}
}

// mayTryLocked reports whether a box can be probed, has roles to lose, and has a fit judge in this one.
func (m *Mesh) mayTryLocked(l *link) bool {
	return l.current != nil && !l.current.theirs.aside && !m.outvoted && m.life.Err() == nil
}

func (m *Mesh) beginTrialLocked(l *link) {
	if !l.onTrial {
		l.onTrial = true
		c := l.current
		bytes := l.probeBytes
		m.workers.Go(func() { m.try(c, bytes) })
	}
}

// try probes a box until it is cleared, or its connection ends.
func (m *Mesh) try(c *connection, bytes int) {
	l := c.link
	defer m.endTrial(l)
	path := c.path()
	if !m.waitAbout(max(liveness.TrialGap, c.leastProbeGap())) || !m.hasCaseToAnswer(c, bytes) {
		return
	}
	var worst time.Duration
	for {
		worst = max(worst, l.alive.Service())
		r, ok := m.nextRound(l, path)
		if !ok {
			return
		}
		probe, err := r.run(m.life)
		gap := tick // for another connection to take this one's place
		if err == nil {
			gap, ok = m.weigh(r, probe)
		}
		if !ok || !m.waitAbout(max(gap, c.leastProbeGap(), probe.LeastGap(worst))) {
			return
		}
	}
}

// leastProbeGap keeps trials from adding much to the work of a box that is late for want of a processor, at either end.
func (c *connection) leastProbeGap() time.Duration {
	m := c.mesh
	switch {
	case c.isMuchFollowed():
		boxes := time.Duration(len(m.cfg.Roster().Members()))
		return min(max(boxes*trustedGapPerBox, leastTrustedGap), mostTrustedGap)
	case c.isFar():
		return min(lagsPerFarProbe*m.cfg.Liveness.Lag(), leastTrustedGap)
	}
	return 0
}

// isMuchFollowed reports whether this box is one of many ordinary ones that depend on the other.
func (c *connection) isMuchFollowed() bool {
	return c.isFar() && c.peer.Trusted && !c.mesh.cfg.Self.Trusted
}

// waitAbout keeps probes out of step with a box that runs in snatches: just after an answer, it is running.
func (m *Mesh) waitAbout(gap time.Duration) bool { return sleep.For(m.life, gap/2+rand.N(gap)) }

// hasCaseToAnswer spares most boxes a trial: their lateness has passed, and a probe with no controls shows that.
func (m *Mesh) hasCaseToAnswer(c *connection, straggledBytes int) bool {
	isLate := func(bytes int) bool {
		probe, err := c.probeService(m.life, c.path(), bytes)
		return err == nil && probe.Delay > c.path().Tolerance()
	}
	if straggledBytes == 0 {
		return c.isOftenLate() || isLate(0)
	}
	return isLate(straggledBytes) || sleep.For(m.life, liveness.DiskGap) && isLate(0)
}

// weigh counts a round. It returns the time until the next, if there is to be one.
func (m *Mesh) weigh(r round, probe liveness.Probe) (gap time.Duration, more bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := r.subject.link
	trial := &l.alive.Trial
	was := trial.Outlier()
	trial.Weigh(probe, r.path.Far || m.maySpareMateLocked(l), time.Now())
	if trial.Outlier() != was {
		m.announceVerdictLocked(l)
	}
	gap = trial.Gap(probe)
	if trial.Outlier() && !r.path.Far {
		l.probeBytes = mateProbeBytes
		gap *= time.Duration(max(1, len(m.matesLocked())/usualMates))
	}
	isUneven := probe.Delay <= r.path.Tolerance() && r.subject.isOftenLate()
	return gap, !trial.Over() || isUneven
}

// maySpareMateLocked reports whether half of the site would still have their roles without this site-mate.
func (m *Mesh) maySpareMateLocked(l *link) bool {
	mates := m.matesLocked()
	fit := 1 // this box
	for _, c := range mates {
		if c.link != l && c.link.fit() {
			fit++
		}
	}
	return 2*fit >= len(mates)+1
}

func (m *Mesh) endTrial(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := l.alive.Trial.Outlier()
	l.onTrial = false
	l.triedAt = time.Now()
	l.probeBytes = 0
	l.alive.Trial.Drop(l.triedAt)
	if was {
		m.announceVerdictLocked(l)
	}
}

func (m *Mesh) announceVerdictLocked(l *link) {
	c := l.current
	if c == nil || m.life.Err() != nil {
		return
	}
	if l.alive.Trial.Outlier() {
		m.cfg.Log.Info("finding a box slow", "peer", l.box, "service_time", l.alive.Service().Round(time.Millisecond))
	} else {
		m.cfg.Log.Info("no longer finding a box slow", "peer", l.box)
	}
	if !c.isFar() {
		m.tellStandingLocked(c)
	}
}

// matesLocked lists the current connections inside the site.
func (m *Mesh) matesLocked() (mates []*connection) {
	for _, l := range m.links {
		if l.current != nil && !l.current.isFar() {
			mates = append(mates, l.current)
		}
	}
	return mates
}

// slow is peer.Link's Slow. Like fit, it needs Mesh.mu.
// To pass a site-mate over is to fetch its share of the cache again, so that waits until the site agrees, or the verdict is upheld.
func (l *link) slow() bool {
	c := l.current
	switch {
	case c != nil && c.theirs.aside:
		return true
	case c != nil && !c.isFar():
		return l.alive.Trial.Upheld()
	}
	return l.alive.Trial.Outlier()
}

func (l *link) fit() bool { return !l.slow() && !l.alive.Trial.Outlier() && !l.alive.Suspect() }

func (c *connection) isOftenLate() bool { return c.link.alive.Service() > c.path().Tolerance() }

func (c *connection) isFar() bool { return c.peer.Site != c.mesh.cfg.Self.Site }
