package web

import (
	"errors"
	"net/http"
	"net/url"
	"strings"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// errIsCall ends a read whose path the site's _redirects lead to a service. Nothing has been sent.
var errIsCall = errors.New("this path leads to a service, which can't be called now; try again")

// mayBeCall reports whether a request that is no read could be for a service at a site's own path. A publisher's write is for the file there.
func mayBeCall(r *http.Request, path string) bool {
	isWrite := r.Method == http.MethodPut || r.Method == http.MethodDelete
	isPublishers := isWrite && access.HasCredential(first(r.Header, "Authorization"))
	return !isGetOrHead(r.Method) && !isPublishers && !strings.HasPrefix(path, "-/")
}

// callByRule has a service answer a request, if the site's _redirects lead its path to one.
func (fe *Frontend) callByRule(w http.ResponseWriter, r *http.Request) (isAnswered bool) {
	at := fe.siteAt(r.Host)
	if at.Rules() == nil || fe.cfg.Services == nil {
		return false
	}
	route := at.Rules().RouteAsSpelt(at.Host, r.URL.Path, r.URL.EscapedPath())
	called, isCall := route.Call(at.Bucket)
	if !isCall {
		return false
	}
	target := &url.URL{RawPath: "/-/run/" + called}
	target.Path, _ = url.PathUnescape(target.RawPath) // the rules have escaped it
	target.RawQuery = strings.Trim(strings.TrimPrefix(route.Query, "?")+"&"+r.URL.RawQuery, "&")
	call := *r
	call.URL = target
	fe.cfg.Services.ServeHTTP(w, &call)
	return true
}

// isWritable reports whether a name is one that services write. Such a file hides no service's path, or a caller could make it do so.
func (fe *Frontend) isWritable(name object.Name) bool {
	return fe.cfg.Catalog.Bucket(name.Bucket()).Powers.IsWritable(name.Key())
}
