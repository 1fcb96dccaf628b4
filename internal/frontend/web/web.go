// Package web is the HTTP frontend: the one that riders' apps read through.
package web

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/read/admission"
)

const (
	objectMethods = "GET, HEAD, PUT, DELETE, OPTIONS"
	headerBucket  = "Tidewater-Bucket"
	// stagePrefix is where a file is uploaded for a release that is yet to come.
	stagePrefix = "-/stage/"
)

// Config is what the frontend stands in front of.
type Config struct {
	Reader    api.Reader
	Publisher api.Publisher
	Releaser  api.Releaser
	Census    api.Census
	Purger    Purger
	Catalog   api.Catalog
	Keyring   *access.Keyring
	Network   session.Network
	// TrustedHolders may be nil.
	TrustedHolders api.TrustedHolders
	// Gate makes signed links. It is Reader that checks them.
	Gate *private.Gate
	// Services answers everything under /-/run/ and /-/stderr/. It may be nil.
	Services http.Handler
	// Boxes answers /-/boxes. It may be nil.
	Boxes Directory
	// Admission is the gate that Reader's costly reads pass. It may be nil.
	Admission *admission.Gate
	// Uploads admits every request whose body is read. It may be nil.
	Uploads *intake.Door
	// Writes is shared by the box's ports, since a client may use both. If it is nil, the frontend has one of its own.
	Writes *writes.Queue
	// Ready may be nil.
	Ready *ReadyAnswers
	// Tally counts the reads and writes.
	Tally *tally.Tally
}

// A Frontend serves the HTTP interface. It routes by hand, because http.ServeMux
// would redirect a key with a doubled slash to another key.
type Frontend struct {
	cfg Config
	// excerpt is what cfg.Catalog is a view of, or nil if that is the box's own.
	excerpt  *object.Excerpt
	releases *parsedReleases
	// The releases of excerpts, and former ones, are apart, so that they don't make the next read
	// parse the box's present rules again.
	excerptReleases, shownReleases, formerReleases *parsedReleases
	// shed and siteShed are nearly every answer of a flooded box, whose reads have only the CPU that
	// they leave.
	shed, siteShed reply.Prepared
	// pageTurn is for inTurn.
	pageTurn *sync.Mutex
}

// New makes a Frontend.
func New(cfg Config) *Frontend {
	cfg.Writes = cmp.Or(cfg.Writes, writes.New(cfg.Catalog))
	return &Frontend{
		cfg:             cfg,
		pageTurn:        new(sync.Mutex),
		releases:        new(parsedReleases),
		excerptReleases: &parsedReleases{isOfExcerpts: true},
		shownReleases:   new(parsedReleases),
		formerReleases:  new(parsedReleases),
		shed:            reply.Prepare(admission.ErrShed),
		siteShed:        reply.Prepare(admission.ErrSiteShed),
	}
}

func (fe *Frontend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path := strings.TrimPrefix(r.URL.Path, "/")
	if err := fe.awaitSettings(r, path); err != nil {
		reply.CORS(w.Header().Set, nil, first(r.Header, "Origin"), r.Method)
		reply.Problem(w, err)
		reply.Linger(w, r, err)
		return
	}
	if fe.cfg.Services != nil && (strings.HasPrefix(path, "-/run/") || strings.HasPrefix(path, "-/stderr/")) {
		fe.cfg.Services.ServeHTTP(w, r)
		return
	}
	if mayBeCall(r, path) && fe.callByRule(w, r, path) || fe.replayAtPath(w, r, path) {
		return
	}
	if r.Method != http.MethodOptions && !isRead(r.Method, path) { // those see to it themselves
		reply.CORS(w.Header().Set, fe.corsRules(r.Host, path), first(r.Header, "Origin"), r.Method)
	}
	var err error
	switch {
	case r.Method == http.MethodOptions:
		err = reply.Preflight(w, r, objectMethods, fe.corsRules(r.Host, path))
	case strings.HasPrefix(path, signPrefix):
		err = fe.serveSign(w, r, path)
	case strings.HasPrefix(path, signedPrefix):
		err = fe.serveSigned(w, r, path)
	case path == "-/boxes" && fe.cfg.Boxes != nil:
		fe.serveBoxes(w, r)
	case strings.HasPrefix(path, stagePrefix) && r.Method == http.MethodPut:
		r.Host = "" // the path has the bucket
		err = fe.write(w, r, strings.TrimPrefix(path, stagePrefix), nil, true)
	case strings.HasPrefix(path, "-/deploy/") || strings.HasPrefix(path, "-/rollback/"):
		err = fe.serveRelease(w, r, path)
	case strings.HasPrefix(path, uploadsPrefix):
		err = fe.serveUploads(w, r, path)
	case strings.HasPrefix(path, giveUpPrefix):
		err = fe.serveGiveUp(w, r, path)
	case strings.HasPrefix(path, purgePrefix):
		err = fe.servePurge(w, r, path)
	case strings.HasPrefix(path, "-/"):
		fe.tellSite(w, r)
		err = fe.serveListing(w, r, path)
	case isGetOrHead(r.Method):
		err = fe.readOrCall(w, r, path)
	case r.Method == http.MethodPut || r.Method == http.MethodDelete:
		err = fe.writeOnce(w, r, path)
	default:
		reply.WrongMethod(w, objectMethods)
	}
	if err != nil {
		reply.Problem(w, err)
		reply.Linger(w, r, err)
	}
}

