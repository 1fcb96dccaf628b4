package origin

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"unicode/utf8"

	"harborline.example/tidewater/internal/object"
)

// maxLocationBytes bounds a redirect, of which a box remembers thousands.
const maxLocationBytes = 4 << 10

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
	location = escape(location, func(c byte) bool { return c < utf8.RuneSelf })
	reference, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	if location == "" || len(location) > maxLocationBytes {
		return nil, fmt.Errorf("its Location has %d bytes", len(location))
	}
	target := asked.ResolveReference(reference)
	within := url.URL{Path: target.Path, RawPath: target.RawPath, RawQuery: target.RawQuery, Fragment: target.Fragment}
	rest, isBelow := cutFolder(cmp.Or(target.EscapedPath(), "/"), top.Path)
	// A server behind a proxy that ends TLS names itself with http. If it means that, it would loop.
	isBehindProxy := top.Scheme == "https" && target.Scheme == "http" && serverOf(target, "https") == serverOf(top, "https") &&
		target.RequestURI() != asked.RequestURI()
	switch {
	case isBelow && (serverOf(target, target.Scheme) == serverOf(top, top.Scheme) || isBehindProxy):
		after := url.URL{RawQuery: target.RawQuery, Fragment: target.Fragment}
		return &object.Redirect{Status: status, Location: rest + after.String(), InBucket: true}, nil
	case reference.Host == "" && reference.Scheme == "":
		return &object.Redirect{Status: status, Location: within.String()}, nil
	}
	return &object.Redirect{Status: status, Location: reference.String()}, nil
}

// serverOf gives one spelling of a URL's host and port under a scheme (RFC 9110, 4.2.3).
func serverOf(u *url.URL, scheme string) string {
	host := strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.String()
	}
	port := strings.TrimLeft(u.Port(), "0")
	if u.Scheme == "http" && port == "80" || u.Scheme == "https" && port == "443" {
		port = ""
	}
	return scheme + "://" + net.JoinHostPort(host, port)
}

// cutFolder takes a folder, however that is escaped, off the start of an escaped path.
func cutFolder(escapedPath, folder string) (rest string, isBelow bool) {
	depth := strings.Count(folder, "/")
	segments := strings.SplitAfterN(escapedPath, "/", depth+1)
	if len(segments) <= depth {
		return "", false
	}
	return segments[depth], decodesTo(strings.Join(segments[:depth], ""), folder)
}
