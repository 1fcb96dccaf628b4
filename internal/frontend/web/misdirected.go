package web

import (
	"net/http"
	"path"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// refuseOrder refuses a write that is, to the letter, an administrator's order that was sent to the wrong port. "v1" is a
// good name for a bucket, so a revocation would pass for the deletion of an object, and the riders' key would be published.
// No name is barred: a publisher's token writes these like any others, and one that exists can be deleted.
func (fe *Frontend) refuseOrder(r *http.Request, grant access.Grant, name object.Name) error {
	if grant.MayAdminister() != nil || !isOrder(r.Method, r.URL.Path) {
		return nil
	}
	newest, known := fe.cfg.Catalog.Newest(name)
	deletesAnObject := r.Method == http.MethodDelete && known && (!newest.Deleted || r.URL.RawQuery != "")
	if deletesAnObject {
		return nil
	}
	return object.Refuse(object.Malformed, "%s %s is an order for the admin port, and this is the port for objects, so nothing was done; "+
		"to write an object of that name, use a publisher's token", r.Method, r.URL.Path)
}

// isOrder knows the admin port's PUTs and DELETEs. This port refuses their other methods anyway.
func isOrder(method, urlPath string) bool {
	switch path.Dir(urlPath) {
	case "/v1/retention":
		return method == http.MethodPut
	case "/v1/tokens", "/v1/invitations", "/v1/boxes", "/v1/drain":
		return method == http.MethodDelete
	}
	isDisk, _ := path.Match("/v1/boxes/*/disk", urlPath) // the patterns are well formed
	isSecret, _ := path.Match("/v1/buckets/*/secrets/*", urlPath)
	return urlPath == "/v1/certificate" ||
		urlPath == "/v1/fork" && method == http.MethodDelete ||
		(isDisk || isSecret) && method == http.MethodPut
}
