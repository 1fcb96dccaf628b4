package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// find opens what a read is of, and gives the Frontend of the view that it went by. It resolves
// the request again if the box turns out to be behind, or catches up and the path then leads elsewhere.
func (fe *Frontend) find(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup) (by *Frontend, err error) {
	by = fe
	encoding := a.encoding
	for range api.MaxResolutions {
		by.resolve(&l.resolved, a, from, l)
		a.site = l.resolved.Site
		a.target = l.resolved.Target
		a.encoding = encoding
		if a.target.Kind == site.Call && a.passesCallsOn {
			return by, errIsCall
		}
		err = by.open(ctx, w, a, from, l)
		mustRepeat := l.jar.Recheck()
		if outdated := api.AsOutdated(err); outdated != nil {
			by = fe.by(outdated.Excerpt)
		} else if !mustRepeat && by.stillLeadsThere(a, from, l, err) {
			return by, err
		}
		discard(&l.answer)
		l.answer = api.Answer{}
		l.spent = time.Since(l.began)
	}
	return by, new(api.Outdated)
}

// resolve says what a read is of.
func (fe *Frontend) resolve(r *resolve.Result, a *ask, from source, l *lookup) {
	q := resolve.Request{Way: resolve.Read, Host: api.HostIn(a.host), Path: a.path, RawPath: a.rawPath, RawQuery: a.rawQuery}
	if a.namesBucket {
		q.Way = resolve.Named
	} else if a.isWrite {
		q.Way = resolve.Call
	}
	*r = resolve.Result{}
	r.Resolve(fe.cfg.Catalog, fe.releases, q, resolve.Client{
		WantsPage: func() bool { return acceptsHTML(from.Joined("Accept", ",")) },
		IsHidden:  func(name object.Name) bool { return fe.cfg.Gate.Admit(name, l.proof) != nil },
		Lost: func(name object.Name) object.Version {
			seen := api.Query{Name: name}
			l.jar.Lost(name).Bound(&seen)
			return seen.MinVersion
		},
	})
}

// stillLeadsThere reports whether a read that has ended with err was resolved as it would be now.
func (fe *Frontend) stillLeadsThere(a *ask, from source, l *lookup, err error) bool {
	return !l.resolved.MayBeOutdated(fe.cfg.Catalog, l.answer.Record.Version) || fe.resolvesAlike(a, from, l, err)
}

// resolvesAlike is apart from stillLeadsThere for its large frame.
func (fe *Frontend) resolvesAlike(a *ask, from source, l *lookup, err error) bool {
	var now resolve.Result
	fe.resolve(&now, a, from, l)
	isOwnFile := err == nil && a.target.Kind == site.Own && len(a.target.Passed) == 0
	isSameWay := isOwnFile || now.Target.Equal(&l.resolved.Target)
	return isSameWay && now.IsAtSameSite(&l.resolved) && !errors.Is(err, errUnknownHost)
}

// acceptsHTML takes no wildcard for an answer: a script that is missing must get 404, and not a page.
func acceptsHTML(accept string) bool {
	weight, _ := weightOf(accept, "text/html")
	return weight > 0
}

