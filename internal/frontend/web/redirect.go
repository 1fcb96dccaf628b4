package web

import (
	"context"
	"errors"
	"net/http"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// applyRule is for a rule that holds whether or not its path has a file.
func (fe *Frontend) applyRule(ctx context.Context, a *ask, l *lookup) (err error) {
	l.answer.Stale, err = fe.awaitRules(ctx, l.query, l.jar)
	catalog := fe.cfg.Catalog
	l.answer.Stale = l.answer.Stale || catalog.IsUnconfirmed(l.resolved.Settings.Release)
	if err != nil || a.target.Kind == site.Redirect {
		return err
	}
	return &object.Refusal{Reason: object.NotFound, Detail: "the site's rules withhold this path", Stale: l.answer.Stale}
}

// awaitRules stands in for opening a name that is redirected. It refuses whoever could not read the name, and a client
// that has seen a later release, and everyone if the box has been told of one.
// It doesn't ask whether the name exists, so a box that is cut off still redirects.
func (fe *Frontend) awaitRules(ctx context.Context, q api.Query, jar *session.Jar) (stale bool, err error) {
	catalog := fe.cfg.Catalog
	err = catalog.CaughtUp(ctx)
	if err != nil {
		return false, err
	}
	seen := max(q.MinVersion, q.MinPosition)
	var vouching error
	isVouchedFor := false
	if !catalog.Fresh(ctx) || seen > catalog.Position() {
		// The reader knows how long to wait for the ledger, and whether an excerpt has other rules.
		q.OnlySettings = true
		_, vouching = fe.peek(ctx, q)
		isVouchedFor = vouching == nil || isNotFound(vouching)
	}
	if api.AsOutdated(vouching) != nil || fe.excerpt != nil && !isVouchedFor {
		return false, vouching
	}
	err = fe.cfg.Gate.AdmitOnceHeard(ctx, q.Name, q.Proof)
	if err != nil {
		return false, err
	}
	if errors.Is(vouching, object.ErrTooFarBehind) {
		return false, vouching
	}
	if seen > catalog.Position() && !isVouchedFor {
		return false, errNotHeardOf(seen)
	}
	if lost := jar.Lost(q.Name).Release; lost != 0 {
		return false, object.Refuse(object.NotNow, "this client has seen release %d, which was given up when the ledger was recovered; the site must be deployed again", lost)
	}
	return !catalog.Fresh(ctx), nil
}

// goesBackFromRule reports whether another request's excerpt has newer rules than this view, which
// treat a path otherwise whatever files there are.
func (fe *Frontend) goesBackFromRule(a *ask) bool {
	shown := fe.cfg.Gate.Shown(a.site.Bucket).Settings
	if shown == nil {
		return false
	}
	newer := site.Site{Host: a.site.Host}
	newer.Release = &fe.shownReleases.Of(fe.cfg.Catalog, a.site.Bucket, shown.Release, shown.Rules).Release
	was := a.site.Route(a.path)
	now := newer.Route(a.path)
	return was != now && (was.AlwaysApplies() || now.AlwaysApplies())
}

func errNotHeardOf(seen object.Version) error {
	return object.Refuse(object.NotNow, "this box has not yet heard of version %d; try again, or try another box", seen)
}

// queryFor is the part of the request's query that a redirect passes on. No link goes to a named host, nor anything from a private path.
func (a *ask) queryFor(host string, isPrivate bool) string {
	switch {
	case host == "":
		return a.rawQuery
	case isPrivate:
		return ""
	}
	return withoutParameters(a.rawQuery, func(name string) bool { return name == private.Parameter })
}

// sendRedirect has browsers ask again each time, even for a 301, or a rollback could not take it back.
func (fe *Frontend) sendRedirect(w http.ResponseWriter, add adder, a *ask, l *lookup) {
	if a.target.Kind == site.Slash {
		l.noteAnswer(&l.answer)
	} else {
		l.jar.Shown.NoteRelease(l.query.Name, l.resolved.Settings.Release)
	}
	l.noteTarget(a)
	to := a.target.Route
	if a.target.Kind == site.Redirect {
		to = a.site.Rules().RouteAsSpelt(a.site.Host, "/"+a.path, a.rawPath)
	}
	isPrivate := fe.cfg.Gate.IsPrivate(a.site.Document(a.path))
	query := to.Query
	if query == "" {
		query = withParameter("", a.queryFor(to.Host, isPrivate))
	}
	add("Location", reply.URI(to.Host+to.Path+query+to.Fragment))
	if isPrivate {
		add("Cache-Control", private.CacheControl)
	} else {
		add("Cache-Control", "no-cache")
	}
	if l.answer.Stale {
		add(reply.HeaderStale, "1")
	}
	add("Content-Length", "0")
	addHeaders(add, withoutFileHeaders(a.headers))
	l.setCookiesBeside(add, reply.HeaderBytes(w))
	w.WriteHeader(a.redirectStatus(to.Status))
}
