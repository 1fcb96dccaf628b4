package web

import (
	"context"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A source is a request's headers, whichever server parsed them.
type source interface {
	First(name string) string
	Joined(name, separator string) string
}

// An adder puts a header on an answer. The name is a valid one, in canonical form.
type adder func(name, value string)

// jars are reused, since a new one's lists would be most of what a hit allocates.
var jars = sync.Pool{New: func() any { return new(session.Jar) }}

// A lookup is what one read has found out. It lives on the stack. The connection and the ask are passed
// beside it: as fields, they would escape to the heap along with its strings.
type lookup struct {
	proof api.Proof
	// jar is what the client has seen, and what this read shows it.
	jar *session.Jar
	// query has no name if the request was malformed.
	query  api.Query
	answer api.Answer
	lent   lentFiles
	// settings are those of the query's bucket.
	settings object.Bucket
	// corsRule is the one of those that lets the request's page read the answer, or nil.
	corsRule *object.CORSRule
	vacancy  vacancy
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
	return fe.findAndSend(ctx, w, add, a, from, began)
}

// findAndSend is apart from read for its large frame. Without that, a refusal fits in a stack of 8 KiB, and a flood has thousands.
func (fe *Frontend) findAndSend(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source, began time.Time) error {
	var l lookup
	l.proof = api.Proof{RawQuery: a.rawQuery, Authorization: from.First("Authorization"), Cookies: from.Joined("Cookie", ";")}
	l.jar = jars.Get().(*session.Jar)
	defer jars.Put(l.jar)
	l.jar.Refill(a.network.For(from.First("User-Agent")), l.proof.Cookies)
	if ready := fe.cfg.Ready.find(ctx, a, &l); ready != nil && !a.isWrite {
		a.site.Bucket = ready.siteBucket
		if fe.sendReady(w, add, l.jar, ready, began) {
			return nil
		}
	}
	err := fe.find(ctx, w, a, from, &l)
	if err == errIsCall && !a.passesCallsOn {
		fe.beginCall(add, a, &l)
	}
	if a.isWrite && a.site.Bucket != "" && isNotFound(err) {
		fe.showRoute(add, a, &l)
	}
	if err == errIsCall || a.isWrite {
		return err
	}
	if foreign := fe.checkHost(ctx, a); foreign != nil { // the box may have just heard of the host name
		discard(&l.answer)
		return foreign
	}
	l.settings = fe.cfg.Catalog.Bucket(l.query.Name.Bucket())
	err = fe.chooseHeaders(a, &l, err)
	if !a.head && l.query.Name != "" && (err != nil || !a.isRedirect()) {
		fe.cfg.Tally.Read(&l.answer, err, time.Since(began))
	}
	if err != nil {
		return fe.sendMissing(ctx, w, add, a, &l, err)
	}

	draft := fe.cfg.Ready.draft(a, &l)
	if draft == nil {
		return fe.send(w, add, a, &l)
	}
	err = fe.send(w, func(name, value string) {
		draft.note(name, value)
		add(name, value)
	}, a, &l)
	if err == nil {
		draft.finish(&l)
	}
	return err
}

// send answers a read that has found a version or a redirect.
func (fe *Frontend) send(w http.ResponseWriter, add adder, a *ask, l *lookup) error {
	addOwn := add // for the box's own headers, which the site's replace
	if len(a.headers) > 0 {
		addOwn = func(name, value string) {
			if name == "Vary" || !a.sets(name) {
				add(name, value)
			}
		}
	}
	l.corsRule = reply.CORS(addOwn, l.settings.CORS, a.origin, a.method())
	if a.isRedirect() {
		fe.sendRedirect(w, add, a, l)
		return nil
	}
	return fe.sendFound(w, add, addOwn, a, l)
}

func (a *ask) isRedirect() bool { return a.target.Kind == site.Redirect || a.target.Kind == site.Slash }

// checkHost refuses a path that names another bucket than its host name's. No other path can reach one.
func (fe *Frontend) checkHost(ctx context.Context, a *ask) error {
	if !a.namesBucket {
		return api.CheckHostIsKnown(fe.cfg.Catalog, a.host)
	}
	return api.ConfirmHost(ctx, fe.cfg.Catalog, a.host, object.Name(a.path).Bucket())
}
