package web

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A release's rules are in the ledger, in the entry that makes the release. So a box has them whenever it has
// the release, and needs no other box to apply them. They hold at the bucket's host names, which they have to themselves.

// parsedRules keeps the latest rules of each bucket that has had any, so that no read but the first parses them.
type parsedRules struct{ byBucket sync.Map }

// siteRules are a release's rules, ready for use.
type siteRules struct {
	files object.RuleFiles
	// rules are nil if the release has none.
	rules *rules.Rules
	// headersMark stands for the text of _headers, and is empty if there is none.
	headersMark string
}

// of knows the rules by their text. A position wouldn't do, since two histories may have one for different releases.
func (p *parsedRules) of(bucket string, stored *object.SiteRules) *siteRules {
	if stored == nil || stored.RuleFiles == (object.RuleFiles{}) {
		return &noRules
	}
	entry, _ := p.byBucket.Load(bucket)
	known, ok := entry.(*siteRules)
	if ok && known.files == stored.RuleFiles {
		return known
	}
	parsed := &siteRules{files: stored.RuleFiles, headersMark: markOf(stored.Headers)}
	parsed.rules, _ = rules.Parse(stored.RuleFiles, nil) // the deploy has checked them
	p.byBucket.Store(bucket, parsed)
	return parsed
}

var noRules siteRules

// applyRoute looks the path up in _redirects. A rewrite takes the fallback's place, since it too yields to a file that exists.
func (a *ask) applyRoute() {
	a.redirect = nil
	a.isRewritten = false
	a.isRewrittenToFolder = false
	if a.site.rules == nil {
		return
	}
	route := a.site.rules.Route("/" + a.path)
	switch route.Status {
	case 0:
	case rules.Rewrite:
		path, _ := url.PathUnescape(route.Path)
		name, err := object.ParseName(a.site.document(strings.TrimPrefix(path, "/")))
		if err == nil {
			a.fallback = name
			a.isRewritten = true
			a.isRewrittenToFolder = strings.HasSuffix(path, "/")
		}
	default:
		a.redirect = new(route)
	}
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
		// The reader knows how long to wait for the ledger, and whether the box has been lent the word that its rules still hold.
		q.Peek = true
		q.OnlySettings = true
		q.Span = func(object.Record) object.Span { return object.Span{} }
		_, vouching = fe.cfg.Reader.Open(ctx, q)
		isVouchedFor = vouching == nil || isNotFound(vouching)
	}
	err = fe.cfg.Gate.Admit(q.Name, q.Proof)
	if err != nil {
		return false, err
	}
	if errors.Is(vouching, object.ErrTooFarBehind) {
		return false, vouching
	}
	if seen > catalog.Position() && !isVouchedFor {
		return false, object.Refuse(object.NotNow, "this box has not yet heard of version %d; try again, or try another box", seen)
	}
	if lost := jar.Lost(q.Name).Release; lost != 0 {
		return false, object.Refuse(object.NotNow, "this client has seen release %d, which was given up when the ledger was recovered; the site must be deployed again", lost)
	}
	return !catalog.Fresh(ctx), nil
}

// sendRedirect has browsers ask again each time, even for a 301, or a rollback could not take it back.
func (fe *Frontend) sendRedirect(w http.ResponseWriter, add adder, a *ask, stale bool) {
	to := a.redirect
	isPrivate := fe.cfg.Gate.IsPrivate(a.site.bucket)
	query := to.Query
	mayLeakLink := isPrivate && to.Host != ""
	if query == "" && a.rawQuery != "" && !mayLeakLink {
		query = "?" + a.rawQuery
	}
	add("Location", to.Host+to.Path+query+to.Fragment)
	if isPrivate {
		add("Cache-Control", private.CacheControl)
	} else {
		add("Cache-Control", "no-cache")
	}
	if stale {
		add(reply.HeaderStale, "1")
	}
	add("Content-Length", "0")
	addHeaders(add, withoutFileHeaders(a.headers))
	w.WriteHeader(a.redirectStatus(to.Status))
}

