package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
)

// This file holds the trials that package liveness weighs. Only site-mates are tried. A late answer
// only starts a trial: the verdict rests on probes alone, which the budget pays for.

const (
	// A box is not tried again for trialRest.
	trialRest    = 500 * time.Millisecond
	diskDoubtGap = time.Second
	// Each probe that leads to no verdict puts off the next mere doubt by doubtRest, up to longestDoubtRest.
	doubtRest        = time.Second
	longestDoubtRest = 10 * time.Second
	// plainLateInRow answers in a row are more than a doubt.
	plainLateInRow = 3
	// An outlier is cleared by probes of mateProbeBytes. A dozen packets meet losses that one would
	// miss.
	mateProbeBytes = 16 << 10
	// In a site of more than usualMates, each probes an outlier that much less often.
	usualMates = 8
	// A box that is late itself finds all others late, and judges none of them.
	// Nor does one that finds over one in lateOneIn of its site-mates as late, and more than a
	// round's controls can outvote. Then the site is busy, and moving roles would only add to its
	// work.
	lateOneIn = 4
)

// Straggled implements peer.Network.
func (m *Mesh) Straggled(box roster.Box, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[box]
	switch {
	case l == nil || l.current == nil || m.isLate():
	case l.current.isFar():
		l.alive.Far.Straggled(time.Now())
	default:
		m.beginTrialLocked(l, min(bytes, mateProbeBytes))
	}
}

// weighAnswer takes the time of an answer that a box was asked for anyway. It runs on the
// connection's reader, which must not wait for the lock. A box that is slow will be late again.
func (c *connection) weighAnswer(path liveness.Path, took time.Duration) {
	m := c.mesh
	now := time.Now()
	isLate := took-path.RTT > path.Tolerance()
	switch {
	case path.Far && isLate:
		m.farLateAt.Store(now)
	case path.Far:
		c.link.promptAt.Store(now)
		m.farPromptAt.Store(now)
	case isLate:
		c.link.lateInRow.Add(1)
	default:
		c.link.lateInRow.Store(0)
	}
	if !isLate || m.isLate() || !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	if path.Far {
		c.link.alive.Far.Late(now.Add(-took), now, c.link.promptAt.Load(), m.farPromptAt.Load())
	} else if m.usualControl <= path.ControlLimit(took-path.RTT) {
		m.doubtLocked(c.link)
	}
}

// weighMatesLocked works out what the controls of a trial would usually count for, from the answers
// that site-mates have given anyway. An answer that is not late beside that begins no trial, since in
// a busy site nearly all would end with no verdict.
func (m *Mesh) weighMatesLocked(now time.Time) {
	m.usualControl = 0
	mates := m.mates
	if len(mates) <= controlsPerRound {
		return // other sites' boxes may be the controls
	}
	controls := make([]time.Duration, len(mates))
	for i, c := range mates {
		controls[i] = liveness.ControlDelay(0, c.link.alive.Peak(now))
	}
	slices.Sort(controls)
	m.usualControl = controls[(len(controls)-1)/2]
}

// doubtLocked puts a site-mate that has been late on trial. Where all are late now and then, such
// trials find nothing, so they are paced by what they cost. One that is plainly late waits for no turn.
func (m *Mesh) doubtLocked(l *link) {
	isPlain := l.lateInRow.Load() >= plainLateInRow || l.alive.Service() >= liveness.LateLag
	if isPlain || !time.Now().Before(m.nextDoubt) {
		m.beginTrialLocked(l, 0)
	}
}

// restDoubtsLocked counts the probes of a trial that has reached no verdict yet.
func (m *Mesh) restDoubtsLocked(probes int) {
	rest := max(0, time.Until(m.nextDoubt)) + time.Duration(probes)*doubtRest
	m.nextDoubt = time.Now().Add(min(rest, longestDoubtRest))
}

// askAfterDiskLocked tries a site-mate whose work is late, since no ping shows a slow disk. Most
// such work is waiting for another site, and a box whose disk is slow invites the rest once one has
// asked. So a box begins one such trial in diskDoubtGap.
func (m *Mesh) askAfterDiskLocked(l *link) {
	if l.onTrial || time.Since(m.diskDoubtedAt) < diskDoubtGap {
		return
	}
	m.doubtLocked(l)
	if l.onTrial {
		m.diskDoubtedAt = time.Now()
	}
}

