package origin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// This file has RFC 9111's rules for what a shared cache stores, and for how long. All are pure.

const (
	// briefly is as long as a publish may take to be seen. It is the lifetime of an answer that
	// gives no hint of one, and the longest that a guess holds for a reader who asks for a check.
	briefly = 10 * time.Second
	// A file with a date and no lifetime lasts 1/guessDivisor of its age (4.2.2), up to maxGuess.
	guessDivisor = 10
	maxGuess     = 5 * time.Minute
	// minLifetime keeps a popular name that may not be cached from passing all its reads on to the origin.
	minLifetime = time.Second
)

// directives is a Cache-Control. Commas should part them, but some origins use semicolons or spaces.
type directives string

func directivesOf(h http.Header) directives {
	return directives(strings.Join(h.Values("Cache-Control"), ","))
}

// directivesToCDNs are those of the headers that an origin aims at the CDN in front of it, whichever that was:
// Surrogate-Control, CDN-Cache-Control (RFC 9213), and a vendor's own, such as Cloudflare-CDN-Cache-Control.
func directivesToCDNs(h http.Header) directives {
	var lines []string
	for name, values := range h {
		if name == "Surrogate-Control" || strings.HasSuffix(name, "Cdn-Cache-Control") {
			lines = append(lines, values...)
		}
	}
	slices.Sort(lines)
	return directives(strings.Join(lines, ","))
}

// get gives a directive's value: the shorter, if there are two ages. It is on the way of every hit, and allocates nothing.
func (d directives) get(name string) (value string, found bool) {
	const separators = " \t,;"
	for rest := string(d); rest != ""; {
		var word, argument string
		word, rest = cutAtAny(strings.TrimLeft(rest, separators+`="`), separators+`="`)
		afterSign, hasArgument := strings.CutPrefix(strings.TrimLeft(rest, " \t"), "=")
		afterSign = strings.TrimLeft(afterSign, " \t")
		switch {
		case !hasArgument:
		case strings.HasPrefix(afterSign, `"`) && strings.Contains(afterSign[1:], `"`):
			argument, rest, _ = strings.Cut(afterSign[1:], `"`)
		default:
			argument, rest = cutAtAny(afterSign, separators)
		}
		if strings.EqualFold(word, name) && (!found || seconds(argument) < seconds(value)) {
			value = argument
			found = true
		}
	}
	return value, found
}

// cutAtAny leaves the character that it cuts at with the rest.
func cutAtAny(text, characters string) (before, rest string) {
	i := strings.IndexAny(text, characters)
	if i < 0 {
		return text, ""
	}
	return text[:i], text[i:]
}

func (d directives) has(name string) bool {
	_, found := d.get(name)
	return found
}

// maxAge is how long a shared cache may keep an answer, if the directives say.
func (d directives) maxAge() (time.Duration, bool) {
	value, found := d.get("s-maxage")
	if !found {
		value, found = d.get("max-age")
	}
	return seconds(value), found
}

// staleFor is how long past its lifetime an answer may be served, if the origin is out of reach (4.2.4, and RFC 5861).
func (d directives) staleFor() time.Duration {
	ifError, hasIfError := d.get("stale-if-error")
	meanwhile, hasMeanwhile := d.get("stale-while-revalidate")
	switch {
	case d.has("must-revalidate") || d.has("proxy-revalidate") || ifError == "0":
		return 0
	case ifError == "" && (hasIfError || hasMeanwhile && meanwhile == ""): // it is allowed, and no time is given
	case hasIfError || d.has("no-cache") || d.has("s-maxage"):
		return max(seconds(ifError), seconds(meanwhile))
	}
	return math.MaxInt64
}

// elements yields the members of a header that is a list, on any number of lines, in lower case.
func elements(h http.Header, name string) []string {
	isSeparator := func(r rune) bool { return r == ',' || r == ' ' || r == '\t' }
	return strings.FieldsFunc(strings.ToLower(strings.Join(h.Values(name), ",")), isSeparator)
}

// isBornStale reports whether headers other than Cache-Control forbid any reuse without a check.
func isBornStale(h http.Header, received time.Time) bool {
	if slices.Contains(elements(h, "Vary"), "*") {
		return true
	}
	if _, hasMaxAge := directivesOf(h).maxAge(); hasMaxAge {
		return false
	}
	if len(h["Expires"]) > 0 {
		return untilExpires(h, received) < time.Second
	}
	return slices.Contains(elements(h, "Pragma"), "no-cache") && directivesToCDNs(h) == ""
}

// unsentDirectives are all that bears on an answer's lifetime, and is not among the headers that
// are kept with it.
func unsentDirectives(h http.Header, received time.Time) string {
	toCDNs := string(directivesToCDNs(h))
	if isBornStale(h, received) {
		toCDNs += ",max-age=0"
	}
	if keepable(toCDNs) != toCDNs {
		return "no-cache"
	}
	return toCDNs
}

