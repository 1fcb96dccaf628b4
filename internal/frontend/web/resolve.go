package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// maxResolutions bounds how often one read begins again. Each time takes a change that bears on its path.
const maxResolutions = 8

var errUnsettled = object.Refuse(object.NotNow, "what this path stands for kept changing during the read; try again")

// find opens what a read is of. The box may catch up meanwhile, and if the path then leads elsewhere, it begins again.
func (fe *Frontend) find(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup) error {
	position := fe.cfg.Catalog.Position()
	at := fe.siteOf(a)
	target := fe.resolve(&at, a, from, l)
	for range maxResolutions {
		a.site = at
		a.target = target
		if target.Kind == site.Call && a.passesCallsOn {
			return errIsCall
		}
		err := fe.open(ctx, w, a, from, l, position)
		isLent := l.lent.learn(a, err)
		// An entry's records can be read a moment before the position moves, and must go with its rules.
		now := fe.cfg.Catalog.Position()
		mustRepeat := l.jar.Recheck() || now != position && errors.Is(err, errUnknownHost)
		if now == position && l.answer.Record.Version <= position && !isLent && !mustRepeat {
			return err
		}
		position = now
		at = fe.siteOf(a)
		was := target
		target = fe.resolve(&at, a, from, l)
		isOwnFile := err == nil && a.target.Kind == site.Own && len(a.target.Passed) == 0
		if at == a.site && (isOwnFile || target.Equal(&was)) && !mustRepeat {
			return err
		}
		discard(&l.answer)
		l.answer = api.Answer{}
	}
	return errUnsettled
}

// resolve says where a read's path leads, as far as its client may be told.
func (fe *Frontend) resolve(at *hosted, a *ask, from source, l *lookup) site.Target {
	if a.isWrite {
		return at.ResolveWrite(a.path)
	}
	wantsPage := func() bool { return acceptsHTML(from.Joined("Accept", ",")) }
	target := at.Resolve(a.path, wantsPage, func(name object.Name) site.File { return fe.look(name, l) })
	target.Passed = slices.DeleteFunc(target.Passed, func(f site.File) bool { return fe.isHidden(f.Name, l) })
	if target.Kind == site.Call {
		return target
	}
	if _, isCall := target.Route.Call(at.Bucket); isCall || target.Kind == site.Slash {
		call, isCall := at.CallBy(at.Route(a.path))
		if isCall && fe.isWritable(target.Name) {
			return call
		}
	}
	if target.Kind == site.Own || target.Kind == site.Redirect {
		return target
	}
	// A link that covers the fallback and not the route must not learn whether the route exists. Reading that refuses it.
	own := at.Own(a.path)
	if fe.isHidden(own.Name, l) {
		return own
	}
	// A rule that leads to a hidden name is refused, whether or not that exists.
	if rewritten, isRewritten := at.Rewritten(&target); isRewritten && fe.isHidden(rewritten.Name, l) {
		return rewritten
	}
	return target
}

func (fe *Frontend) isHidden(name object.Name, l *lookup) bool {
	return fe.cfg.Gate.Admit(name, l.proof) != nil
}

// look finds a name in the catalogue. What the box has been lent overrules that. It exists too if the client has seen it at a position that was given up.
// One that the client may not read has never existed, so nothing in an answer can depend on it.
func (fe *Frontend) look(name object.Name, l *lookup) site.File {
	rec, known := fe.cfg.Catalog.Newest(name)
	if fe.isHidden(name, l) { // by settings that are at least as new as the record
		return site.File{Name: name}
	}
	lent := l.lent[name]
	if lent.IsDeleted && lent.Version > rec.Version {
		return lent
	}
	f := site.File{Name: name, Version: rec.Version}
	if known && !rec.Deleted {
		f.Exists = true
		f.Stored = rec.Stored
		f.IsPulled = rec.Origin != nil
		return f
	}
	seen := api.Query{Name: name}
	l.jar.Lost(name).Bound(&seen)
	f.Exists = lent.Exists || rec.Version < seen.MinVersion
	f.IsDeleted = known && !f.Exists
	if !known {
		f.Version = fe.cfg.Catalog.Forgotten(name)
	}
	return f
}

// acceptsHTML takes no wildcard for an answer: a script that is missing must get 404, and not a page.
func acceptsHTML(accept string) bool {
	weight, _ := weightOf(accept, "text/html")
	return weight > 0
}

// open fills in the lookup's query and answer, for a.site and a.target. position is the box's in the ledger.
func (fe *Frontend) open(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup, position object.Version) (err error) {
	host := fe.hostOf(a)
	a.presentMark = host.headersMark
	a.headersMark = a.presentMark
	if host.setsEncoding && hasHeader(a.headersBy(host.Rules(), false), "Content-Encoding") {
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
		if !fe.cfg.Catalog.Fresh(ctx) && a.site.Bucket == "" && object.IsHostName(a.site.Host) {
			_, _ = fe.peek(ctx, api.Query{Name: "any/name", OnlySettings: true}) // an opinion tells of new host names
		}
		return err
	}
	fe.tellOrigin(a, &l.query)
	l.query.ByOtherPath = a.target.IsFile() && (a.target.Kind != site.Own || a.site.IsFolder(a.path))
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
	if fe.restsOnDoubt(&a.target) {
		err = markStale(&l.answer, err)
	}
	return err
}

// restsOnDoubt reports whether a recovery may have given up a name that a path has passed over.
func (fe *Frontend) restsOnDoubt(t *site.Target) bool {
	return slices.ContainsFunc(t.Passed, func(f site.File) bool {
		newest, _ := fe.cfg.Catalog.Newest(f.Name)
		return fe.cfg.Catalog.IsUnconfirmed(newest.Version)
	})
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
		if !passed.Exists && passed.Name != name {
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
		return api.Answer{}, &api.PublishedError{Name: name}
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