// openNotFoundPage opens the page that goes with a 404, if the reader is a browser and the page can be had.
func (fe *Frontend) openNotFoundPage(ctx context.Context, a *ask, from source, missing api.Query, jar *session.Jar) (api.Answer, bool) {
	if !a.site.hasNotFoundPage || a.site.fallback != "" || !acceptsHTML(from.Joined("Accept", ",")) {
		return api.Answer{}, false
	}
	q := api.Query{
		Name:        object.Name(a.site.name(object.NotFoundPage)),
		MinPosition: missing.MinPosition,
		Encoding:    a.encoding,
		Peek:        a.head,
		Proof:       missing.Proof,
	}
	jar.Bound(&q)
	page, err := fe.cfg.Reader.Open(ctx, q)
	if err == nil {
		err = fe.useOwnHeaders(a, &page, page.Private)
		a.headers = without(a.headers, isCORSHeader)
	}
	return page, err == nil
}

// sendNotFoundPage is a refusal with another body. Its version is the deletion's, if any, and never the page's.
func sendNotFoundPage(w http.ResponseWriter, add adder, a *ask, page *api.Answer, refusal *object.Refusal) {
	if refusal.Version != 0 {
		add(reply.HeaderVersion, reply.Decimal(refusal.Version))
	}
	if refusal.Stale {
		add(reply.HeaderStale, "1")
	}
	if page.Encoding != object.Plain {
		add("Content-Encoding", string(page.Encoding))
	}
	add("Content-Type", page.Record.Type())
	add("Content-Length", strconv.FormatInt(page.Span.Length, 10))
	add("Cache-Control", "no-store")
	addHeaders(add, withoutFileHeaders(a.headers))
	w.WriteHeader(http.StatusNotFound)
	reply.Body(w, page)
}

// hostOf is the site whose _headers a read gets. A signed path gets its key's, or it would be a way round the site's policy.
func (fe *Frontend) hostOf(a *ask) site {
	if a.namesBucket {
		return fe.siteAt(a.host)
	}
	return a.site
}

// headersOf gives what the present _headers add to a read's answer.
func (fe *Frontend) headersOf(a *ask, isPrivate bool) []rules.Header {
	return a.headersBy(fe.hostOf(a).rules, isPrivate)
}

// headersBy gives what some rules, which may be nil, add to a read's answer.
func (a *ask) headersBy(from *rules.Rules, isPrivate bool) []rules.Header {
	if from == nil {
		return nil
	}
	path := a.path
	if a.namesBucket {
		path = object.Name(path).Key()
	}
	headers := from.Headers("/" + path)
	if isPrivate {
		return without(headers, private.SpeaksToCaches)
	}
	return headers
}

// useOwnHeaders is for a release's file that stands in for a later version. A policy that lists the later one's scripts would
// break it, so it goes with the _headers of its own release. If those are forgotten, it is closed and refused.
func (fe *Frontend) useOwnHeaders(a *ask, answer *api.Answer, isPrivate bool) error {
	rec := &answer.Record
	if !answer.Stale || rec.Stored == 0 {
		return nil
	}
	bucket := fe.hostOf(a).bucket
	newest, _ := fe.cfg.Catalog.Newest(rec.Name)
	if bucket == "" || newest.Version <= rec.Version {
		return nil
	}
	text, known := fe.cfg.Catalog.HeadersOf(bucket, rec.Version)
	if !known {
		discard(answer)
		return object.Refuse(object.NotNow, "only version %d of %s can be reached from this box, and the headers that went with it are no longer known; try again, or try another box", rec.Version, rec.Name)
	}
	own := fe.formerRules.of(bucket, &object.SiteRules{RuleFiles: object.RuleFiles{Headers: text}})
	a.headers = a.headersBy(own.rules, isPrivate)
	a.headersMark = own.headersMark
	return nil
}

// withoutFileHeaders is for an answer that is not the path's file. A 404 that was kept for a year would hide the file when it came.
func withoutFileHeaders(headers []rules.Header) []rules.Header {
	return without(headers, func(name string) bool {
		return speaksOfLifetime(name) || name == "Content-Type" || name == "Content-Disposition"
	})
}

func speaksOfLifetime(name string) bool { return private.SpeaksToCaches(name) || name == "Expires" }

func without(headers []rules.Header, unwanted func(name string) bool) []rules.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(h rules.Header) bool { return unwanted(h.Name) })
}

func addHeaders(add adder, headers []rules.Header) {
	for _, h := range headers {
		if h.Name == "Access-Control-Expose-Headers" {
			h.Value += "," + reply.OwnHeaders
		}
		add(h.Name, h.Value)
	}
}

// sets reports whether the site's rules give a header, in which case the box's own, or the publisher's, is left out.
func (a *ask) sets(name string) bool {
	return slices.ContainsFunc(a.headers, func(h rules.Header) bool { return strings.EqualFold(h.Name, name) })
}