// open fills in the lookup's query and answer, for what it has resolved.
func (fe *Frontend) open(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup) (err error) {
	host := &l.resolved.Host
	if l.resolved.IsForeign {
		return api.RefuseForeign(ctx, fe.cfg.Reader, fe.cfg.Catalog, &api.Query{Host: host.Host, Excerpt: fe.excerpt}, object.Name(a.path).Bucket())
	}
	position := l.resolved.Position
	a.presentMark = host.HeadersMark
	a.headersMark = a.presentMark
	if host.SetsEncoding && hasHeader(a.headersBy(host.Rules(), false), "Content-Encoding") {
		a.encoding = object.Plain // the file is compressed already
	}
	name := a.target.Name
	if a.target.Kind != site.Own && a.target.Kind != site.Call {
		name = a.site.Document(a.path)
	}
	l.query, err = a.query(string(name), l.jar)
	if fe.mayBeAtUnknownSite(a, l.jar, position) {
		fe.awaitHost(ctx, a, l.jar)
		err = errUnknownHost
	}
	if err != nil {
		// The path may make sense at a host name that the box has yet to hear of, so catch up before refusing it.
		l.query = api.Query{}
		err = cmp.Or(fe.cfg.Catalog.CaughtUp(ctx), err)
		if !fe.cfg.Catalog.Fresh(ctx) && object.IsHostName(host.Host) {
			return cmp.Or(fe.checkView(ctx, a.host, "", l.proof), err)
		}
		return err
	}
	fe.resolved(&l.query, a.host)
	l.query.Spent = l.spent
	if l.query.Patience > 0 {
		l.query.Patience = max(l.query.Patience-l.spent, time.Millisecond)
	}
	fe.tellOrigin(a, &l.query)
	if a.target.ErrorPage != "" {
		l.query.StandsFor = []object.Name{a.target.ErrorPage}
	}
	err = fe.confirmJar(ctx, l)
	fe.boundBySite(a, l, position)
	if l.proof.Cookies != "" && l.query.Version == 0 && (fe.cfg.Gate.IsPrivate(a.target.Name) || fe.hasPassedPrivate(&a.target)) {
		l.jar.BoundPrivate(&l.query)
	}
	l.query.Proof = l.proof
	if a.takesInterims() {
		l.query.Interim, _ = w.(api.Interim)
	}
	reply.Speculative(w, &l.query, position)
	switch {
	case err != nil:
	case a.target.Kind == site.Own && len(a.target.Passed) > 0: // a dropped index, which yields to any of those
		l.answer, err = fe.cfg.Reader.Open(ctx, inPlace(l.query, a.target.Name, a, l))
	case a.target.Kind == site.Own:
		l.answer, err = fe.cfg.Reader.Open(ctx, l.query)
	case a.target.Kind == site.Call:
		err = cmp.Or(fe.confirmCall(ctx, a, l), errIsCall)
	case a.target.Kind == site.Redirect || a.target.Kind == site.Withheld:
		err = fe.applyRule(ctx, a, l)
	default:
		l.answer, err = fe.openInPlace(ctx, a, l)
	}
	if a.site.Bucket != "" && fe.goesBackFromRule(a) && (err == nil || isNotFound(err)) {
		discard(&l.answer)
		l.answer = api.Answer{}
		return object.ErrTooFarBehind
	}
	if l.resolved.IsInDoubt && len(a.target.Passed) > 0 {
		err = markStale(&l.answer, err)
	}
	return err
}

// markStale marks a read's answer, or its 404.
func markStale(answer *api.Answer, err error) error {
	answer.Stale = true
	if !isNotFound(err) {
		return err
	}
	absence := *object.AsRefusal(err)
	absence.Stale = true
	return &absence
}

func (fe *Frontend) hasPassedPrivate(t *site.Target) bool {
	return slices.ContainsFunc(t.Passed, func(f site.File) bool { return fe.cfg.Gate.IsPrivate(f.Name) })
}