// A stored is what the origin last said of a version. That may be later than the version's record.
type stored struct {
	object.Origin
	cacheControl string
	// mayBeOutdated is set if it is only the record's, since the box has no memory of what was said.
	mayBeOutdated bool
}

// confirms reports whether a 304 is about the stored copy, and agrees with all that is kept with
// it (3.2 and 4.3.4). Only its lifetime may differ.
func confirms(h http.Header, rec *object.Record, last stored, received time.Time) bool {
	length := h.Get("Content-Length")
	if length != "" && length != "0" && length != strconv.FormatInt(rec.Size, 10) {
		return false
	}
	contentType, meta, err := keptHeaders(h, received)
	if err != nil || contentType != "" && contentType != rec.ContentType {
		return false
	}
	_, hasLifetime := directives(last.cacheControl).maxAge()
	if last.mayBeOutdated && hasLifetime && h.Get("Cache-Control") == "" && len(h["Expires"]) == 0 {
		return false // the origin may have shortened it
	}
	updated := map[string]string{}
	maps.Copy(updated, rec.Meta)
	maps.Copy(updated, meta)
	toCDNs := directivesToCDNs(h)
	isAsStrict := toCDNs == "" || toCDNs.staleFor() == directives(last.ToCDNs).staleFor()
	return isAsStrict && sameButForLifetime(updated, rec.Meta) && selects(h, last.Origin)
}

// sameButForLifetime compares kept headers. An origin's max-age may count down from one answer to
// the next, and a new version for each would break every download that is resumed.
func sameButForLifetime(a, b map[string]string) bool {
	withoutLifetime := func(meta map[string]string) map[string]string {
		rest := map[string]string{}
		maps.Copy(rest, meta)
		rest[object.MetaCacheControl] = withoutAges(meta[object.MetaCacheControl])
		return rest
	}
	return maps.Equal(withoutLifetime(a), withoutLifetime(b))
}

var ages = regexp.MustCompile(`(?i)(max-?age=)\d+`)

// withoutAges takes the numbers out of max-age and s-maxage.
func withoutAges(cacheControl string) string { return ages.ReplaceAllString(cacheControl, "$1") }

// refreshed gives what is stored, and how long it lasts, after a 304 that confirms it. The stored
// headers stand in for those that the 304 leaves out.
func refreshed(last stored, h http.Header, received time.Time) (stored, time.Duration) {
	h = h.Clone()
	if h.Get("Cache-Control") == "" && len(h["Expires"]) == 0 {
		h.Set("Cache-Control", last.cacheControl)
	}
	if h.Get("Last-Modified") == "" {
		h.Set("Last-Modified", last.LastModified)
	}
	next := last
	next.mayBeOutdated = false
	_, meta, _ := keptHeaders(h, received) // confirms has had no error
	next.cacheControl = cmp.Or(meta[object.MetaCacheControl], last.cacheControl)
	if directivesToCDNs(h) != "" {
		next.ToCDNs = unsentDirectives(h, received)
	} else {
		h.Set("Surrogate-Control", last.ToCDNs)
	}
	holds := lifetime(h, received, guess(h, received))
	if !last.IsShareable { // and so from before ToCDNs was kept
		holds = min(holds, max(time.Duration(last.LifetimeMs)*time.Millisecond, minLifetime))
	}
	return next, holds
}

// guess is the lifetime of an object whose origin gives none.
func guess(h http.Header, received time.Time) time.Duration {
	changed, err := http.ParseTime(h.Get("Last-Modified"))
	if err != nil {
		return briefly
	}
	return min(dateOf(h, received).Sub(changed)/guessDivisor, maxGuess)
}

// isGuessed reports whether a record is of an object whose origin gave it no lifetime.
func isGuessed(rec *object.Record) bool {
	_, isSaid := directivesIn(rec).maxAge()
	_, isSaidToCDNs := directives(rec.Origin.ToCDNs).maxAge()
	return !rec.Deleted && !isSaid && !isSaidToCDNs
}

// lifetimeOf is how long after its publish a record lasts. An earlier build guessed an hour.
func lifetimeOf(rec *object.Record, wantsCheck bool) time.Duration {
	holds := time.Duration(rec.Origin.LifetimeMs) * time.Millisecond
	switch {
	case !isGuessed(rec):
		return holds
	case wantsCheck:
		return min(holds, briefly)
	}
	return min(holds, maxGuess)
}

// inUTF8 takes each header that is not UTF-8 for Latin-1, as browsers do.
func inUTF8(h http.Header) http.Header {
	h = h.Clone()
	for _, values := range h {
		for i, value := range values {
			if utf8.ValidString(value) {
				continue
			}
			var text []rune
			for _, b := range []byte(value) {
				text = append(text, rune(b))
			}
			values[i] = string(text)
		}
	}
	return h
}

