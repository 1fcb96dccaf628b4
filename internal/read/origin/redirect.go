package origin

import (
	"fmt"
	"net/http"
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
