package web

import (
	"cmp"
	"context"
	"errors"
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
	"harborline.example/tidewater/internal/read/admission"
)

// usualHeaders is as many as the box adds to nearly any answer.
const usualHeaders = 12

// cacheForever is the Cache-Control of a read that names its version, whose bytes never change.
const cacheForever = "public, max-age=31536000, immutable"

// A source is a request's headers, whichever server parsed them.
type source interface {
	First(name string) string
	Joined(name, separator string) string
}

// An adder puts a header on an answer. The name is a valid one, in canonical form.
type adder func(name, value string)

// Takes implements express.Handler.
func (fe *Frontend) Takes(path string) bool { return !strings.HasPrefix(path, "/-/") }

// TakeUp implements express.Handler.
func (fe *Frontend) TakeUp() time.Duration {
	if fe.cfg.Admission == nil {
		return 0
	}
	return fe.cfg.Admission.TakeUp()
}

// ServeRead implements express.Handler. It answers just as ServeHTTP would.
func (fe *Frontend) ServeRead(ctx context.Context, w *express.Response, r *express.Request) {
	a := ask{host: r.First("Host"), path: r.Path[1:], rawQuery: r.RawQuery, head: r.Head}
	defer func() { w.Bucket = a.site.bucketOf(a.path) }() // even if the transfer is broken off
	switch err := fe.read(ctx, w, w.Add, &a, r); err {
	case nil:
	case admission.ErrShed:
		fe.shed.Send(w)
	default:
		reply.Problem(w, err)
	}
}

// serveRead is ServeRead for net/http.
func (fe *Frontend) serveRead(w http.ResponseWriter, r *http.Request, a ask) error {
	a.host = r.Host
	a.head = r.Method == http.MethodHead
	h := w.Header()
	values := make([]string, 0, usualHeaders) // one allocation for all the headers' slices
	return fe.read(r.Context(), w, func(name, value string) {
		if name == "Set-Cookie" {
			h.Add(name, value)
			return
		}
		if name == "Vary" && h[name] != nil {
			value = first(h, name) + ", " + value
		}
		values = append(values, value)
		h[name] = values[len(values)-1 : len(values) : len(values)]
	}, &a, headers(r.Header))
}

// A lookup is what one read has found out. It lives on the stack. The connection and the ask are passed
// beside it: as fields, they would escape to the heap along with its strings.
type lookup struct {
	cookies string
	// jar is what the client has seen, and what this read shows it.
	jar session.Jar
	// query has no name if the request was malformed.
	query  api.Query
	answer api.Answer
	// settings are those of the query's bucket.
	settings object.Bucket
	// corsRule is the one of those that lets the request's page read the answer, or nil.
	corsRule *object.CORSRule
}

// setCookies has the client remember what it has now seen, if that is anything new.
func (l *lookup) setCookies(add adder) {
	if l.settings.NoCookie {
		return
	}
	for _, cookie := range l.jar.SetCookies() {
		add("Set-Cookie", cookie)
	}
}

// discard closes an answer that will not be sent.
func discard(answer *api.Answer) {
	if answer.Rest != nil {
		answer.Rest.Close()
	}
}

