package origin

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// These are RFC 9111's rules for a shared cache.

const (
	// defaultLifetime is for an object whose origin says nothing about caching.
	defaultLifetime = time.Hour
	// missingFor is the same for a 404: as long as a publish may take to be seen.
	missingFor = 10 * time.Second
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

// unsentDirectives are all that bears on an answer's lifetime, and is not among the headers that are kept with it.
func unsentDirectives(h http.Header) string {
	toCDNs := string(directivesToCDNs(h))
	if h.Get("Vary") == "*" {
		toCDNs += ",max-age=0"
	}
	if keepable(toCDNs) != toCDNs {
		return "no-cache"
	}
	return toCDNs
}

// lifetimeAfter304 goes by a record's own directives, but for those that the 304 replaces.
func lifetimeAfter304(rec *object.Record, last object.Origin, h http.Header, received time.Time) time.Duration {
	if h.Get("Cache-Control") == "" && h.Get("Expires") == "" {
		h.Set("Cache-Control", string(directivesIn(rec)))
	}
	if directivesToCDNs(h) == "" {
		h.Set("Surrogate-Control", last.ToCDNs)
	}
	before := time.Duration(last.LifetimeMs) * time.Millisecond
	if !last.IsShareable { // and so from before ToCDNs was kept
		return min(lifetime(h, received, before), max(before, minLifetime))
	}
	return lifetime(h, received, before)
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
	case d.has("no-cache") || toCDNs.has("no-cache") || d.has("no-store") || d.has("private") || h.Get("Vary") == "*":
		allowed = 0
	case hasMaxAge:
	case h.Get("Expires") != "":
		allowed = untilExpires(h, received)
	case isSaidToCDNs:
		allowed = forCDNs
	default:
		allowed = unsaid
	}
	if isSaidToCDNs {
		allowed = min(allowed, forCDNs)
	}
	age, _, _ := strings.Cut(h.Get("Age"), ",")
	return max(allowed-seconds(age), minLifetime)
}

// untilExpires is zero for a date that has passed, or is none.
func untilExpires(h http.Header, received time.Time) time.Duration {
	date, err := http.ParseTime(h.Get("Date"))
	if err == nil {
		received = date
	}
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
