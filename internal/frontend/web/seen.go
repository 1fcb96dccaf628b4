package web

import (
	"context"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// An answer at a site shows the client more than a version: it shows where the path leads.
// So cookies and tags also keep the site's number, and a box that has yet to reach that must refuse.

// siteKey is the key under which a cookie keeps its site's number. No object has it, since names are UTF-8.
const siteKey = "\xfd"

// boundBySite holds a read back at a box that lacks a site's number that the client has seen. position is the box's.
// At any other box it leaves the query alone, since that number says nothing of which versions the client has had.
func (fe *Frontend) boundBySite(a *ask, l *lookup, position object.Version) {
	if a.site.Bucket == "" {
		return
	}
	bound := func(seen object.Version) {
		if seen > position || fe.isSiteLost(&a.site, seen) {
			l.query.MinPosition = max(l.query.MinPosition, seen)
		}
	}
	bound(a.taggedRouting())
	bound(l.jar.Host())
	// A file is served at its own path whatever the number. What can take its place is noted by its name, its release or the host name.
	isOwnFile := a.target.Kind == site.Own && !a.site.IsFolder(a.path)
	if l.proof.Cookies != "" && !isOwnFile {
		bound(notedNumber(a, l.jar))
	}
}

// notedNumber is the site's number in a client's cookies. Those of earlier builds have the path's rule, and the index, under keys of their own.
func notedNumber(a *ask, jar *session.Jar) object.Version {
	top := strings.IndexByte(a.path, '/') + 1
	rule := a.path[:top] + strings.ReplaceAll(a.path[top:], "/", "\xfe") + "\xfe"
	var q api.Query
	for _, key := range [...]string{siteKey, rule, "\xfc"} {
		q.Name = object.Name(a.site.Name(key))
		jar.Bound(&q)
	}
	return max(q.MinPosition, q.MinVersion)
}

// errUnknownHost refuses a client that has read a site at a host name which stands for none at this box.
var errUnknownHost = object.Refuse(object.NotNow, "this client has read a site at this host name, which this box has not heard of, or which was given up when the ledger was recovered; try again, or try another box")

// mayBeAtUnknownSite reports whether a client knows better than the box, which takes its path to begin with a bucket.
// If the path is no name, then whatever version the client has had there can only have been a site's.
func (fe *Frontend) mayBeAtUnknownSite(a *ask, jar *session.Jar, position object.Version) bool {
	if a.site.Bucket != "" || a.namesBucket {
		return false
	}
	seen := max(jar.Host(), a.taggedRouting())
	if seen > position || fe.isSiteLost(&a.site, seen) && !sawHostFreed(a, jar, seen) {
		return true
	}
	least, _ := reply.MinVersion(a.minVersion)
	if max(a.tagged(), least) <= position {
		return false
	}
	_, err := object.ParseName(a.path)
	return err != nil
}

// sawHostFreed reports whether a client's host name became no site's at a position. If that was given up, it has lost nothing.
func sawHostFreed(a *ask, jar *session.Jar, position object.Version) bool {
	for _, header := range [...]string{a.seen, a.ifNoneMatch, a.ifRange, a.ifMatch} {
		for t := range tags(a.network, header) {
			if t.isFreed && t.routed == position {
				return true
			}
		}
	}
	return jar.Seen.HostFreed() == position
}

// awaitHost gives a box that is only a moment behind a client the time to learn what its host name stands for.
func (fe *Frontend) awaitHost(ctx context.Context, a *ask, jar *session.Jar) {
	const catchUpWait = 700 * time.Millisecond // leaves time to refuse within a second
	seen := max(jar.Host(), a.taggedRouting())
	if catalog := fe.cfg.Catalog; seen > catalog.Position() && catalog.Fresh(ctx) {
		ctx, cancel := catalog.WithCatchUpTime(ctx, catchUpWait)
		defer cancel()
		_ = catalog.Confirm(ctx, func() bool { return seen <= catalog.Position() }) // the caller looks at the position
	}
}

var errFullJar = object.Refuse(object.NotNow, "this client has so many cookies that it may have dropped some, and this box is out of touch; try again, or try another box")

// confirmJar holds a client that may have dropped a cookie to the leader's position, unless nothing in its cookies would bear on the read.
func (fe *Frontend) confirmJar(ctx context.Context, l *lookup) error {
	if !l.jar.IsFull() || l.query.Version != 0 || l.resolved.Settings.NoCookie {
		return nil
	}
	if !fe.cfg.Catalog.Fresh(ctx) {
		return errFullJar
	}
	position, err := api.Confirm(ctx, fe.cfg.Catalog)
	l.jar.Confirmed(position)
	l.jar.Bound(&l.query)
	return err
}

// isSiteLost reports whether a forced recovery gave a position up, and the site has had no release or setting since.
func (fe *Frontend) isSiteLost(s *resolve.Site, seen object.Version) bool {
	history := fe.cfg.Network.History
	if seen <= s.Since || history == nil || !history.GivenUp(seen) {
		return false
	}
	return s.Release == nil || s.Release.Number < seen
}

// noteTarget enters in the client's cookie how its path came by an answer: the site's number, and the names that were missing.
func (l *lookup) noteTarget(a *ask) {
	t := &a.target
	hostSince := a.site.HostSince
	if t.Route.Force {
		hostSince = t.Since // it hides a file
	}
	l.jar.Shown.Note(l.query.Name, a.site.QueriesSince)
	noteHost(l.jar, &a.site, hostSince)
	if t.Since > hostSince && t.Since > l.jar.Shown.Position(object.Name(a.site.Name(""))) {
		l.jar.Shown.Note(object.Name(a.site.Name(siteKey)), t.Since)
	}
	if len(t.Passed) == 0 {
		return
	}
	l.jar.Shown.Note(l.query.Name, t.Absence)
	for _, passed := range t.Passed {
		if passed.IsDeleted {
			l.jar.Shown.Note(passed.Name, passed.Version)
		}
	}
}

// noteHost enters in a cookie since when the host name has stood for its bucket, or for none.
func noteHost(jar *session.Jar, s *resolve.Site, since object.Version) {
	jar.Shown.NoteHost(since)
	if s.Bucket == "" && since != 0 {
		jar.Shown.NoteHostFreed(since)
	}
}

// noteAnswer enters a version in the client's cookie.
func (l *lookup) noteAnswer(answer *api.Answer) {
	rec := &answer.Record
	// A file that hasn't changed belongs to the present release too. A stale one is counted only as of its own,
	// or a client that got an old page in a cut would be refused the rest of it.
	l.jar.Shown.NoteRecord(rec)
	if rec.Stored != 0 && !answer.Stale {
		l.jar.Shown.NoteRelease(rec.Name, l.resolved.Settings.Release)
	}
}

// setCookies is for a call, whose service will amend them.
func (l *lookup) setCookies(add adder) { l.setCookiesBeside(add, 0) }

// setCookiesBeside has the client remember what it has now seen, if that is anything new.
// It comes after the answer's other headers, since cookies take only the room that those leave.
func (l *lookup) setCookiesBeside(add adder, otherBytes int) {
	if !l.resolved.Settings.NoCookie {
		addCookies(add, l.jar, otherBytes)
	}
}

func addCookies(add adder, jar *session.Jar, otherBytes int) {
	for _, cookie := range jar.SetCookiesBeside(otherBytes) {
		add("Set-Cookie", cookie)
	}
}

// receiptHeaderBytes is as much as a write's answer has still to be given, apart from its name.
const receiptHeaderBytes = 400

// noteWrite has a publisher read its own writes. A name that is only a bucket and a slash stands for a release.
func (fe *Frontend) noteWrite(w http.ResponseWriter, r *http.Request, name object.Name, version object.Version) {
	at := fe.resolveAs(resolve.Named, r.Host, string(name))
	if at.Settings.NoCookie {
		return
	}
	jar := fe.cfg.Network.For(r.UserAgent()).ParseCookies(r.Header["Cookie"]...)
	jar.Confirmed(max(version, fe.cfg.Catalog.Position()))
	jar.Shown.Note(name, version)
	noteHost(&jar, &at.Host, at.Host.HostSince)
	w.Header()["Set-Cookie"] = jar.SetCookiesBeside(reply.HeaderBytes(w) + len(name) + receiptHeaderBytes)
}
