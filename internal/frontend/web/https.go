package web

import (
	"net"
	"net/http"
	"net/url"
	"strings"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// ToHTTPS redirects reads to the same host name and path, on a port that may be "" for the usual one.
// It refuses a write: if that were followed, its sender would never learn that it is sending its token in the clear.
func ToHTTPS(port string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if host == "" || !isGetOrHead(r.Method) {
			reply.Problem(w, object.Refuse(object.Malformed, "this port only redirects GET and HEAD at a host name; use HTTPS"))
			return
		}
		to := *r.URL
		to.Scheme = "https"
		to.User = nil
		to.Host = net.JoinHostPort(host, port)
		if port == "" || port == "443" {
			to.Host = strings.TrimSuffix(to.Host, ":"+port)
		}
		w.Header().Set("Location", reply.URI(to.String()))
		w.Header().Set("Connection", "close") // the rider has no more to ask here, and the port has little room
		w.WriteHeader(http.StatusMovedPermanently)
	})
}
