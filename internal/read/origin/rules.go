package origin

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// defaultLifetime is for an origin that says nothing about caching.
	defaultLifetime = time.Hour
	// minLifetime keeps a popular name that may not be cached from passing all its reads on to the origin.
	minLifetime = time.Second
	// maxLocationBytes bounds a redirect, of which a box remembers thousands.
	maxLocationBytes = 4 << 10
)

// directives is an answer's Cache-Control, by lower-case name.
type directives map[string]string

// directive is a name, and its value if it has one. Commas should part them, but some origins use semicolons or spaces.
var directive = regexp.MustCompile(`([^\s,;="]+)(?:\s*=\s*("[^"]*"|[^\s,;]*))?`)

// directivesOf keeps the shorter of two ages with one name.
func directivesOf(h http.Header) directives {
	found := directives{}
	for _, line := range h.Values("Cache-Control") {
		for _, match := range directive.FindAllStringSubmatch(strings.ToLower(line), -1) {
			name := match[1]
			value := strings.Trim(match[2], `" `)
			if !found.has(name) || seconds(value) < seconds(found[name]) {
				found[name] = value
			}
		}
	}
	return found
}

func (d directives) has(name string) bool {
	_, ok := d[name]
	return ok
}

// whyNotShared says what marks an answer as meant for one reader alone, or gives "".
// An answer that sets a cookie may hold that session's secrets too, unless its origin says that it can be cached.
func whyNotShared(status int, h http.Header) string {
	d := directivesOf(h)
	cacheable := d.has("public") || d.has("max-age") || d.has("s-maxage")
	switch {
	case d.has("private"):
		return "marks it private"
	case d.has("no-store"):
		return "marks it no-store"
	case len(h["Set-Cookie"]) > 0 && !cacheable && status != http.StatusNotModified: // a 304 has nothing of its own to share
		return "sets a cookie with it, and neither marks it public nor gives it a max-age"
	}
	return ""
}

func isRedirect(status int) bool {
	switch status {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		return true
	}
	return false
}

// redirectOf is what readers are told of an origin's answer to the URL asked. A place below the
// origin's top is in the bucket, so readers stay at the boxes. The origin's address is never added to any other.
func redirectOf(status int, location string, top, asked *url.URL) (*object.Redirect, error) {
	reference, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	if location == "" || len(location) > maxLocationBytes {
		return nil, fmt.Errorf("its Location has %d bytes", len(location))
	}
	target := asked.ResolveReference(reference)
	within := url.URL{Path: target.Path, RawPath: target.RawPath, RawQuery: target.RawQuery, Fragment: target.Fragment}
	rest, below := strings.CutPrefix(within.String(), top.EscapedPath())
	sameServer := target.Scheme == top.Scheme && strings.EqualFold(target.Host, top.Host)
	switch {
	case sameServer && below:
		return &object.Redirect{Status: status, Location: rest, InBucket: true}, nil
	case reference.Host == "" && reference.Scheme == "":
		return &object.Redirect{Status: status, Location: within.String()}, nil
	}
	return &object.Redirect{Status: status, Location: reference.String()}, nil
}

// lifetime is how long an answer may be served without asking again, as RFC 9111 has a shared cache work it out.
// received stands in for a missing Date.
func lifetime(h http.Header, received time.Time) time.Duration {
	d := directivesOf(h)
	var allowed time.Duration
	switch {
	case d.has("no-cache"):
	case d.has("s-maxage"):
		allowed = seconds(d["s-maxage"])
	case d.has("max-age"):
		allowed = seconds(d["max-age"])
	case h.Get("Expires") != "":
		if date, err := http.ParseTime(h.Get("Date")); err == nil {
			received = date
		}
		if expires, err := http.ParseTime(h.Get("Expires")); err == nil && expires.After(received) {
			allowed = expires.Sub(received)
		}
	default:
		allowed = defaultLifetime
	}
	return max(allowed-seconds(h.Get("Age")), minLifetime)
}

// seconds is zero for what isn't a number, and at most about 68 years.
func seconds(text string) time.Duration {
	n, _ := strconv.ParseUint(text, 10, 31)
	return time.Duration(n) * time.Second
}

// locate is a key's URL. Whatever the key holds, that is below the origin's own path.
func locate(origin, key string) (*url.URL, error) {
	u, err := url.Parse(origin)
	if err != nil {
		return nil, err
	}
	segments := strings.Split(key, "/")
	for i := range segments {
		segments[i] = url.PathEscape(segments[i])
	}
	u.RawPath = strings.TrimSuffix(u.EscapedPath(), "/") + "/" + strings.Join(segments, "/")
	u.Path = strings.TrimSuffix(u.Path, "/") + "/" + key
	return u, nil
}

// An allowance is a token bucket of requests that bring nothing. They are known for that only when they
// end, so it is checked before and charged after, and requests that bring an object cost nothing.
type allowance struct {
	burst, perSecond float64
	// repaid is when what has been spent will have been earned back.
	repaid time.Time
}

func (a *allowance) left(now time.Time) bool {
	return a.repaid.Sub(now).Seconds()*a.perSecond < a.burst
}

func (a *allowance) charge(now time.Time) {
	if a.repaid.Before(now) {
		a.repaid = now
	}
	a.repaid = a.repaid.Add(time.Duration(float64(time.Second) / a.perSecond))
}
