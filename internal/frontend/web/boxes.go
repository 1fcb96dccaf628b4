package web

import (
	"net/http"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A Directory lists the boxes that a client may fail over to.
type Directory interface {
	http.Handler
	// Lists reports whether a listed box's own URL has this host name.
	Lists(host string) bool
}

// serveBoxes answers /-/boxes. A client takes a list that names no bucket to mean that it is not at a site's host name,
// so a box that can't know that marks the list stale.
func (fe *Frontend) serveBoxes(w http.ResponseWriter, r *http.Request) {
	host := api.HostIn(r.Host)
	couldBeASite := object.IsHostName(host) && !fe.cfg.Boxes.Lists(host)
	if couldBeASite && !fe.cfg.Catalog.Fresh(r.Context()) {
		w.Header().Set(reply.HeaderStale, "1")
	}
	fe.tellSite(w, r)
	fe.cfg.Boxes.ServeHTTP(w, r)
}
