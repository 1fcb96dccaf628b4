package locate

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
)

// siteRest is how long after a sweep begins, for each site, the next may. So however many reads fail,
// a box asks the clerks at most 1,000 questions a second.
const siteRest = 2 * time.Millisecond

// A sweep asks every site, for all the searches that have joined it. It comes just before a refusal or an older version:
// a copy that has moved may be on this side of a cut, and its first holders and registrars on the other.
type sweep struct {
	wants []Want
	index map[chunks]int
	since time.Time
	done  chan struct{}
	clues []clue // once it is done
}

// sweepFor answers, as one box would, with pointers to whoever has each want.
func (l *Locator) sweepFor(wants []Want, since time.Time) answer {
	sweeps := make([]*sweep, len(wants))
	for i, w := range wants {
		if !l.latelyAbsent(w, since) {
			sweeps[i] = l.join(w, since)
		}
	}
	a := answer{Of: make([]holding, len(wants))}
	for i, s := range sweeps {
		if s != nil {
			<-s.done
			clue := &s.clues[s.index[wants[i].chunks()]]
			a.Of[i] = holding{Instead: slices.Concat(clue.whole, clue.mates), Released: clue.released, busy: clue.busy}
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
		wait := max(time.Millisecond, time.Until(l.rested)) // a moment, for the rest of this search's wants
		l.next, l.rested = s, time.Now().Add(wait+max(liveness.Turn, siteRest*time.Duration(len(l.Catalog.Roster().Sites()))))
		time.AfterFunc(wait, func() { l.run(s) })
	}
	if _, joined := s.index[w.chunks()]; !joined {
		s.index[w.chunks()], s.wants = len(s.wants), append(s.wants, w)
	}
	if since.After(s.since) {
		s.since = since
	}
	return s
}

func (l *Locator) run(s *sweep) {
	l.mu.Lock()
	if l.next == s {
		l.next = nil
	}
	l.mu.Unlock()
	began, members := time.Now(), l.Catalog.Roster()
	c := l.newCanvass(context.Background(), s.wants, s.since)
	defer c.cancel()
	c.enough = len(s.wants)
	all := make([]int, len(s.wants))
	for i := range all {
		all[i] = i
	}
	clerks := map[roster.Site][]roster.Box{}
	for _, site := range members.Sites() {
		clerks[site] = custody.Boxes(custody.Clerks(members, site))
		for _, clerk := range clerks[site] {
			c.put(clerk, all, true)
		}
	}
	c.wait(l.hedge())
	for _, site := range members.Sites() {
		if site == l.self.Site || c.needsRollCall(clerks[site]) {
			for _, m := range members.In(site) {
				c.put(m.Box, all, true)
			}
		}
	}
	c.wait(0)
	for i, w := range s.wants {
		if !c.found(i) && c.clues[i].released == 0 && !c.clues[i].busy {
			l.absent.Add(w.chunks(), began)
		}
	}
	s.clues = c.clues
	close(s.done)
}

// needsRollCall reports whether a site's other boxes must be asked: one of its clerks is silent or has lately started,
// and the other may have missed a copy's arrival. It is no use if there is no way in but a dial that is hanging.
func (c *canvass) needsRollCall(clerks []roster.Box) bool {
	sure, answered, untried := true, false, false
	for _, clerk := range clerks {
		reminded, spoke := c.spoke[clerk]
		sure, answered, untried = sure && reminded, answered || spoke, untried || c.untried[clerk]
	}
	return !sure && (answered || !untried)
}
