package locate

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
)

const (
	// SiteFirst is how long the site has to say that it has all of a read's bytes, before the holders are asked too. It is a few of its round trips.
	SiteFirst = 10 * time.Millisecond
	// maxFindsAtOnce bounds the searches for single wants that one FindAll has open.
	maxFindsAtOnce = 32
)

// FindAll is Find for the parts of a large version, and fails unless every one is in reach. However many there are, a box
// is asked about all that it may have in one question, or a few. Only what that leaves unfound is sought by itself.
func (l *Locator) FindAll(ctx context.Context, wants []Want) error {
	pages := slices.Collect(slices.Chunk(wants, MaxWants))
	unfound := make([][]Want, len(pages))
	var asking errgroup.Group
	for i, page := range pages {
		asking.Go(func() error {
			unfound[i] = l.askAboutAll(ctx, page)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	finds, ctx := errgroup.WithContext(ctx)
	finds.SetLimit(maxFindsAtOnce)
	for _, w := range slices.Concat(unfound...) {
		finds.Go(func() error {
			if ctx.Err() != nil {
				return errCalledOff
			}
			_, err := l.Find(ctx, w)
			return err
		})
	}
	return finds.Wait()
}

// askAboutAll asks the site, then one holder of each want, and then all who may have one. It lists those that nobody has.
func (l *Locator) askAboutAll(ctx context.Context, wants []Want) (unfound []Want) {
	s := l.newSearch(ctx, wants, inSite, l.Liveness.Ago(version.EvidenceLife))
	defer s.cancel()
	s.needsAll = true
	s.askAllKnown()
	s.wait(SiteFirst)
	s.scope = likely
	s.askOneHolderOfEach()
	s.wait(l.Liveness.Patience() / 4)
	s.askAllKnown()
	s.wait(l.Liveness.Patience()/2 + s.jam(time.Now()))
	s.askTrustedHolders(true)
	s.wait(0)
	for i, w := range wants {
		switch {
		case !s.found(i):
			unfound = append(unfound, w)
		case w.Span.Length == w.Record.Size:
			l.vouched.Add(w.Record.Version, time.Now())
		}
	}
	return unfound
}

// askOneHolderOfEach asks few boxes, since each may cost a dial.
func (s *search) askOneHolderOfEach() {
	about := map[roster.Box][]int{}
	ease := func(box roster.Box) int {
		switch {
		case box == s.self.Box || !s.InGoodStanding(box):
			return 0
		case about[box] != nil:
			return 3
		case s.isConnected(box):
			return 2
		}
		return 1
	}
	for _, i := range s.sought() {
		holders := s.Holders(s.wants[i].Record)
		if len(holders) == 0 {
			continue
		}
		if box := slices.MaxFunc(holders, func(a, b roster.Box) int { return ease(a) - ease(b) }); ease(box) > 0 {
			about[box] = append(about[box], i)
		}
	}
	for box, indexes := range about {
		s.put(box, indexes, 0)
	}
}
