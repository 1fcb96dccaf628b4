package web

import (
	"context"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/resolve"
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
	// resolved is what the request is of. The ask has copies of its site and target, which the read may amend.
	resolved resolve.Result
	// spent is how long after the read began it was last resolved.
	began time.Time
	spent time.Duration
	// corsRule is the one of the bucket's that lets the request's page read the answer, or nil.
	corsRule *object.CORSRule
	vacancy  vacancy
}

// read answers a GET or HEAD, or returns the refusal for its caller to send.
func (fe *Frontend) read(ctx context.Context, w http.ResponseWriter, add adder, a *ask, from source) error {
	began := time.Now()
	a.network = fe.cfg.Network
	a.takeHeaders(from)
	l := lookup{began: began}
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
	if fe.cfg.Admission != nil && fe.cfg.Admission.Shedding() {
		if err := fe.screen(ctx, add, a); err != nil {
			return err
		}
	}
	own := fe
	fe, err := own.find(ctx, w, a, from, &l)
	if err == errIsCall && a.site.Since > own.cfg.Catalog.Position() {
		return object.ErrTooFarBehind // a service is run by the box's own catalogue, which lacks the rule
	}
	if err == errIsCall && !a.passesCallsOn {
		fe.beginCall(add, a, &l)
	}
	if a.isWrite && a.site.Bucket != "" && isNotFound(err) {
		fe.showRoute(add, a, &l)
	}
	if err == errIsCall || a.isWrite || l.resolved.IsForeign {
		return err
	}
	err = fe.chooseHeaders(a, &l, err)
	if !a.head && l.query.Name != "" && (err != nil || !a.isRedirect()) {
		fe.cfg.Tally.Read(&l.answer, err, time.Since(began))
	}
	if err != nil {
		err = fe.sendMissing(ctx, w, add, a, &l, err)
		if err != nil && object.AsRefusal(err).Reason == object.NotNow && acceptsHTML(from.Joined("Accept", ",")) {
			return fe.sendUnavailable(ctx, w, add, a, &l, err)
		}
		return err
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
	l.corsRule = reply.CORS(addOwn, l.resolved.Settings.CORS, a.origin, a.method())
	if a.isRedirect() {
		fe.sendRedirect(w, add, a, l)
		return nil
	}
	return fe.sendFound(w, add, addOwn, a, l)
}

func (a *ask) isRedirect() bool { return a.target.Kind == site.Redirect || a.target.Kind == site.Slash }
