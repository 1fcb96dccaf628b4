package overview

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// triesPerVisit is how many of a site's boxes must fail to answer before the site is taken to be out of reach.
	triesPerVisit = 3
	// historyEvery is how often a site is asked for its last hour, which is far larger than a Report.
	historyEvery = 30 * time.Second
	// visitAllTimeout leaves `tidewater status` time for an answer, however many sites are silent.
	visitAllTimeout = 20 * time.Second
)

// A site is what is known of one, and how it is being asked.
type site struct {
	report       Report
	asked, heard time.Time
	asking       bool
	// failed is when a visit last ended with no answer.
	failed time.Time
	// delegate is the box that last gave an answer. unanswered is those that have since given none.
	delegate   roster.Box
	unanswered []roster.Box

	hour                 tally.Hour
	hourAsked, hourHeard time.Time
}

func (s *site) unreachable() bool { return s.failed.After(s.heard) }

func (s *site) latelyUnreachable(now time.Time) bool {
	return s.unreachable() && now.Sub(s.failed) < forgetAfter
}

func (o *Overview) siteLocked(name roster.Site) *site {
	if o.sites[name] == nil {
		o.sites[name] = &site{}
	}
	return o.sites[name]
}

// startRoundLocked asks the sites that have waited longest, and first the one that the viewer has chosen
// and this box's own: without that, it couldn't tell that it is the one that is cut off.
func (o *Overview) startRoundLocked(now time.Time, members *roster.Roster, chosen roster.Site) {
	o.lastRound = now
	maps.DeleteFunc(o.watched, func(_ object.Name, at time.Time) bool { return now.Sub(at) > forgetAfter })
	maps.DeleteFunc(o.sites, func(name roster.Site, _ *site) bool { return len(members.In(name)) == 0 })
	due := slices.DeleteFunc(slices.Clone(members.Sites()), func(name roster.Site) bool { return o.siteLocked(name).asking })
	askedAt := func(name roster.Site) time.Time {
		if name == chosen || name == o.cfg.Net.Self().Site {
			return time.Time{}.Add(-1) // ahead even of those that have never been asked
		}
		return o.sites[name].asked
	}
	slices.SortStableFunc(due, func(a, b roster.Site) int { return askedAt(a).Compare(askedAt(b)) })
	for _, name := range due[:min(len(due), sitesPerRound)] {
		s := o.sites[name]
		s.asking = true
		s.asked = now
		go func() {
			o.visit(context.Background(), s, members.In(name))
			o.askHistory(s)
			o.mu.Lock()
			defer o.mu.Unlock()
			s.asking = false
		}()
	}
}

// VisitAll asks every site once, as many at a time as a round does. Any that it has no time for are left Unasked.
func (o *Overview) VisitAll(ctx context.Context) []diagnosis.Box {
	return o.visitSites(ctx, o.cfg.Roster().Sites())
}

// visitSites is VisitAll, but leaves the other sites Unasked.
func (o *Overview) visitSites(ctx context.Context, sites []roster.Site) []diagnosis.Box {
	began := time.Now()
	members := o.cfg.Roster()
	ctx, cancel := context.WithTimeout(ctx, visitAllTimeout)
	defer cancel()
	select {
	case o.visitingAll <- struct{}{}:
		var visits errgroup.Group
		visits.SetLimit(sitesPerRound)
		for _, name := range o.ownSiteFirst(sites) {
			o.mu.Lock()
			s := o.siteLocked(name)
			known := s.heard.After(began) || s.failed.After(began) // from the call that this one waited for
			o.mu.Unlock()
			if !known && ctx.Err() == nil && len(members.In(name)) > 0 {
				visits.Go(func() error {
					o.visit(ctx, s, members.In(name))
					return nil
				})
			}
		}
		visits.Wait()
		<-o.visitingAll
	case <-ctx.Done():
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	boxes, _ := o.boxesLocked(members, began)
	return boxes
}

func (o *Overview) ownSiteFirst(sites []roster.Site) []roster.Site {
	own := max(0, slices.Index(sites, o.cfg.Net.Self().Site))
	return slices.Concat(sites[own:], sites[:own])
}

// visit asks a site for its Report. One dead box must not pass for a cut, so it tries a few, unless the site was silent last time too.
func (o *Overview) visit(ctx context.Context, s *site, boxes []roster.Member) {
	for tries := 1; ; tries++ {
		o.mu.Lock()
		delegate := o.delegateLocked(s, boxes)
		watched := slices.Sorted(maps.Keys(o.watched))
		o.mu.Unlock()

		asking, cancel := context.WithTimeout(ctx, siteTimeout)
		report, err := o.askReport(asking, delegate, peer.KindSiteOverview, watched)
		cancel()
		if err != nil && ctx.Err() != nil {
			return
		}

		o.mu.Lock()
		now := time.Now()
		givenUp := tries >= min(triesPerVisit, len(boxes)) || s.latelyUnreachable(now)
		if err == nil {
			s.report = report
			s.heard = now
			s.delegate = delegate
			s.unanswered = nil
		} else {
			s.delegate = ""
			s.unanswered = append(s.unanswered, delegate)
			if givenUp {
				s.failed = now
			}
		}
		o.mu.Unlock()
		if err == nil || givenUp {
			return
		}
	}
}

// The ranks of a site's boxes as its delegate, the best first.
const (
	rankSelf = iota
	rankLastDelegate
	rankConnected
	rankUnconnected
	rankSuspected
	rankUnanswered
)

// delegateLocked picks the box that answers for a site: the same as last time, or if possible one that is already connected.
func (o *Overview) delegateLocked(s *site, boxes []roster.Member) roster.Box {
	// Once all have been passed over, the one that has waited longest gets another turn.
	s.unanswered = s.unanswered[max(0, len(s.unanswered)-len(boxes)+1):]
	rank := func(m roster.Member) int {
		switch link := o.cfg.Net.Link(m.Box); {
		case m.Box == o.cfg.Net.Self().Box:
			return rankSelf
		case slices.Contains(s.unanswered, m.Box):
			return rankUnanswered
		case link.Suspect:
			return rankSuspected
		case m.Box == s.delegate:
			return rankLastDelegate
		case link.Warm:
			return rankConnected
		}
		return rankUnconnected
	}
	return slices.MinFunc(boxes, func(a, b roster.Member) int { return cmp.Compare(rank(a), rank(b)) }).Box
}

func (o *Overview) askHistory(s *site) {
	o.mu.Lock()
	delegate := s.delegate
	due := s.delegate != "" && time.Since(s.hourAsked) >= historyEvery
	if due {
		s.hourAsked = time.Now()
	}
	o.mu.Unlock()
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), siteTimeout)
	defer cancel()
	var hour tally.Hour
	if said, _, err := call[tally.Hour](ctx, o.cfg.Net, delegate, peer.KindSiteHistory, nil); err == nil {
		hour.Add(said, 0) // which bounds it
		o.mu.Lock()
		defer o.mu.Unlock()
		s.hour = hour
		s.hourHeard = time.Now()
	}
}
