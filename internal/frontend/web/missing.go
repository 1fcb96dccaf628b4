package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// sendMissing answers a failed read with the origin's redirect or the site's error page, if it has one. Otherwise it returns err.
func (fe *Frontend) sendMissing(ctx context.Context, w http.ResponseWriter, add adder, a *ask, l *lookup, err error) error {
	a.headers = without(a.headers, isCORSHeader) // a refusal may go without the site's headers
	reply.CORS(add, l.resolved.Settings.CORS, a.origin, a.method())
	refusal := object.AsRefusal(err)
	if errors.Is(err, errOutranked) {
		add(reply.HeaderRerouted, reply.Decimal(fe.rerouted(a)))
	} else if errors.Is(err, api.ErrRerouted) && a.site.QueriesSince != 0 {
		add(reply.HeaderRerouted, reply.Decimal(a.site.QueriesSince))
	}
	// Most of a site's paths are no names once it is gone.
	isSiteGone := a.site.Bucket == "" && a.site.Since != 0 && refusal.Reason == object.Malformed
	if refusal.Reason != object.NotFound && refusal.Redirect == nil && !isDeniedByOrigin(refusal) && !isSiteGone {
		return err
	}
	// A deletion has been seen too, and each kind of client needs something to remember it by.
	// So has the end of a rule, or of a site.
	l.jar.Shown.Note(l.query.Name, refusal.Version)
	l.noteTarget(a)
	if refusal.Version != 0 || a.target.Since != 0 {
		add("Etag", tag{version: refusal.Version, network: a.network.Mark()}.routedSince(a.target.Since).String())
	}
	if refusal.Redirect != nil {
		l.setCookiesBeside(add, reply.HeaderBytes(w)+len(refusal.Redirect.Location)+len(a.rawQuery))
		passRedirectOn(w, add, a, l.query.Name, refusal)
		return nil
	}
	page, found := fe.openErrorPage(ctx, a, l)
	if !found {
		l.setCookiesBeside(add, reply.HeaderBytes(w))
		return err
	}
	l.noteAnswer(&page)
	sendErrorPage(w, add, a, l, &page, refusal)
	return nil
}

// openErrorPage opens the page that goes with a refusal, if there is one and it can be had.
func (fe *Frontend) openErrorPage(ctx context.Context, a *ask, l *lookup) (api.Answer, bool) {
	name, err := object.ParseName(string(a.target.ErrorPage))
	if err != nil {
		return api.Answer{}, false
	}
	q := api.Query{Name: name, MinPosition: l.query.MinPosition, Encoding: a.encoding, Peek: a.head, Proof: l.proof}
	fe.resolved(&q, a.host)
	l.jar.Bound(&q)
	a.sendsErrorPage = true
	headers := a.headersBy(a.site.Rules(), false)
	if hasHeader(headers, "Content-Encoding") {
		q.Encoding = object.Plain // the file is compressed already
	}
	page, err := fe.cfg.Reader.Open(ctx, q)
	if err == nil {
		a.headers = headers
		err = fe.useOwnHeaders(a, l, &page, page.Private)
		a.headers = without(a.headers, isCORSHeader)
	}
	return page, err == nil
}

// sendErrorPage is a refusal with another body. Its version is the deletion's, if any, and never the page's.
func sendErrorPage(w http.ResponseWriter, add adder, a *ask, l *lookup, page *api.Answer, refusal *object.Refusal) {
	if refusal.Version != 0 {
		add(reply.HeaderVersion, reply.Decimal(refusal.Version))
	}
	if refusal.Stale || page.Stale {
		add(reply.HeaderStale, "1")
	}
	if page.Encoding != object.Plain {
		add("Content-Encoding", string(page.Encoding))
	}
	add(reply.HeaderSource, string(cmp.Or(page.Source, api.FromBox))) // by which a client tells it from a proxy's own page
	if !a.sets("Content-Type") {
		add("Content-Type", page.Record.Type())
	}
	add("Content-Length", strconv.FormatInt(page.Span.Length, 10))
	add("Cache-Control", "no-store")
	addHeaders(add, without(a.headers, speaksOfLifetime))
	for name, value := range page.Record.Meta {
		if a.passesOn(name) && !speaksOfLifetime(http.CanonicalHeaderKey(name)) {
			w.Header().Set(name, value)
		}
	}
	l.setCookiesBeside(add, reply.HeaderBytes(w))
	w.WriteHeader(a.target.Status)
	reply.Body(w, page)
}
