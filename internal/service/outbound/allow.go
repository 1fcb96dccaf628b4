package outbound

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// normalise gives the URL that is judged, and then sent: it has no dot segments, however they were spelt.
// It reports false for one that another server could take for a different place.
func normalise(u *url.URL) (*url.URL, bool) {
	if defaultPorts[u.Scheme] == "" || u.User != nil || u.Hostname() == "" {
		return nil, false
	}
	plain := *u
	plain.RawPath = strings.NewReplacer("%2e", ".", "%2E", ".").Replace(u.EscapedPath())
	normal := plain.ResolveReference(&plain)
	normal.Host = strings.ToLower(normal.Host)
	normal.Path = cmp.Or(normal.Path, "/")
	return normal, !object.MayClimb(normal.Path)
}

// isAllowed reports whether a normal URL is one of some, or below one. "/api" covers "/api/stops", and not "/apiary".
func isAllowed(u *url.URL, allowed []string) bool {
	return slices.ContainsFunc(allowed, func(text string) bool {
		parsed, err := url.Parse(text)
		if err != nil {
			return false
		}
		top, ok := normalise(parsed)
		if !ok || top.Scheme != u.Scheme || top.Hostname() != u.Hostname() || portOf(top) != portOf(u) {
			return false
		}
		path := u.EscapedPath()
		return path == top.EscapedPath() || strings.HasPrefix(path, strings.TrimSuffix(top.EscapedPath(), "/")+"/")
	})
}

func portOf(u *url.URL) string { return cmp.Or(u.Port(), defaultPorts[u.Scheme]) }