func directivesIn(rec *object.Record) directives {
	return directives(rec.Meta[object.MetaCacheControl])
}

// invitesSharing reports whether the directives are aimed at shared caches. A max-age may be meant for one reader's browser.
func (d directives) invitesSharing() bool { return d.has("public") || d.has("s-maxage") }

// mayBeOneReaders reports whether a record may have come with a cookie, which was not kept. It is not served until the origin has sent it again.
func mayBeOneReaders(rec *object.Record) bool {
	if rec.Origin.IsShareable {
		return false
	}
	d := directivesIn(rec)
	return d.has("max-age") && !d.invitesSharing()
}

// whyNotShared says what marks an answer as meant for one reader alone, or gives "".
// An answer that sets a cookie may hold that session's secrets too, unless its origin says that it is for everyone.
func whyNotShared(status int, h http.Header) string {
	d := directivesOf(h)
	toCDNs := directivesToCDNs(h)
	switch {
	case d.has("private") || toCDNs.has("private"):
		return "marks it private"
	case d.has("no-store") || toCDNs.has("no-store"):
		return "marks it no-store"
	case len(h["Set-Cookie"]) > 0 && !d.invitesSharing() && status != http.StatusNotModified: // a 304 has nothing of its own to share
		return "sets a cookie with it, and neither marks it public nor gives it an s-maxage"
	}
	return ""
}

// lifetime is how long an answer may be served without asking again. received stands in for a missing Date,
// and unsaid for a missing lifetime. If CDNs are told one too, the shorter holds.
func lifetime(h http.Header, received time.Time, unsaid time.Duration) time.Duration {
	d := directivesOf(h)
	allowed, hasMaxAge := d.maxAge()
	toCDNs := directivesToCDNs(h)
	forCDNs, isSaidToCDNs := toCDNs.maxAge()
	switch {
	case d.has("no-cache") || toCDNs.has("no-cache") || d.has("no-store") || d.has("private") || isBornStale(h, received):
		allowed = 0
	case hasMaxAge:
	case len(h["Expires"]) > 0:
		allowed = untilExpires(h, received)
	case isSaidToCDNs:
		allowed = forCDNs
	default:
		allowed = unsaid
	}
	if isSaidToCDNs {
		allowed = min(allowed, forCDNs)
	}
	return max(allowed-initialAge(h, received), minLifetime)
}

// initialAge is how old an answer was when it came (4.2.3). Some caches send only the first Date.
func initialAge(h http.Header, received time.Time) time.Duration {
	age, _, _ := strings.Cut(h.Get("Age"), ",")
	return max(seconds(age), received.Sub(dateOf(h, received)).Truncate(dateStep)-dateStep)
}

// dateOf is an answer's Date, or else when it was received.
func dateOf(h http.Header, received time.Time) time.Time {
	date, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		return received
	}
	return date
}

// untilExpires is zero for a date that has passed, or is none.
func untilExpires(h http.Header, received time.Time) time.Duration {
	received = dateOf(h, received)
	expires, err := http.ParseTime(h.Get("Expires"))
	if err != nil || expires.Before(received) {
		return 0
	}
	return expires.Sub(received)
}

// seconds is zero for what isn't a number, and at most about 68 years.
func seconds(text string) time.Duration {
	if text == "" {
		return 0
	}
	n, _ := strconv.ParseUint(strings.TrimSpace(text), 10, 31)
	return time.Duration(n) * time.Second
}

// ageOf is the Age to send with a record that has some time left, so that no cache beyond keeps it for longer than the origin allowed.
func ageOf(rec *object.Record, left time.Duration) time.Duration {
	allowed, _ := directivesIn(rec).maxAge()
	return max(allowed-max(left, 0), 0)
}

// keptHeaders are those that go with an answer's bytes. Expires is kept as a max-age, which needs no clock.
func keptHeaders(h http.Header, received time.Time) (contentType string, meta map[string]string, err error) {
	contentType, meta, err = reply.Meta(inUTF8(h))
	if err != nil {
		return "", nil, err
	}
	keep := func(name, value string) {
		if meta == nil {
			meta = map[string]string{}
		}
		meta[name] = value
	}
	d := directivesOf(h)
	_, hasMaxAge := d.maxAge()
	allowed := untilExpires(h, received)
	if !hasMaxAge && allowed >= time.Second {
		keep(object.MetaCacheControl, strings.TrimPrefix(fmt.Sprintf("%s, max-age=%d", d, allowed/time.Second), ", "))
	}
	robots := strings.Join(h.Values("X-Robots-Tag"), ",")
	if robots != "" {
		keep("x-robots-tag", cmp.Or(keepable(robots), "none"))
	}
	return contentType, meta, nil
}
