package web

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/read/admission"
)

// usualHeaders is as many as the box adds to nearly any answer.
const usualHeaders = 12

// Takes implements exchange.Reader.
func (fe *Frontend) Takes(path string) bool { return !strings.HasPrefix(path, "/-/") }

// TakeUp implements exchange.Reader.
func (fe *Frontend) TakeUp() time.Duration {
	if fe.cfg.Admission == nil {
		return 0
	}
	return fe.cfg.Admission.TakeUp()
}

// Gate implements exchange.Gated.
func (fe *Frontend) Gate() *admission.Gate { return fe.cfg.Admission }

// ServeRead implements exchange.Reader. It answers just as ServeHTTP would.
func (fe *Frontend) ServeRead(ctx context.Context, w *exchange.Response, r *exchange.Request) {
	a := ask{host: r.First("Host"), path: r.Path[1:], rawPath: r.RawPath, rawQuery: r.RawQuery, head: r.Head, passesCallsOn: true}
	defer func() { w.Bucket = a.site.BucketOf(a.path) }() // even if the transfer is broken off
	switch err := fe.read(ctx, w, w.Add, &a, r); err {
	case nil:
	case errIsCall:
		w.IsPassedOn = true
	case admission.ErrShed:
		fe.shed.Send(w)
	case admission.ErrSiteShed:
		fe.siteShed.Send(w)
	default:
		reply.Problem(w, err)
	}
}

// serveRead is ServeRead for net/http.
func (fe *Frontend) serveRead(w http.ResponseWriter, r *http.Request, a *ask) error {
	a.host = r.Host
	a.rawPath = cmp.Or(r.URL.RawPath, r.URL.EscapedPath())
	a.head = r.Method == http.MethodHead
	h := w.Header()
	values := make([]string, 0, usualHeaders) // one allocation for all the headers' slices
	return fe.read(r.Context(), w, func(name, value string) {
		if name == "Set-Cookie" {
			h.Add(name, value)
			return
		}
		if name == "Vary" && h[name] != nil {
			value = first(h, name) + ", " + value
		}
		values = append(values, value)
		h[name] = values[len(values)-1 : len(values) : len(values)]
	}, a, headers(r.Header))
}