// awaitSettings holds back all but reads, which may be willing to wait for longer, and begin again if the settings change.
// The list of boxes needs none, and is how a client finds another.
func (fe *Frontend) awaitSettings(r *http.Request, path string) error {
	if isRead(r.Method, path) || path == "-/boxes" {
		return nil
	}
	return api.AwaitSettings(r.Context(), fe.cfg.Catalog)
}

// tellSite tells a client at a site's host name that its paths are one bucket's keys, unlike those at the boxes' own URLs.
func (fe *Frontend) tellSite(w http.ResponseWriter, r *http.Request) {
	if bucket := api.BucketAtHost(fe.cfg.Catalog, r.Host); bucket != "" {
		w.Header().Set(headerBucket, bucket)
		w.Header().Add("Access-Control-Expose-Headers", headerBucket)
	}
}

// authenticate checks a request's token.
func (fe *Frontend) authenticate(r *http.Request) (access.Grant, error) {
	authorization := first(r.Header, "Authorization")
	if err := api.AwaitToken(r.Context(), fe.cfg.Catalog, fe.cfg.Keyring, access.IDIn(authorization)); err != nil {
		return access.Grant{}, err
	}
	return fe.cfg.Keyring.Authenticate(r.Context(), authorization)
}

// admit returns when a write may go ahead, and its body be read. u says what will become of that.
func (fe *Frontend) admit(w http.ResponseWriter, r *http.Request, grant access.Grant, u intake.Upload) (*intake.Pass, error) {
	u.Token = grant.ID
	u.Recheck = func() error { return fe.cfg.Keyring.Recheck(grant) }
	u.Size = r.ContentLength
	return fe.cfg.Uploads.Admit(w, r, u)
}

// BucketOf is the bucket that a request names, for the port's counts.
func (fe *Frontend) BucketOf(r *http.Request) string {
	path := strings.TrimPrefix(r.URL.Path, "/")
	own, isOwn := strings.CutPrefix(path, "-/")
	if !isOwn {
		at := fe.siteAt(r.Host)
		return at.BucketOf(path)
	}
	_, name, _ := strings.Cut(own, "/")
	if strings.HasPrefix(path, signedPrefix) {
		_, name, _ = strings.Cut(name, "/")
	}
	return object.Name(name).Bucket()
}

// first is Header.Get for a name that is already canonical, which spares each read the check.
func first(h http.Header, name string) string {
	if values := h[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// list is a header whose lines make up one comma-separated list.
func list(h http.Header, name string) string { return strings.Join(h[name], ",") }

// headers makes net/http's headers a source.
type headers http.Header

func (h headers) First(name string) string { return first(http.Header(h), name) }

func (h headers) Joined(name, separator string) string { return strings.Join(h[name], separator) }

// queryVersion reads ?version=N, or gives zero. Other parameters are the client's own business.
func queryVersion(rawQuery string) (object.Version, error) {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		// Not url.ParseQuery, which drops what it can't read: a mistyped release would delete the name.
		if name, escaped, _ := strings.Cut(parameter, "="); name == "version" {
			text, _ := url.QueryUnescape(escaped)
			v, err := strconv.ParseUint(text, 10, 64)
			if err != nil || v == 0 {
				return 0, object.Refuse(object.Malformed, "?version= must be a positive integer, not %q", escaped)
			}
			return object.Version(v), nil
		}
	}
	return 0, nil
}