// read answers a GET or HEAD, or returns the refusal for its caller to send.
func (fe *Frontend) read(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source) error {
	began := time.Now()
	a.network = fe.cfg.Network
	a.takeHeaders(from)
	if fe.cfg.Admission != nil && fe.cfg.Admission.Shedding() {
		if err := fe.screen(ctx, add, a); err != nil {
			return err
		}
	}
	if err := fe.checkHost(ctx, a); err != nil {
		return err
	}

	var l lookup
	l.cookies = from.Joined("Cookie", ";")
	l.jar = a.network.ParseCookies(l.cookies)
	l.jar.SentBy(from.First("User-Agent"))
	err := fe.find(ctx, w, a, from, &l)
	if foreign := fe.checkHost(ctx, a); foreign != nil { // the box may have just heard of the host name
		discard(&l.answer)
		return foreign
	}

	l.settings = fe.cfg.Catalog.Bucket(l.query.Name.Bucket())
	isPrivate := l.settings.Private || l.answer.Private
	if !isPrivate {
		l.jar.CameBy(w)
	}
	if l.settings.Rules != nil {
		a.headers = fe.headersOf(a, isPrivate)
		if err == nil && a.namesBucket {
			err = fe.readmit(&l.query, &l.answer) // these rules were looked up after the proof was checked
		}
	}
	if err == nil {
		err = fe.useOwnHeaders(a, &l.answer, isPrivate)
	}
	a.fellBack = err == nil && a.redirect == nil && l.answer.Record.Name != l.query.Name
	if a.fellBack && !isPrivate {
		a.headers = fallbackHeaders(a, &l.answer.Record)
	}
	addOwn := add // for the box's own headers, which the site's replace
	if len(a.headers) > 0 {
		addOwn = func(name, value string) {
			if name == "Vary" || !a.sets(name) {
				add(name, value)
			}
		}
	}
	if err == nil {
		l.corsRule = reply.CORS(addOwn, l.settings.CORS, a.origin, a.method())
	} else {
		a.headers = without(a.headers, isCORSHeader) // a refusal may go without the site's headers
		reply.CORS(add, l.settings.CORS, a.origin, a.method())
	}

	if err == nil && a.redirect != nil {
		l.jar.Shown.NoteRelease(l.query.Name, l.settings.Release)
		a.noteRouting(&l.jar.Shown, routing{host: a.site.hostSince})
		l.setCookies(add)
		fe.sendRedirect(w, add, a, l.answer.Stale)
		return nil
	}
	if !a.head && l.query.Name != "" {
		fe.cfg.Tally.Read(&l.answer, err, time.Since(began))
	}
	if err != nil {
		return fe.sendMissing(ctx, w, add, a, from, &l, err)
	}
	return fe.sendFound(w, add, addOwn, a, &l)
}

// sendMissing answers a failed read with the origin's redirect or the site's 404 page, if it has one. Otherwise it returns err.
func (fe *Frontend) sendMissing(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source, l *lookup, err error) error {
	if errors.Is(err, session.ErrCutShort) {
		l.setCookies(add)
	}
	refusal := object.AsRefusal(err)
	if errors.Is(err, errOutranked) {
		add(reply.HeaderRerouted, reply.Decimal(a.site.rerouted))
	}
	// Most of a site's paths are no names once it is gone.
	isSiteGone := a.site.bucket == "" && a.site.hostSince != 0 && refusal.Reason == object.Malformed
	if refusal.Reason != object.NotFound && refusal.Redirect == nil && !isSiteGone {
		return err
	}
	// A deletion has been seen too, and each kind of client needs something to remember it by.
	// So has the end of a rule, or of a site.
	routing := a.routingOf(nil)
	l.jar.Shown.Note(l.query.Name, refusal.Version)
	a.noteRouting(&l.jar.Shown, routing)
	if refusal.Version != 0 || routing.since() != 0 {
		add("Etag", tag{version: refusal.Version, network: a.network.Mark()}.routedSince(routing).String())
	}
	if refusal.Redirect != nil {
		l.setCookies(add)
		passRedirectOn(w, add, a, l.query.Name, refusal)
		return nil
	}
	page, found := fe.openNotFoundPage(ctx, a, from, l.query, &l.jar)
	if !found {
		l.setCookies(add)
		return err
	}
	fe.note(&l.jar.Shown, &page)
	l.setCookies(add)
	sendNotFoundPage(w, add, a, &page, refusal)
	return nil
}

