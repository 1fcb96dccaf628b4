package web

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/httpd/express"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A source is a request's headers, whichever server parsed them.
type source interface {
	First(name string) string
	Joined(name, separator string) string
}

// An adder puts a header on an answer. The name is a valid one, in canonical form.
type adder func(name, value string)

// Takes implements express.Handler.
func (fe *Frontend) Takes(path string) bool { return !strings.HasPrefix(path, "/-/") }

// ServeRead implements express.Handler. It answers just as ServeHTTP would.
func (fe *Frontend) ServeRead(ctx context.Context, w *express.Response, r *express.Request) {
	a := ask{host: r.First("Host"), path: r.Path[1:], rawQuery: r.RawQuery, head: r.Head}
	defer func() { w.Bucket = a.site.bucketOf(a.path) }() // even if the transfer is broken off
	if err := fe.read(ctx, w, w.Add, &a, r); err != nil {
		reply.Problem(w, err)
	}
}

// serveRead is ServeRead for net/http.
func (fe *Frontend) serveRead(w http.ResponseWriter, r *http.Request, a ask) error {
	a.host = r.Host
	a.head = r.Method == http.MethodHead
	// one allocation for all the headers' slices
	h := w.Header()
	values := make([]string, 0, 12)
	return fe.read(r.Context(), w, func(name, value string) {
		if name == "Vary" && h[name] != nil {
			value = first(h, name) + ", " + value
		}
		values = append(values, value)
		h[name] = values[len(values)-1 : len(values) : len(values)]
	}, &a, headers(r.Header))
}

func (fe *Frontend) read(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source) error {
	began := time.Now()
	a.minVersion = from.First(reply.HeaderMinVersion)
	a.prefer = from.Joined("Prefer", ",")
	a.ifMatch = from.Joined("If-Match", ",")
	a.ifNoneMatch = from.Joined("If-None-Match", ",")
	a.ifRange = from.First("If-Range")
	a.ranges = from.First("Range")
	if a.ranges == "" {
		a.encoding = preferredEncoding(from.Joined("Accept-Encoding", ","))
	}
	a.network = fe.cfg.Network
	if fe.cfg.Admission != nil && fe.cfg.Admission.Shedding() {
		if err := fe.screen(ctx, add, a, from); err != nil {
			return err
		}
	}
	cookies := from.Joined("Cookie", ";")
	sent := a.network.ParseCookie(cookies)
	versions := sent
	var q api.Query
	var answer api.Answer
	err := fe.checkHost(a)
	if err != nil {
		return err
	}
	err = fe.find(ctx, w, a, from, cookies, &versions, &q, &answer)
	if foreign := fe.checkHost(a); foreign != nil { // the box may have just heard of the host name
		if answer.Rest != nil {
			answer.Rest.Close()
		}
		return foreign
	}
	origin := from.First("Origin")
	settings := fe.cfg.Catalog.Bucket(q.Name.Bucket())
	addOwn := add // for the box's own headers, which the site's replace
	if settings.Rules != nil {
		a.headers = fe.headersOf(a, settings.Private || answer.Private)
		if err == nil && a.namesBucket {
			err = fe.readmit(&q, &answer) // these rules were looked up after the proof was checked
		}
		addOwn = func(name, value string) {
			if name == "Vary" || !a.sets(name) {
				add(name, value)
			}
		}
	}
	remember := func() {
		if versions != sent && !settings.NoCookie {
			add("Set-Cookie", a.network.Cookie(versions))
		}
	}
	if err == nil {
		reply.CORS(addOwn, settings.CORS, origin, a.method())
	} else {
		a.headers = without(a.headers, isCORSHeader) // a refusal may go without the site's headers
		reply.CORS(add, settings.CORS, origin, a.method())
	}
	if err == nil && a.redirect != nil {
		versions.NoteRelease(q.Name, settings.Release)
		remember()
		fe.sendRedirect(w, add, a, answer.Stale)
		return nil
	}
	if !a.head && q.Name != "" {
		fe.cfg.Tally.Read(&answer, err, time.Since(began))
	}
	if err != nil && object.AsRefusal(err).Redirect != nil {
		passRedirectOn(w, add, a, q.Name, object.AsRefusal(err).Redirect)
		return nil
	}
	if err != nil {
		refusal := object.AsRefusal(err)
		if refusal.Reason != object.NotFound {
			return err
		}
		// A deletion has been seen too, and each kind of client needs something to remember it by.
		if refusal.Version != 0 {
			versions.Note(q.Name, refusal.Version)
			add("Etag", tag{version: refusal.Version, network: a.network.Mark()}.String())
		}
		page, found := fe.openNotFoundPage(ctx, a, from, q, versions)
		if !found {
			remember()
			return err
		}
		fe.note(&versions, &page)
		remember()
		sendNotFoundPage(w, add, a, &page, refusal.Version)
		return nil
	}
	rec := &answer.Record
	fe.note(&versions, &answer)
	remember()
	if varies := vary(rec.Name != q.Name, rec.Encoded != object.Encoded{}); varies != "" {
		add("Vary", varies)
	}

	status, span := a.decide(rec)
	switch status {
	case http.StatusOK:
		span = answer.Span // which is of the form that is sent
	case http.StatusNotModified:
		if held, ok := a.listed(a.ifNoneMatch, rec, true); ok {
			answer.Encoding = held
		}
	case http.StatusPreconditionFailed:
		err = &object.Refusal{Reason: object.ConditionFailed, Version: rec.Version, Detail: "If-Match does not name the version, whose ETag is " + tagOf(fe.cfg.Network, rec).String()}
	case http.StatusRequestedRangeNotSatisfiable:
		add("Content-Range", byterange.ContentRange(span, rec.Size))
		err = &object.Refusal{Reason: object.Unsatisfiable, Version: rec.Version, Detail: "the Range is malformed, or outside the object's " + strconv.FormatInt(rec.Size, 10) + " bytes"}
	}
	if err != nil {
		if answer.Rest != nil {
			answer.Rest.Close()
		}
		return err
	}

	fe.describe(&answer, status, span, q.Version != 0, addOwn)
	addHeaders(add, a.headers)
	if status != http.StatusNotModified {
		for name, value := range rec.Meta {
			if a.passesOn(name) {
				w.Header().Set(name, value)
			}
		}
	}
	if answer.Private {
		fe.passLinkOn(w, a, rec)
	}
	if q.Version != 0 && origin == "" && len(settings.CORS) == 0 {
		reply.AllowAnyOrigin(addOwn) // a cache may give this answer to a page, whoever asked first
	}
	w.WriteHeader(status)
	reply.Body(w, &answer)
	return nil
}

