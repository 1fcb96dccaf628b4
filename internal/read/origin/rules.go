package origin

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// defaultLifetime is for an origin that says nothing about caching.
	defaultLifetime = time.Hour
	// minLifetime keeps a popular name that may not be cached from passing all its reads on to the origin.
	minLifetime = time.Second
)

// lifetime is how long an answer may be served without asking again, as RFC 9111 has a shared cache work it out.
// received stands in for a missing Date.
func lifetime(h http.Header, received time.Time) time.Duration {
	directives := map[string]string{}
	for directive := range strings.SplitSeq(strings.ToLower(strings.Join(h.Values("Cache-Control"), ",")), ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(directive), "=")
		directives[name] = strings.Trim(value, `"`)
	}
	has := func(name string) bool { _, ok := directives[name]; return ok }
	var allowed time.Duration
	switch {
	case has("no-cache"), has("no-store"), has("private"):
	case has("s-maxage"):
		allowed = seconds(directives["s-maxage"])
	case has("max-age"):
		allowed = seconds(directives["max-age"])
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
