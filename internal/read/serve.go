package read

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/sys/sleep"
)

// bytesFirst is how long a read that is all start has for its bytes to come, before anyone is asked whether they will. They settle that by coming.
const bytesFirst = 100 * time.Millisecond

// lagTurns is how often those bytes wait for a processor on their way through the site.
const lagTurns = 4

// serve answers with a choice of a.Record, within a limit, or fails with locate.ErrUnreachable.
func (s *seeker) serve(ctx context.Context, q *api.Query, a *api.Answer, c *choice, fresh bool, limit time.Duration) error {
	a.Encoding = c.stored
	if c.decoded {
		a.Encoding = object.Plain
	}
	a.Span = c.span
	a.Source = api.FromBox
	s.isOnBox = !c.decoded && !c.found && s.Locator.OnBox(c.needs.Record, c.needs.Span)
	if err := s.enter(ctx, q, &a.Record, c); err != nil {
		return err
	}
	if c.later.needsOthers() {
		return s.serveParts(ctx, q, a, c, fresh, limit)
	}
	return s.serveStart(ctx, q, a, c, fresh, limit)
}

// serveStart is serve for the stored version in which a choice begins.
func (s *seeker) serveStart(ctx context.Context, q *api.Query, a *api.Answer, c *choice, fresh bool, limit time.Duration) error {
	if s.isOnBox {
		return s.begin(ctx, q, a, c) // a hit needs no timer
	}
	c.needs.Late = c.found && len(c.needs.Also) > 0 && s.Clock.Since(s.began) >= version.ScoutAfter
	if !c.found {
		s.scoutIfLate(ctx, q, &a.Record)
		defer s.keepScoutHome()
	}
	return s.within(ctx, s.began, limit, func(ctx context.Context) error { return s.beginIfInReach(ctx, q, a, c, fresh) })
}

// beginIfInReach won't start on bytes whose first are here and whose last are behind a cut, since headers can't be taken back.
// Making sure costs a round trip, so it is done only where there is a cut to be suspected, or no sign that there is none.
func (s *seeker) beginIfInReach(ctx context.Context, q *api.Query, a *api.Answer, c *choice, fresh bool) (err error) {
	first, end := c.needs.Span.Chunks()
	fetchWillTell := end-first <= 1 && !q.Peek && c.span.Length > 0
	switch {
	case c.found || fetchWillTell:
	case !fresh || s.Locator.AllHoldersSuspect(c.needs.Record) || s.goesByWhole(q, &a.Record):
		c.needs.Also, err = s.Locator.Find(ctx, c.needs)
		if err != nil {
			return err
		}
	case !q.Peek && c.span.Length > 0:
		return s.beginWhileAsking(ctx, q, a, c)
	}
	return s.begin(ctx, q, a, c)
}

// beginWhileAsking is for a fault that the box has yet to notice. It asks about the last bytes while it fetches the first, so that a miss still takes
// one round trip. It does so if it has no recent sign of the holders, or if the version before is in the site, and so is cheap to turn to.
func (s *seeker) beginWhileAsking(ctx context.Context, q *api.Query, a *api.Answer, c *choice) error {
	needs := c.needs
	var older choice
	before, hasOlder := version.Older(bounds(*q), s.known, a.Record)
	hasOlder = hasOlder && s.fillBest(&older, q, &before)
	isUnsure := !s.Locator.LatelyInReach(needs.Record)
	if !hasOlder && !isUnsure {
		return s.begin(ctx, q, a, c)
	}
	isWorthAsking := func(ctx context.Context) bool {
		if isUnsure {
			ctx, cancel := context.WithTimeout(ctx, locate.SiteFirst)
			defer cancel()
			return !s.Locator.InSite(ctx, needs.Record, needs.Span)
		}
		return s.Locator.InSite(ctx, older.needs.Record, older.needs.Span)
	}
	cutOff := make(chan bool, 1)
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	var delay time.Duration
	isAllOfRead := needs.Span == c.span || c.later.manifest != nil && needs.Span.Length == c.span.Length
	if !c.decoded && isAllOfRead && c.span == c.span.Start() {
		delay = bytesFirst + lagTurns*s.Clock.Lag()
		c.needs.AtHand = cancel
	}
	go func() {
		cutOff <- sleep.For(asking, delay) && isWorthAsking(asking) && s.Locator.IsCutOff(asking, needs)
	}()
	err := s.begin(ctx, q, a, c)
	if err != nil || !<-cutOff {
		return err
	}
	return locate.ErrUnreachable
}

// begin fills in an answer's bytes.
func (s *seeker) begin(ctx context.Context, q *api.Query, a *api.Answer, c *choice) error {
	switch {
	case c.span.Length == 0:
		return nil
	case q.Peek:
		a.Source = s.peek(ctx, c)
		return nil
	case c.later.span.Length > 0:
		return s.beginParts(ctx, q, a, c)
	}
	err := s.fetchFirst(ctx, q, a, c)
	if err == nil {
		s.endOnceSaved(a, &c.needs.Record, c.needs.Span)
	}
	return err
}

func (r *Reader) fetchFirst(ctx context.Context, q *api.Query, a *api.Answer, c *choice) error {
	if c.decoded {
		return r.decode(ctx, a, c)
	}
	want := c.needs
	if c.later.manifest == nil {
		want.Span = c.span
	}
	first, source, rest, err := r.Fetcher.Read(ctx, want, q.Patience)
	a.First = first.Data
	a.FirstRef = first.Ref
	a.Source = source
	a.Rest = rest
	return err
}

// discard lets go of an answer's bytes, if it has any.
func discard(a *api.Answer) {
	if a.Rest != nil {
		a.Rest.Close()
	}
	a.First = nil
	a.FirstRef.Release()
	a.Rest = nil
}

// peek finds where a read's first bytes would come from, without moving them.
func (r *Reader) peek(ctx context.Context, c *choice) api.Source {
	start := object.Span{Offset: c.needs.Span.Offset, Length: 1}
	switch {
	case r.Locator.OnBox(c.needs.Record, start):
		return api.FromBox
	case r.Locator.InSite(ctx, c.needs.Record, start):
		return api.FromSite
	}
	return api.FromRemote
}