// readmit checks a read's proof again, and closes its answer if that has ended.
func (fe *Frontend) readmit(q *api.Query, answer *api.Answer) error {
	err := fe.cfg.Gate.Admit(q.Name, q.Proof)
	if err != nil && answer.Rest != nil {
		answer.Rest.Close()
	}
	return err
}

// passesOn reports whether one of a publisher's headers is sent as it is. Strict-Transport-Security binds the whole
// host name once it comes by HTTPS, so it is left out where buckets share one.
func (a *ask) passesOn(name string) bool {
	bindsOthers := name == object.MetaHSTS && a.network.HTTPS && a.site.bucket == ""
	return name != object.MetaCacheControl && !bindsOthers && !a.sets(name)
}

// checkHost refuses a path that names another bucket than its host name's. No other path can reach one.
func (fe *Frontend) checkHost(a *ask) error {
	if !a.namesBucket {
		return nil
	}
	return api.CheckHost(fe.cfg.Catalog, a.host, object.Name(a.path).Bucket())
}

// screen lets an overloaded box refuse a read before finding its version and its bytes, since most reads are then refused.
// It leaves alone whatever might be answered without passing the gate, or would give away that a private name exists.
func (fe *Frontend) screen(ctx context.Context, add adder, a *ask, from source) error {
	a.site = fe.siteOf(a)
	name := object.Name(a.site.name(a.path))
	if a.site.rules != nil && a.site.rules.Route("/"+a.path).Status != 0 {
		return nil
	}
	if a.head || a.prefer != "" || a.rawQuery != "" || fe.cfg.Gate.IsPrivate(name.Bucket()) {
		return nil
	}
	rec, _ := fe.cfg.Catalog.Newest(name)
	if rec.Size <= object.ChunkBytes || a.encoding != object.Plain && rec.Form(a.encoding) != 0 {
		return nil
	}
	_, span := a.decide(&rec)
	if first, end := span.Chunks(); end-first <= 1 {
		return nil
	}
	err := fe.cfg.Admission.Screen(ctx)
	if err != nil {
		reply.CORS(add, fe.cfg.Catalog.Bucket(name.Bucket()).CORS, from.First("Origin"), a.method())
		fe.cfg.Tally.Read(nil, err, 0)
	}
	return err
}

