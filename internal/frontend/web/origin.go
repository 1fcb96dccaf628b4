package web

import (
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// passRedirectOn answers a read as the bucket's origin did. A place in the bucket is given as this reader would ask for it.
func passRedirectOn(w http.ResponseWriter, add adder, a *ask, name object.Name, to *object.Redirect) {
	location := to.Location
	switch {
	case !to.InBucket:
	case a.site.bucket == "":
		location = "/" + name.Bucket() + "/" + location
	case strings.HasPrefix(location, "/"):
		location = "/./" + location // two slashes would begin another host's name
	default:
		location = "/" + location
	}
	add("Location", location)
	add("Cache-Control", "private, no-cache")
	add("Content-Length", "0")
	w.WriteHeader(to.Status)
}
