package world

import (
	"maps"
	"slices"
	"time"
)

// The parts of a run.
const (
	phaseJoining   = "joining"
	phaseLoading   = "loading"
	phaseCalm      = "calm"
	phaseFault     = "fault"
	phaseJustAfter = "10 s after"
	phaseLater     = "later"
)

// The groups into which boxes are divided. The first two are empty if the fault strikes every box alike.
const (
	struckReading = "struck, reading"
	struckOthers  = "struck, others"
	otherReading  = "reading"
	otherBoxes    = "others"
	trustedGroup  = "trusted"
)

func groupNames() []string {
	return []string{struckReading, struckOthers, otherReading, otherBoxes, trustedGroup}
}

// A recorder takes a run's figures as it goes.
type recorder struct {
	world    *world
	groups   map[string][]*box
	figures  Figures
	outcomes []*outcomes // of each period
	latest   map[*box]reading
	// seats is the latest that a trusted box has told of the voters.
	seats seats
}

func newRecorder(w *world, victims []*box) *recorder {
	r := &recorder{world: w, groups: map[string][]*box{}}
	for _, b := range w.boxes {
		name := groupNameOf(b, len(victims) < len(w.boxes) && slices.Contains(victims, b))
		r.groups[name] = append(r.groups[name], b)
	}
	return r
}

func groupNameOf(b *box, struck bool) string {
	switch {
	case b.Trusted:
		return trustedGroup
	case struck && b.hasReaders:
		return struckReading
	case struck:
		return struckOthers
	case b.hasReaders:
		return otherReading
	}
	return otherBoxes
}

func (r *recorder) readAll() map[*box]reading {
	readings := map[*box]reading{}
	for _, b := range r.world.boxes {
		readings[b] = b.readCounters()
	}
	return readings
}

// record lets one phase pass. It begins with act, if there is one.
func (r *recorder) record(name string, length time.Duration, act func()) {
	end := time.Now().Add(length)
	r.recordUntil(name, act, func() bool { return !time.Now().Before(end) })
}

func (r *recorder) recordUntil(name string, act func(), isOver func() bool) {
	if isOver() {
		return
	}
	began := time.Now()
	r.latest = r.readAll()
	before := r.latest
	r.watchSeats()
	roles := r.world.roles(r.seats)
	for ; !isOver(); act = nil {
		r.recordPeriod(name, act)
	}
	phase := Phase{Name: name}
	for _, group := range groupNames() {
		if len(r.groups[group]) > 0 {
			phase.Groups = append(phase.Groups, groupOf(group, r.groups[group], before, r.latest, time.Since(began)))
		}
	}
	for _, role := range roleNames() {
		if len(roles[role]) > 0 {
			phase.Roles = append(phase.Roles, groupOf(role, roles[role], before, r.latest, time.Since(began)))
		}
	}
	r.figures.Phases = append(r.figures.Phases, phase)
}

func (r *recorder) recordPeriod(phase string, act func()) {
	w := r.world
	began := time.Now()
	before := r.latest
	p := Period{Phase: phase, AtS: began.Sub(w.began).Seconds()}
	outcomes := w.tally.nextPeriod()
	if act != nil {
		act()
	}
	for second := time.Second; second <= period; second += time.Second {
		time.Sleep(time.Until(began.Add(second)))
		r.watchSeats()
		p.Behind = w.promises.checkPositions(w.boxes)
		p.LagMs = max(p.LagMs, w.promises.longestLag(w.boxes).Milliseconds())
	}
	r.latest = r.readAll()
	watched := r.groups[struckReading]
	if len(watched) == 0 || watched[0].run.Load() == nil {
		watched = r.groups[otherReading]
	}
	p.Watched = groupOf("", watched, before, r.latest, time.Since(began)).Mean
	all := groupOf("", w.boxes, before, r.latest, time.Since(began))
	p.Mean = all.Mean
	p.Most = all.Most
	p.Unready = len(w.boxes) - w.countReady()
	p.ShortFloors, p.CopiesMade = w.promises.floors()
	w.tally.describe(outcomes, &p, false)
	progress("%.0f s, %s: p99 %d ms, %d failed; publishes p99 %d ms, %d failed, lag %d ms; %.0f messages and %.1f dials a second; %d behind, %d short, broken: %v",
		p.AtS, phase, p.P99Ms, p.Failed, p.PublishP99Ms, p.PublishesFailed, p.LagMs, p.Watched.Messages, p.Watched.Dials, p.Behind, p.ShortFloors, w.promises.tally())
	r.figures.Periods = append(r.figures.Periods, p)
	r.outcomes = append(r.outcomes, outcomes)
}

// finish gives the last reads a moment to end, and completes the figures.
func (r *recorder) finish() Figures {
	w := r.world
	f := r.figures
	w.tally.nextPeriod()
	time.Sleep(2 * time.Second)
	for i := range f.Periods {
		w.tally.describe(r.outcomes[i], &f.Periods[i], true)
	}
	f.Options = w.Options
	f.Snapshots = w.snapshots.Load()
	f.RosterChanges = w.rosterChanges.Load()
	f.judgeRecovery(w.scenario)
	w.tally.mu.Lock()
	f.Failures = maps.Clone(w.tally.reasons)
	w.tally.mu.Unlock()
	f.Violations = w.promises.tally()
	w.promises.mu.Lock()
	f.Examples = slices.Clone(w.promises.examples)
	w.promises.mu.Unlock()
	return f
}