// find opens what a read is of. By then the box has caught up, and if it has learnt that the host name means something else, or has other rules, it begins again.
func (fe *Frontend) find(ctx context.Context, w http.ResponseWriter, a *ask, from source, cookies string, seen *session.Versions, q *api.Query, answer *api.Answer) (err error) {
	position := fe.cfg.Catalog.Position()
	for a.site = fe.siteOf(a); ; *answer = (api.Answer{}) {
		var name string
		name, a.fallback = a.site.route(a.path, from)
		a.applyRoute()
		*q, err = a.query(name, *seen)
		if err == nil {
			q.Proof = api.Proof{RawQuery: a.rawQuery, Authorization: from.First("Authorization"), Cookies: cookies}
			reply.Speculative(w, q, position)
			q.Interim, _ = w.(api.Interim)
			switch {
			case a.redirect != nil:
				answer.Stale, err = fe.awaitRules(ctx, *q)
			case a.fallback == "" || q.Version != 0:
				*answer, err = fe.cfg.Reader.Open(ctx, *q)
			default:
				*answer, err = fe.openOrFallBack(ctx, a, *q, seen)
			}
		} else {
			*q = api.Query{}
			err = cmp.Or(fe.cfg.Catalog.CaughtUp(ctx), err)
			fe.cfg.Catalog.Fresh(ctx)
		}
		was := a.site
		// An entry's records can be read a moment before the position moves, and must go with its rules.
		now := fe.cfg.Catalog.Position()
		if now != position || answer.Record.Version > position {
			position = now
			a.site = fe.siteOf(a)
		}
		if a.site == was {
			return err
		} else if answer.Rest != nil {
			answer.Rest.Close()
		}
	}
}

// describe gives the box's own headers for a 200, 206 or 304.
func (fe *Frontend) describe(answer *api.Answer, status int, span object.Span, exact bool, set adder) {
	rec := &answer.Record
	tag := tagOf(fe.cfg.Network, rec)
	tag.encoding = answer.Encoding
	set("Etag", tag.String())
	set(reply.HeaderVersion, reply.Decimal(rec.Version))
	set(reply.HeaderSource, string(cmp.Or(answer.Source, api.FromBox)))
	if answer.Private {
		set("Cache-Control", private.CacheControl)
	} else if exact {
		set("Cache-Control", "public, max-age=31536000, immutable")
	} else {
		set("Cache-Control", reply.CacheControl(rec))
	}
	if answer.Stale && !exact {
		set(reply.HeaderStale, "1")
	}
	if status == http.StatusNotModified {
		return
	}
	set("Accept-Ranges", "bytes")
	if answer.Encoding != object.Plain {
		set("Content-Encoding", string(answer.Encoding))
	}
	set("Content-Type", rec.Type())
	set("Content-Length", strconv.FormatInt(span.Length, 10))
	if status == http.StatusPartialContent {
		set("Content-Range", byterange.ContentRange(span, rec.Size))
	}
}

// note enters an answer in the client's cookie.
func (fe *Frontend) note(seen *session.Versions, answer *api.Answer) {
	rec := &answer.Record
	// A file that hasn't changed belongs to the present release too. A stale one is counted only as of its own,
	// or a client that got an old page in a cut would be refused the rest of it.
	seen.NoteRecord(rec)
	if rec.Stored != 0 && !answer.Stale {
		seen.NoteRelease(rec.Name, fe.cfg.Catalog.Bucket(rec.Name.Bucket()).Release)
	}
}

// vary names the request's headers that chose the answer.
func vary(byType, byEncoding bool) string {
	switch {
	case byType && byEncoding:
		return "Accept, Accept-Encoding"
	case byType:
		return "Accept"
	case byEncoding:
		return "Accept-Encoding"
	}
	return ""
}
