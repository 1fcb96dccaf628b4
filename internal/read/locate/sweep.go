package locate

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

const (
	// questionRest is how long after a sweep begins, for each of its questions, the next may. So however many
	// reads fail, a box's sweeps ask at most 1,000 questions a second.
	questionRest = time.Millisecond
	// No sweep begins while those before it have maxSweepQuestions out. Answers are slowest when boxes are
	// overloaded, and sweeps that piled up would keep them so. A small network never has this many.
	maxSweepQuestions = 512
)

// A sweep asks every site, for all the searches that have joined it. It comes just before a refusal or an older version:
// a copy that has moved may be on this side of a cut, and its first holders and registrars on the other.
type sweep struct {
	wants    []Want
	index    map[chunks]int
	since    time.Time
	searches int // that wait for it, guarded by Locator.mu
	ctx      context.Context
	callOff  context.CancelFunc
	done     chan struct{}
	gathered []evidence // once it is done
}

// sweepFor answers, as one box would, with pointers to whoever has each want.
// It gives up when ctx ends, as it does when a known holder turns out to have been only slow.
func (l *Locator) sweepFor(ctx context.Context, wants []Want, since time.Time) answer {
	sweeps := make([]*sweep, len(wants))
	for i, w := range wants {
		if !l.latelyAbsent(w, since) {
			sweeps[i] = l.join(w, since)
			defer l.leave(sweeps[i])
		}
	}
	a := answer{Of: make([]holding, len(wants))}
	for i, s := range sweeps {
		if s != nil {
			select {
			case <-s.done:
			case <-ctx.Done():
				return answer{}
			}
			evidence := &s.gathered[s.index[wants[i].chunks()]]
			a.Of[i] = holding{Instead: slices.Concat(evidence.whole, evidence.mates), Released: evidence.released, busy: evidence.busy}
		}
	}
	return a
}

// latelyAbsent reports whether a sweep failed to find a want at about the time that the search was asked for.
func (l *Locator) latelyAbsent(w Want, since time.Time) bool {
	began, ok := l.absent.Get(w.chunks())
	return ok && began.After(since.Add(version.EvidenceLife-evidenceSlack))
}

func (l *Locator) join(w Want, since time.Time) *sweep {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.next
	if s == nil || len(s.wants) == version.MaxCandidates {
		s = &sweep{index: map[chunks]int{}, done: make(chan struct{})}
		s.ctx, s.callOff = context.WithCancel(context.Background())
		l.next = s
		go l.run(s)
	}
	s.searches++
	if _, joined := s.index[w.chunks()]; !joined {
		s.index[w.chunks()], s.wants = len(s.wants), append(s.wants, w)
	}
	if since.After(s.since) {
		s.since = since
	}
	return s
}

// leave calls off a sweep that nobody else waits for.
func (l *Locator) leave(s *sweep) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.searches--; s.searches == 0 {
		l.closeLocked(s)
		s.callOff()
	}
}

// closeLocked lets no more searches join a sweep.
func (l *Locator) closeLocked(s *sweep) {
	if l.next == s {
		l.next = nil
	}
}

// begin starts a sweep's turn, or else says how long to wait before trying again.
func (l *Locator) begin(s *sweep) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wait = time.Until(l.rested); wait > 0 {
		return wait
	} else if l.sweepQuestions.Load() >= maxSweepQuestions {
		return liveness.Turn
	}
	l.closeLocked(s)
	l.rested = time.Now().Add(max(liveness.Turn, 2*questionRest*time.Duration(len(l.Catalog.Roster().Sites()))))
	return 0
}

// rest puts the next sweep off until a time.
func (l *Locator) rest(until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if until.After(l.rested) {
		l.rested = until
	}
}

func (l *Locator) run(s *sweep) {
	// The first wait is a moment, for the rest of a search's wants.
	for wait := time.Millisecond; wait > 0; wait = l.begin(s) {
		if !sleep.For(s.ctx, wait) {
			return
		}
	}
	began, members := time.Now(), l.Catalog.Roster()
	c := l.newSearchState(s.ctx, s.wants, s.since)
	defer c.cancel()
	c.enough, c.sweeping = len(s.wants), true
	all := make([]int, len(s.wants))
	for i := range all {
		all[i] = i
	}
	localRegistrars := map[roster.Site][]roster.Box{}
	for _, site := range members.Sites() {
		localRegistrars[site] = custody.Boxes(custody.LocalRegistrars(members, site))
		for _, localRegistrar := range localRegistrars[site] {
			c.put(localRegistrar, all, true)
		}
	}
	if c.wait(l.hedge()); s.ctx.Err() != nil {
		return
	}
	for _, site := range members.Sites() {
		if site == l.self.Site || c.needsSitePoll(localRegistrars[site]) {
			for _, m := range members.In(site) {
				c.put(m.Box, all, true)
			}
		}
	}
	l.rest(began.Add(questionRest * time.Duration(c.questions)))
	if c.wait(0); s.ctx.Err() != nil {
		return // what it has not found may yet be in reach
	}
	for i, w := range s.wants {
		if !c.found(i) && c.gathered[i].released == 0 && !c.gathered[i].busy {
			l.absent.Add(w.chunks(), began)
		}
	}
	s.gathered = c.gathered
	close(s.done)
}

// needsSitePoll reports whether a site's other boxes must be asked: one of its local registrars is silent or has lately started,
// and the other may have missed a copy's arrival. It is no use if there is no way in but a dial that is hanging.
func (c *searchState) needsSitePoll(localRegistrars []roster.Box) bool {
	sure, answered, untried := true, false, false
	for _, localRegistrar := range localRegistrars {
		reminded, spoke := c.spoke[localRegistrar]
		sure, answered, untried = sure && reminded, answered || spoke, untried || c.untried[localRegistrar]
	}
	return !sure && (answered || !untried)
}