// mayJudgeLocked reports whether a site-mate's lateness would say anything of that box alone.
func (m *Mesh) mayJudgeLocked() bool {
	if m.isLate() {
		return false
	}
	late := 0
	for _, c := range m.mates {
		if c.link.alive.Service() >= liveness.LateLag && !c.theirs().aside {
			late++
		}
	}
	return late <= max(liveness.Witnesses, len(m.mates)/lateOneIn)
}

// beginTrialLocked tries a site-mate with pings of so many bytes, if it can be probed, has roles to
// lose, and has a fit judge in this box.
func (m *Mesh) beginTrialLocked(l *link, bytes int) {
	c := l.current
	if c == nil || c.isFar() || c.theirs().aside || m.outvoted || m.life.Err() != nil {
		return
	}
	if l.onTrial || time.Since(l.triedAt) < trialRest {
		return
	}
	if !m.mayJudgeLocked() || !m.budget.Take(budget.Upkeep, budget.Cost{Messages: 2}) {
		l.triedAt = time.Now()
		return
	}
	m.restDoubtsLocked(1)
	l.onTrial = true
	l.probeBytes = bytes
	m.workers.Go(func() { m.try(c, bytes) })
}

// try probes a box until it is cleared, or its connection ends. While this box may not judge, or
// can't afford to, a verdict stands, and a trial that has reached none ends.
func (m *Mesh) try(c *connection, bytes int) {
	l := c.link
	defer m.endTrial(l)
	path := c.path()
	if !m.waitAbout(liveness.TrialGap) || !m.hasCaseToAnswer(c, bytes) {
		return
	}
	var worst time.Duration
	for {
		worst = max(worst, l.alive.Service())
		r, ok := m.nextRound(l, path)
		if !ok {
			return
		}
		if !r.mayRun || !m.budget.Take(budget.Upkeep, r.cost()) {
			if r.isOfOutlier && m.waitAbout(tick) {
				continue
			}
			return
		}
		probe, err := r.run(m.life)
		gap := tick // for another connection to take this one's place
		if err == nil {
			gap, ok = m.weigh(r, probe)
		}
		if !ok || !m.waitAbout(max(gap, probe.LeastGap(worst))) {
			return
		}
	}
}

// waitAbout keeps probes out of step with a box that runs in snatches: just after an answer, it is
// running.
func (m *Mesh) waitAbout(gap time.Duration) bool { return sleep.For(m.life, gap/2+rand.N(gap)) }

// hasCaseToAnswer spares most boxes a trial: their lateness has passed, and a probe with no
// controls shows that.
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
	trial.Weigh(probe, m.maySpareMateLocked(l), time.Now())
	if !trial.Outlier() {
		m.restDoubtsLocked(1 + len(r.controls))
	} else if !was {
		m.nextDoubt = time.Time{}
	}
	if trial.Outlier() != was {
		m.announceVerdictLocked(l)
	}
	gap = trial.Gap(probe)
	if trial.Outlier() {
		l.probeBytes = mateProbeBytes
		gap *= time.Duration(max(1, len(m.mates)/usualMates))
	}
	isUneven := probe.Delay <= r.path.Tolerance() && r.subject.isOftenLate()
	return gap, !trial.Over() || isUneven
}

// maySpareMateLocked reports whether half of the site would still have their roles without this
// site-mate.
func (m *Mesh) maySpareMateLocked(l *link) bool {
	fit := 1 // this box
	for _, c := range m.mates {
		if c.link != l && c.fit() {
			fit++
		}
	}
	return 2*fit >= len(m.mates)+1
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
	m.tellStandingLocked(c)
}

// slow is peer.Link's Slow. To pass a site-mate over is to fetch its
// share of the cache again, so that waits until the site agrees, or the verdict is upheld.
// But a box with time to spare waits for no site-mate that is late, even where too many are for them to stand aside.
func (c *connection) slow() bool {
	said := c.theirs()
	return said.aside || said.late && !c.mesh.isBusy.Load() || c.link.alive.Slow()
}

func (c *connection) fit() bool {
	return !c.slow() && !c.link.alive.Trial.Outlier() && !c.link.alive.Suspect()
}

func (c *connection) isOftenLate() bool { return c.link.alive.Service() > c.path().Tolerance() }

func (c *connection) isFar() bool { return c.peer.Site != c.mesh.cfg.Self.Site }