// openInPlace answers a path that has no file of its own, as far as the catalogue knows.
func (fe *Frontend) openInPlace(ctx context.Context, a *ask, l *lookup) (api.Answer, error) {
	own := l.query
	if a.target.Kind == site.Fallback {
		l.jar.BoundByAddress(&own, a.target.Name, a.least)
		l.jar.BoundByAddress(&own, a.target.Name, a.taggedAsPage())
	}
	isLostPage := own.SawLost && a.target.Deletion < own.MinVersion
	if isLostPage {
		a.target = a.site.Own(a.path)
		return fe.cfg.Reader.Open(ctx, own) // which refuses
	}
	if a.wantsNewerThanStandIn() {
		a.target.Kind = site.Missing
	}
	if a.target.Kind == site.Missing {
		return fe.openMissing(ctx, a, l, own)
	}
	isStale := false
	if a.site.HasOrigin && !a.target.Route.Force {
		answer, err := fe.openMissing(ctx, a, l, own)
		if !isNotFound(err) {
			return answer, err
		}
		isStale = object.AsRefusal(err).Stale
	}
	answer, err := fe.openStandIn(ctx, a, l, own)
	// A box that can't make sure that a route is no object gives the fallback all the same, marked stale, or a cut would refuse every page.
	isRoute := a.target.Kind == site.Fallback && !a.target.Route.Force && !a.site.HasOrigin
	if err == nil && !answer.Stale {
		answer.Stale = isStale || isRoute && !fe.confirmAbsent(ctx, own)
	}
	return answer, err
}

// inPlace is a query for one of a target's names. What the client has seen at this address may have been of any
// that it passed, so that bounds the ledger's position, and news of any of them bears on the read.
func inPlace(q api.Query, name object.Name, a *ask, l *lookup) api.Query {
	for _, passed := range a.target.Passed {
		q.Name = passed.Name
		l.jar.Bound(&q)
		if passed.Name != name {
			q.StandsFor = append(q.StandsFor, passed.Name)
		}
	}
	q.Name = name
	q.MinPosition = max(q.MinPosition, q.MinVersion)
	q.MinVersion = a.least
	q.SawLost = false
	l.jar.Bound(&q)
	return q
}

// openMissing makes sure of a 404. An origin may have the name after all, and then that is the target.
func (fe *Frontend) openMissing(ctx context.Context, a *ask, l *lookup, own api.Query) (api.Answer, error) {
	name := own.Name
	if rewritten, isRewritten := a.site.Rewritten(&a.target); isRewritten && a.target.Route.Force {
		name = rewritten.Name // the path's own file, if it has one, is hidden
	}
	q := inPlace(own, name, a, l)
	number, isSatisfied := fe.numberOfAbsence(a, q.Patience)
	if isSatisfied {
		q.MinVersion = 0
	}
	target := a.target
	a.target = a.site.Own(a.path)
	q.Span = a.span()
	answer, err := fe.cfg.Reader.Open(ctx, q)
	if err == nil && name != own.Name {
		discard(&answer)
		return api.Answer{}, &api.Outdated{Excerpt: fe.excerpt} // it has just been published
	}
	if !isNotFound(err) {
		return answer, err
	}
	a.target = target
	absence := *object.AsRefusal(err)
	absence.Version = max(absence.Version, number)
	return answer, &absence
}

// openStandIn opens a page or a fallback.
func (fe *Frontend) openStandIn(ctx context.Context, a *ask, l *lookup, own api.Query) (api.Answer, error) {
	q := inPlace(own, a.target.Name, a, l)
	if a.target.Kind == site.Slash {
		q.MinVersion = 0 // a redirect has no version
		return fe.peek(ctx, q)
	}
	if fe.isOutranked(a, &q) {
		return api.Answer{}, errOutranked
	}
	return fe.cfg.Reader.Open(ctx, q)
}

// confirmAbsent makes as sure that a name doesn't exist as a 404 does. It may have been published a moment ago.
func (fe *Frontend) confirmAbsent(ctx context.Context, q api.Query) bool {
	q.Patience = 0
	q.MinPosition = max(q.MinPosition, q.MinVersion)
	q.MinVersion = 0
	_, err := fe.peek(ctx, q)
	return isNotFound(err)
}

// peek asks what a read would answer. Asking for no bytes keeps the reader from looking for a copy.
func (fe *Frontend) peek(ctx context.Context, q api.Query) (api.Answer, error) {
	q.Peek = true
	q.Span = func(object.Record) object.Span { return object.Span{} }
	return fe.cfg.Reader.Open(ctx, q)
}

func isNotFound(err error) bool { return err != nil && object.AsRefusal(err).Reason == object.NotFound }
