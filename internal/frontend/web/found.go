package web

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// cacheForever is the Cache-Control of a read that names its version, whose bytes never change.
const cacheForever = "public, max-age=31536000, immutable"

// sendFound sends the version that was found, unless the request's conditions or its range refuse it.
func (fe *Frontend) sendFound(w http.ResponseWriter, add, addOwn adder, a *ask, l *lookup) error {
	answer := &l.answer
	rec := &answer.Record
	l.noteAnswer(answer)
	l.noteTarget(a)
	isFallback := a.target.Kind == site.Fallback
	if varies := vary(isFallback, rec.Encoded != object.Encoded{}); varies != "" {
		add("Vary", varies)
	}
	if a.target.Kind != site.Own {
		fe.addNumbers(add, a, rec)
	} else if fe.hasTakenOver(a, &l.query, rec) {
		add(reply.HeaderRerouted, reply.Decimal(a.site.QueriesSince))
	}

	status, span := a.decide(rec)
	etag := a.tagOf(rec)
	etag.ofFallback = isFallback && a.target.Absence <= rec.Version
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
		l.setCookiesBeside(add, reply.HeaderBytes(w))
		return &object.Refusal{
			Reason:  object.ConditionFailed,
			Version: rec.Version,
			Stale:   answer.Stale,
			Detail:  "If-Match does not name the version, whose ETag is " + a.tagOf(rec).String(),
		}
	case http.StatusRequestedRangeNotSatisfiable:
		discard(answer)
		add("Content-Range", byterange.ContentRange(span, rec.Size))
		l.setCookiesBeside(add, reply.HeaderBytes(w))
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
		reply.Signed(w)
		fe.passLinkOn(w, a, rec)
	}
	// A private answer may have been earned by a cookie, which a page that finds it in a cache need not have.
	hasLifetime := !answer.Private && (rec.Meta[object.MetaCacheControl] != "" || a.sets("Cache-Control"))
	if (exact || hasLifetime) && a.origin == "" && len(l.resolved.Settings.CORS) == 0 {
		reply.AllowAnyOrigin(addOwn) // a cache may give this answer to a page, whoever asked first
	}
	if len(l.resolved.Settings.CORS) > 0 && l.corsRule == nil {
		reply.WithdrawCORS(addOwn, status)
	}
	l.setCookiesBeside(add, reply.HeaderBytes(w))
	w.WriteHeader(status)
	reply.Body(w, answer)
	return nil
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
	if answer.Age >= time.Second {
		set("Age", strconv.FormatInt(int64(answer.Age/time.Second), 10))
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
		set(reply.HeaderDecodedLength, strconv.FormatInt(rec.Size, 10))
	} else if status == http.StatusOK && rec.Size <= reply.MaxEncodingOfNothing && reply.EncodesNothing(a.ownEncoding(rec), answer.First) {
		set(reply.HeaderDecodedLength, "0")
	}
	set("Content-Type", rec.Type())
	set("Content-Length", strconv.FormatInt(span.Length, 10))
	if status == http.StatusPartialContent {
		set("Content-Range", byterange.ContentRange(span, rec.Size))
	}
}

// ownEncoding is the Content-Encoding that a site's rules or its publisher have given a file.
func (a *ask) ownEncoding(rec *object.Record) string {
	for _, header := range a.headers {
		if header.Name == "Content-Encoding" {
			return header.Value
		}
	}
	return rec.Meta["content-encoding"]
}

// passesOn reports whether one of a publisher's headers is sent as it is. Strict-Transport-Security binds the whole
// host name once it comes by HTTPS, so it is left out where buckets share one.
func (a *ask) passesOn(name string) bool {
	bindsOthers := name == object.MetaHSTS && a.network.HTTPS && a.site.Bucket == ""
	return name != object.MetaCacheControl && !bindsOthers && !a.sets(name)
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

// discard closes an answer that will not be sent.
func discard(answer *api.Answer) {
	if answer.Rest != nil {
		answer.Rest.Close()
	}
}
