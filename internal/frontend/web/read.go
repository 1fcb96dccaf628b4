package web

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/express"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
)

// usualHeaders is as many as the box adds to nearly any answer.
const usualHeaders = 12

// A source is a request's headers, whichever server parsed them.
type source interface {
	First(name string) string
	Joined(name, separator string) string
}

// An adder puts a header on an answer. The name is a valid one, in canonical form.
type adder func(name, value string)

// Takes implements express.Handler.
func (fe *Frontend) Takes(path string) bool { return !strings.HasPrefix(path, "/-/") }

// TakeUp implements express.Handler.
func (fe *Frontend) TakeUp() time.Duration {
	if fe.cfg.Admission == nil {
		return 0
	}
	return fe.cfg.Admission.TakeUp()
}

// ServeRead implements express.Handler. It answers just as ServeHTTP would.
func (fe *Frontend) ServeRead(ctx context.Context, w *express.Response, r *express.Request) {
	a := ask{host: r.First("Host"), path: r.Path[1:], rawPath: r.RawPath, rawQuery: r.RawQuery, head: r.Head}
	defer func() { w.Bucket = a.site.bucketOf(a.path) }() // even if the transfer is broken off
	switch err := fe.read(ctx, w, w.Add, &a, r); err {
	case nil:
	case admission.ErrShed:
		fe.shed.Send(w)
	default:
		reply.Problem(w, err)
	}
}

// serveRead is ServeRead for net/http.
func (fe *Frontend) serveRead(w http.ResponseWriter, r *http.Request, a ask) error {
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
	}, &a, headers(r.Header))
}

// A lookup is what one read has found out. It lives on the stack. The connection and the ask are passed
// beside it: as fields, they would escape to the heap along with its strings.
type lookup struct {
	proof api.Proof
	// jar is what the client has seen, and what this read shows it.
	jar session.Jar
	// query has no name if the request was malformed.
	query  api.Query
	answer api.Answer
	// lent, if set, is a name that the catalogue lacks, and that the box has been told exists.
	lent object.Name
	// settings are those of the query's bucket.
	settings object.Bucket
	// corsRule is the one of those that lets the request's page read the answer, or nil.
	corsRule *object.CORSRule
}

// read answers a GET or HEAD, or returns the refusal for its caller to send.
func (fe *Frontend) read(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source) error {
	began := time.Now()
	a.network = fe.cfg.Network
	a.takeHeaders(from)
	if fe.cfg.Admission != nil && fe.cfg.Admission.Shedding() {
		if err := fe.screen(ctx, add, a); err != nil {
			return err
		}
	}
	if err := fe.checkHost(ctx, a); err != nil {
		return err
	}

	var l lookup
	l.proof = api.Proof{RawQuery: a.rawQuery, Authorization: from.First("Authorization"), Cookies: from.Joined("Cookie", ";")}
	l.jar = a.network.ParseCookies(l.proof.Cookies)
	err := fe.find(ctx, w, a, from, &l)
	if foreign := fe.checkHost(ctx, a); foreign != nil { // the box may have just heard of the host name
		discard(&l.answer)
		return foreign
	}
	l.settings = fe.cfg.Catalog.Bucket(l.query.Name.Bucket())
	err = fe.chooseHeaders(a, &l, err)
	isRedirect := a.target.Kind == site.Redirect || a.target.Kind == site.Slash
	if !a.head && l.query.Name != "" && (err != nil || !isRedirect) {
		fe.cfg.Tally.Read(&l.answer, err, time.Since(began))
	}
	if err != nil {
		return fe.sendMissing(ctx, w, add, a, &l, err)
	}

	addOwn := add // for the box's own headers, which the site's replace
	if len(a.headers) > 0 {
		addOwn = func(name, value string) {
			if name == "Vary" || !a.sets(name) {
				add(name, value)
			}
		}
	}
	l.corsRule = reply.CORS(addOwn, l.settings.CORS, a.origin, a.method())
	if isRedirect {
		fe.sendRedirect(w, add, a, &l)
		return nil
	}
	return fe.sendFound(w, add, addOwn, a, &l)
}

// checkHost refuses a path that names another bucket than its host name's. No other path can reach one.
func (fe *Frontend) checkHost(ctx context.Context, a *ask) error {
	if !a.namesBucket {
		return nil
	}
	return api.ConfirmHost(ctx, fe.cfg.Catalog, a.host, object.Name(a.path).Bucket())
}