// sendFound sends the version that was found, unless the request's conditions or its range refuse it.
func (fe *Frontend) sendFound(w http.ResponseWriter, add, addOwn adder, a *ask, l *lookup) error {
	answer := &l.answer
	rec := &answer.Record
	fe.note(&l.jar.Shown, answer)
	a.noteRouting(&l.jar.Shown, a.routingOf(rec))
	if !l.settings.Private && !answer.Private { // a link's holder may not learn which names have been files
		fe.noteFolders(&l.jar.Shown, rec)
	}
	l.setCookies(add)
	if varies := vary(rec.Name != l.query.Name, rec.Encoded != object.Encoded{}); varies != "" {
		add("Vary", varies)
	}

	if a.deletion > rec.Version && fe.isDeleted(l.query.Name) {
		add(reply.HeaderDeletion, reply.Decimal(a.deletion)) // which a client that goes by numbers could not tell from the fallback's
	}

	if a.fellBack && fe.ranksAsItsRule(a, rec) {
		add(reply.HeaderRerouted, reply.Decimal(a.site.rerouted))
	}

	status, span := a.decide(rec)
	etag := a.tagOf(rec)
	etag.ofFallback = a.fellBack && a.deletion <= rec.Version
	switch status {
	case http.StatusOK:
		span = answer.Span // which is of the encoding that is sent
	case http.StatusNotModified:
		if held, ok := a.listed(a.ifNoneMatch, rec, true); ok {
			// A cache applies a 304 only to the copy whose tag it spells.
			answer.Encoding = held.encoding
			etag.ofFallback = held.ofFallback
			etag.routed = held.routed
		}
		discard(answer) // it has bytes if the tag is of an earlier release's headers
		answer.First = nil
		answer.Rest = nil
	case http.StatusPreconditionFailed:
		discard(answer)
		return &object.Refusal{
			Reason:  object.ConditionFailed,
			Version: rec.Version,
			Stale:   answer.Stale,
			Detail:  "If-Match does not name the version, whose ETag is " + a.tagOf(rec).String(),
		}
	case http.StatusRequestedRangeNotSatisfiable:
		discard(answer)
		add("Content-Range", byterange.ContentRange(span, rec.Size))
		return &object.Refusal{
			Reason:  object.Unsatisfiable,
			Version: rec.Version,
			Stale:   answer.Stale,
			Detail:  "the Range is malformed, or outside the object's " + strconv.FormatInt(rec.Size, 10) + " bytes",
		}
	}

	exact := l.query.Version != 0
	etag.encoding = answer.Encoding
	addOwn("Etag", etag.String())
	a.describe(answer, status, span, exact, addOwn)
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
	// A private answer may have been earned by a cookie, which a page that finds it in a cache need not have.
	hasLifetime := !answer.Private && (rec.Meta[object.MetaCacheControl] != "" || a.sets("Cache-Control"))
	if (exact || hasLifetime) && a.origin == "" && len(l.settings.CORS) == 0 {
		reply.AllowAnyOrigin(addOwn) // a cache may give this answer to a page, whoever asked first
	}
	if len(l.settings.CORS) > 0 && l.corsRule == nil {
		reply.WithdrawCORS(addOwn, status)
	}
	w.WriteHeader(status)
	reply.Body(w, answer)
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
func (fe *Frontend) checkHost(ctx context.Context, a *ask) error {
	if !a.namesBucket {
		return nil
	}
	return api.ConfirmHost(ctx, fe.cfg.Catalog, a.host, object.Name(a.path).Bucket())
}

// screen lets an overloaded box refuse a read before finding its version and its bytes, since most reads are then refused.
// It leaves alone whatever might be answered without passing the gate, or would give away that a private name exists.
func (fe *Frontend) screen(ctx context.Context, add adder, a *ask) error {
	a.site = fe.siteOf(a)
	name := object.Name(a.site.name(a.path))
	if a.site.rules != nil && a.site.rules.Route("/"+a.path).Status != 0 {
		return nil
	}
	if a.head || a.prefer != "" || a.rawQuery != "" || fe.cfg.Gate.IsPrivate(name.Bucket()) {
		return nil
	}
	rec, _ := fe.cfg.Catalog.Newest(name)
	compressed := a.encoding != object.Plain && rec.Variant(a.encoding) != 0
	if rec.Size <= object.ChunkBytes || compressed {
		return nil
	}
	_, span := a.decide(&rec)
	if first, end := span.Chunks(); end-first <= 1 {
		return nil
	}
	err := fe.cfg.Admission.Screen(ctx, span.Length)
	if err != nil {
		reply.CORS(add, fe.cfg.Catalog.Bucket(name.Bucket()).CORS, a.origin, a.method())
		fe.cfg.Tally.Read(nil, err, 0)
	}
	return err
}

// find opens what a read is of. By then the box has caught up, and if it has learnt that the host name
// means something else, or has other rules, it begins again.
func (fe *Frontend) find(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup) error {
	position := fe.cfg.Catalog.Position()
	a.site = fe.siteOf(a)
	for {
		err := fe.open(ctx, w, a, from, l, position)
		was := a.site
		// An entry's records can be read a moment before the position moves, and must go with its rules.
		now := fe.cfg.Catalog.Position()
		if now != position || l.answer.Record.Version > position {
			position = now
			a.site = fe.siteOf(a)
		}
		if a.site == was {
			return err
		}
		discard(&l.answer)
		l.answer = api.Answer{}
	}
}

// open fills in the lookup's query and answer, taking the host name to mean a.site. position is the box's in the ledger.
func (fe *Frontend) open(ctx context.Context, w http.ResponseWriter, a *ask, from source, l *lookup, position object.Version) (err error) {
	var name string
	name, a.fallback = a.site.route(a.path, from)
	a.page = object.Name(name)
	a.isFolder = a.site.bucket != "" && (a.path == "" || strings.HasSuffix(a.path, "/"))
	a.deletion = 0
	a.presentMark = fe.hostOf(a).headersMark
	a.headersMark = a.presentMark
	a.applyRoute()
	l.query, err = a.query(name, &l.jar)
	if fe.mayBeAtUnknownSite(a, &l.jar, position) {
		err = errUnknownHost
	}
	if err != nil {
		// The path may make sense at a host name that the box has yet to hear of, so catch up before refusing it.
		l.query = api.Query{}
		err = cmp.Or(fe.cfg.Catalog.CaughtUp(ctx), err)
		fe.cfg.Catalog.Fresh(ctx)
		return err
	}
	fe.boundByRouting(a, l, position)
	l.query.Proof = api.Proof{RawQuery: a.rawQuery, Authorization: from.First("Authorization"), Cookies: l.cookies}
	if a.takesInterims() {
		l.query.Interim, _ = w.(api.Interim)
	}
	reply.Speculative(w, &l.query, position)
	switch {
	case l.jar.IsCutShort() && l.query.Version == 0 && !fe.cfg.Catalog.Bucket(l.query.Name.Bucket()).NoCookie:
		err = session.ErrCutShort
	case a.redirect != nil:
		l.answer.Stale, err = fe.awaitRules(ctx, l.query, &l.jar)
	case fe.mayHaveSeenAStandIn(a, l.query, position):
		l.answer, err = fe.openPastStandIn(ctx, a, l.query, &l.jar)
	default:
		l.answer, err = fe.openOrFallBack(ctx, a, l.query, &l.jar)
	}
	return err
}

// describe gives the rest of the box's own headers for a 200, 206 or 304.
func (a *ask) describe(answer *api.Answer, status int, span object.Span, exact bool, set adder) {
	rec := &answer.Record
	set(reply.HeaderVersion, reply.Decimal(rec.Version))
	set(reply.HeaderSource, string(cmp.Or(answer.Source, api.FromBox)))
	if answer.Private {
		set("Cache-Control", private.CacheControl)
	} else if exact {
		set("Cache-Control", cacheForever)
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
