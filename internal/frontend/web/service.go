package web

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// errIsCall ends a read whose path the site's _redirects lead to a service. Its answer is still to be made.
var errIsCall = errors.New("this path leads to a service, which can't be called now; try again")

// mayBeCall reports whether a request that is no read could be for a service at a site's own path. A publisher's write is for the file there.
func mayBeCall(r *http.Request, path string) bool {
	isWrite := r.Method == http.MethodPut || r.Method == http.MethodDelete
	isPublishers := isWrite && access.HasCredential(first(r.Header, "Authorization"))
	return !isGetOrHead(r.Method) && !isPublishers && !strings.HasPrefix(path, "-/")
}

// confirmCall makes sure of all that a path's leading to a service rests on: the rules, and the absence of each name that was passed.
// As with a fallback, a box that can't make sure of an absence goes ahead, marked stale, unless the client knows better.
func (fe *Frontend) confirmCall(ctx context.Context, a *ask, l *lookup) (err error) {
	q := inPlace(l.query, l.query.Name, a, l)
	l.answer.Stale, err = fe.awaitRules(ctx, q, l.jar)
	if err != nil || len(a.target.Passed) == 0 {
		return err
	}
	if !l.answer.Stale {
		_, unconfirmed := api.Confirm(ctx, fe.cfg.Catalog)
		l.answer.Stale = unconfirmed != nil
	}
	if q.MinPosition > fe.cfg.Catalog.Position() {
		return errNotHeardOf(q.MinPosition)
	}
	return nil
}

// showRoute has a client remember that its path leads to a service, or that it leads to none.
func (fe *Frontend) showRoute(add adder, a *ask, l *lookup) {
	l.query.Name = a.site.Document(a.path)
	l.noteTarget(a)
	l.setCookies(add)
}

// beginCall gives a service's answer the headers that say how its path led there.
func (fe *Frontend) beginCall(add adder, a *ask, l *lookup) {
	fe.showRoute(add, a, l)
	// The service's own version may be below that of a file that the path used to have.
	add(reply.HeaderRerouted, reply.Decimal(max(a.target.Since, a.target.Absence)))
	if l.answer.Stale {
		add(reply.HeaderStale, "1")
	}
}

// callByRule has a service answer a request that is no read, if the site's _redirects lead its path to one.
func (fe *Frontend) callByRule(w http.ResponseWriter, r *http.Request, path string) (isAnswered bool) {
	if r.Method == http.MethodOptions { // a preflight has no cookies, and no effect
		at := fe.resolveAs(resolve.Literal, r.Host, path).Site
		return fe.call(w, r, &at, new(api.Routing))
	}
	err := fe.readOrCall(w, r, path)
	if err == nil {
		return true
	}
	if err == errIsCall || object.AsRefusal(err).Reason != object.NotNow { // any other refusal is the method's own to give
		return false
	}
	reply.Problem(w, err)
	reply.Linger(w, r, err)
	return true
}

// replayAtPath gives the retry of a call its first answer, though the site's rules no longer lead its path to a service.
func (fe *Frontend) replayAtPath(w http.ResponseWriter, r *http.Request, path string) (isAnswered bool) {
	isRead := isGetOrHead(r.Method) && !strings.HasPrefix(path, "-/")
	if first(r.Header, api.HeaderIdempotencyKey) == "" || fe.cfg.Services == nil || !isRead && !mayBeCall(r, path) {
		return false
	}
	at := fe.siteAt(r.Host)
	if _, hasRule := calledBy(&at, r); at.Bucket == "" || isRead && hasRule {
		return false
	}
	routing := &api.Routing{URI: r.URL.RequestURI(), HasNoRule: true}
	call := r.WithContext(api.WithRouting(r.Context(), routing))
	call.URL = &url.URL{Path: "/-/run/" + string(api.UnknownService(at.Bucket)), RawQuery: r.URL.RawQuery}
	fe.cfg.Services.ServeHTTP(w, call)
	return !routing.IsOutdated
}

// readOrCall resolves a path, and answers with what that leads to. It begins again if a service turns out to be of a later release than its rule.
func (fe *Frontend) readOrCall(w http.ResponseWriter, r *http.Request, path string) error {
	for range api.MaxResolutions {
		a := ask{path: path, rawQuery: r.URL.RawQuery, isWrite: !isGetOrHead(r.Method)}
		err := fe.serveRead(w, r, &a)
		if err != errIsCall {
			return err
		}
		routing := &api.Routing{Release: a.site.Release.Number}
		if !fe.call(w, r, &a.site, routing) {
			return err
		}
		if !routing.IsOutdated {
			return nil
		}
		for _, name := range [...]string{"Set-Cookie", reply.HeaderRerouted, reply.HeaderStale} {
			w.Header().Del(name)
		}
	}
	return new(api.Outdated)
}

// call hands a request to the service that a site's rules lead it to, and reports whether there is one.
func (fe *Frontend) call(w http.ResponseWriter, r *http.Request, at *resolve.Site, routing *api.Routing) bool {
	target, isCall := calledBy(at, r)
	if !isCall || fe.cfg.Services == nil {
		return false
	}
	routing.URI = r.URL.RequestURI()
	call := r.WithContext(api.WithRouting(r.Context(), routing))
	call.URL = target
	least, _ := reply.MinVersion(first(r.Header, reply.HeaderMinVersion))
	if least != 0 && least <= (&ask{network: fe.cfg.Network}).highest(first(r.Header, reply.HeaderSeen)) {
		call.Header = r.Header.Clone()
		call.Header.Del(reply.HeaderMinVersion) // it is a file's, and the box has reached it
	}
	fe.cfg.Services.ServeHTTP(w, call)
	r.Body = call.Body
	return true
}

// calledBy gives the URL of the service that a site's rules lead a request to.
func calledBy(at *resolve.Site, r *http.Request) (target *url.URL, isCall bool) {
	if at.Rules() == nil {
		return nil, false
	}
	route := at.Rules().RouteAsSpelt(at.Host, r.URL.Path, r.URL.EscapedPath())
	called, isCall := route.Call(at.Bucket)
	if !isCall {
		return nil, false
	}
	target = &url.URL{RawPath: "/-/run/" + called}
	target.Path, _ = url.PathUnescape(target.RawPath) // the rules have escaped it
	target.RawQuery = strings.Trim(strings.TrimPrefix(route.Query, "?")+"&"+r.URL.RawQuery, "&")
	return target, true
}
