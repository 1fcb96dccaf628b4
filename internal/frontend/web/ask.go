package web

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// An ask is a GET or HEAD as the client wrote it. Its methods are the rules of a
// read, and touch no connection, so they don't depend on which server parsed it.
type ask struct {
	// wantsCheck is as in api.Query.
	wantsCheck bool
	// isWrite is set for a method that only a service can answer. passesCallsOn is set by a server that can't call one, and leaves all of that to ServeHTTP.
	isWrite, passesCallsOn bool
	// sendsErrorPage is set once the answer's bytes are to be those of the target's ErrorPage.
	sendsErrorPage       bool
	host, path, rawQuery string
	head                 bool
	// rawPath is the request's whole path, as it was escaped.
	rawPath string
	network session.Network
	// encoding is the variant that the client prefers. A range is always of the plain bytes.
	encoding object.Encoding
	// namesBucket is set if the path begins with its bucket at any host name, as under /-/signed/.
	namesBucket bool
	// site is what the host name stands for, unless namesBucket.
	site resolve.Site
	// target is where the path leads there.
	target site.Target
	// least is minVersion as a number, or zero if that only bounds the ledger's position.
	least object.Version
	// headers are what the site's rules add to the answer.
	headers []rules.Header
	// presentMark stands for the host name's _headers, which hold under /-/signed/ too.
	// headersMark stands for the answer's, which are others if it is of an earlier release.
	presentMark, headersMark string
	conditions
}

// conditions are the request's headers that make a read other than plain. Each is empty when absent.
type conditions struct {
	minVersion, seen, ifMatch, ifNoneMatch, ifRange, ranges, prefer, origin string
}

// takeHeaders copies the headers that every read needs. Any others are looked up where they matter.
func (a *ask) takeHeaders(from source) {
	a.minVersion = from.First(reply.HeaderMinVersion)
	a.seen = from.First(reply.HeaderSeen)
	a.prefer = from.Joined("Prefer", ",")
	a.ifMatch = from.Joined("If-Match", ",")
	a.ifNoneMatch = from.Joined("If-None-Match", ",")
	a.ifRange = from.First("If-Range")
	a.ranges = from.First("Range")
	a.origin = from.First("Origin")
	a.wantsCheck = reply.WantsCheck(from.Joined("Cache-Control", ","))
	if a.ranges == "" {
		a.encoding = preferredEncoding(from.Joined("Accept-Encoding", ","))
	}
}

// query gathers every sign of what the client has seen into one lower bound.
func (a *ask) query(name string, jar *session.Jar) (q api.Query, err error) {
	q.Name, err = object.ParseName(name)
	if err != nil {
		return q, err
	}
	if a.site.Bucket == "" { // sites use ?version= for their own ends, such as getting past caches
		q.Version, err = queryVersion(a.rawQuery)
	}
	if err != nil {
		return q, err
	}
	q.MinVersion, err = reply.MinVersion(a.minVersion)
	if err != nil {
		return q, err
	}
	if q.Version == 0 && q.MinVersion <= a.highest(a.seen) {
		q.MinVersion = 0 // the tag has that number, and says where the path led too
	}
	a.least = q.MinVersion
	if q.Version == 0 {
		tagged := a.tagged()
		if a.site.Bucket == "" && tagged >= a.site.Since {
			q.MinVersion = max(q.MinVersion, tagged)
		} else {
			// The address may have stood for another name, as before its host name moved to this bucket, or was freed.
			q.MinPosition = tagged
		}
		jar.Bound(&q)
	} else if q.Version < q.MinVersion {
		return q, object.Refuse(object.Malformed, "?version=%d is below %s: %d; drop the header to read an old version", q.Version, reply.HeaderMinVersion, q.MinVersion)
	}
	q.Peek = a.head
	q.WantsCheck = a.wantsCheck
	q.Patience = patience(a.prefer)
	q.Encoding = a.encoding
	q.Span = a.span()
	return q, nil
}

// tagged is the highest version in the request's tags. If-Range counts too: a box that was behind it would start the download again with older bytes.
func (a *ask) tagged() object.Version {
	return max(a.highest(a.seen), a.highest(a.ifNoneMatch), a.highest(a.ifRange), a.highest(a.ifMatch))
}

// span is a query's Span, which is nil if all of any version is wanted.
func (a *ask) span() func(object.Record) object.Span {
	if a.ifMatch == "" && a.ifNoneMatch == "" && a.ranges == "" {
		return nil
	}
	conditional := *a // only these reads pay for a copy on the heap
	return func(rec object.Record) object.Span {
		_, span := conditional.decide(&rec)
		return span
	}
}

// manualRedirect is in the query of a script that wants a redirect's headers. A browser shows it only those of one that it doesn't follow.
const manualRedirect = "tidewater-redirect=manual"

func (a *ask) redirectStatus(status int) int {
	if slices.Contains(strings.Split(a.rawQuery, "&"), manualRedirect) {
		return http.StatusMultipleChoices
	}
	return status
}

// maxPatience bounds how long a client can have a box hold its read.
const maxPatience = time.Minute

// patience reads the "wait" preference of RFC 7240. As that says, whatever isn't understood is ignored.
func patience(prefer string) time.Duration {
	const secondsBits = 31 // so that a Duration holds them
	if prefer == "" {
		return 0
	}
	for preference := range strings.SplitSeq(prefer, ",") {
		if value, ok := strings.CutPrefix(strings.TrimSpace(preference), "wait="); ok {
			if seconds, err := strconv.ParseUint(value, 10, secondsBits); err == nil {
				return min(time.Duration(seconds)*time.Second, maxPatience)
			}
		}
	}
	return 0
}

// takesInterims reports whether the client has asked for 102s, which many proxies take for the answer itself.
// A HEAD gets none even so. Its answer has no body, so such a proxy would reuse the connection, and give the real answer to another client.
func (a *ask) takesInterims() bool { return !a.head && prefersInterims(a.prefer) }

func prefersInterims(prefer string) bool {
	for preference := range strings.SplitSeq(prefer, ",") {
		if strings.TrimSpace(preference) == "processing" {
			return true
		}
	}
	return false
}

// decide gives the status and the bytes to send for a version, in the order of RFC 9110, 13.2.2.
// Dates are ignored throughout: no Last-Modified is sent, because no clock orders versions.
func (a *ask) decide(rec *object.Record) (status int, span object.Span) {
	switch {
	case a.ifMatch != "" && a.ifMatch != "*" && !a.lists(a.ifMatch, rec, false):
		return http.StatusPreconditionFailed, span
	case a.ifNoneMatch == "*" || a.lists(a.ifNoneMatch, rec, true):
		return http.StatusNotModified, span
	case a.head || a.rangeIsOfAnotherVersion(rec):
		return http.StatusOK, object.Span{Length: rec.Size}
	}
	span, outcome := byterange.Select(a.ranges, rec.Size)
	return outcome.Status(), span
}

// rangeIsOfAnotherVersion reports whether If-Range fails, so that the client must be sent the whole object.
func (a *ask) rangeIsOfAnotherVersion(rec *object.Record) bool {
	return a.ifRange != "" && !a.lists(a.ifRange, rec, false)
}
