package web

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// hostConfirmWait is how long a list of boxes waits for the ledger's word on its host name. Clients allow 3 s in all.
const hostConfirmWait = time.Second

// A Directory lists the boxes that a client may fail over to.
type Directory interface {
	http.Handler
	// Owns reports whether a host name is the boxes' own, and so no site's.
	Owns(host string) bool
}

// serveBoxes answers /-/boxes. A client takes a list that names no bucket to mean that it is not at a site's host name,
// and goes by that for a minute. So a box makes sure of it, as before a 404, and marks the list stale if it can't.
// With ?fresh it does so whenever it is out of touch.
func (fe *Frontend) serveBoxes(w http.ResponseWriter, r *http.Request) {
	host := api.HostIn(r.Host)
	couldBeASite := object.IsHostName(host) && !fe.cfg.Boxes.Owns(host)
	if couldBeASite && !fe.confirmHost(r) || r.URL.Query().Has("fresh") && !fe.cfg.Catalog.Fresh(r.Context()) {
		w.Header().Set(reply.HeaderStale, "1")
	}
	fe.tellSite(w, r)
	fe.cfg.Boxes.ServeHTTP(w, r)
}

// confirmHost reports whether the catalogue knows whose a request's host name was when the request came.
func (fe *Frontend) confirmHost(r *http.Request) bool {
	ctx, cancel := context.WithTimeout(r.Context(), hostConfirmWait)
	defer cancel()
	isASite := func() bool { return api.BucketAtHost(fe.cfg.Catalog, r.Host) != "" }
	return isASite() || fe.cfg.Catalog.Confirm(ctx, isASite) == nil
}
