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
// a box asks the local registrars at most 1,000 questions a second.
const siteRest = 2 * time.Millisecond

// A sweep asks every site, for all the searches that have joined it. It comes just before a refusal or an older version:
// a copy that has moved may be on this side of a cut, and its first holders and registrars on the other.
type sweep struct {
	wants    []Want
	index    map[chunks]int
	since    time.Time
	done     chan struct{}
	gathered []evidence // once it is done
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
	c := l.newSearchState(context.Background(), s.wants, s.since)
	defer c.cancel()
	c.enough = len(s.wants)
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
	c.wait(l.hedge())
	for _, site := range members.Sites() {
		if site == l.self.Site || c.needsSitePoll(localRegistrars[site]) {
			for _, m := range members.In(site) {
				c.put(m.Box, all, true)
			}
		}
	}
	c.wait(0)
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
