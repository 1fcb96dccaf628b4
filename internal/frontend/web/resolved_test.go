package web_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// callAt asks a box at which every service answers with its own path.
func callAt(box *apitest.Box, catalog api.Catalog, method, path, cookies string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "http://app.example"+path, nil)
	request.Header.Set("Cookie", cookies)
	got := httptest.NewRecorder()
	frontendOf(box, func(cfg *web.Config) {
		cfg.Catalog = catalog
		cfg.Services = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) })
	}).ServeHTTP(got, request)
	return got
}

func cookiesOf(got *httptest.ResponseRecorder) (cookies string) {
	for _, c := range got.Result().Cookies() {
		cookies += c.Name + "=" + c.Value + "; "
	}
	return cookies
}

func TestNoKindOfAnswerTakesAClientBackAtABoxThatIsBehind(t *testing.T) {
	const (
		toService = "/news/* /pages.wasm/:splat 200"
		forced    = "/menus/* /news/:splat 200!"
	)
	publish := func(r rig) { r.publish("/app/news/new", "new") }
	remove := func(r rig) { r.asAdmin("DELETE", "/app/news/old", "").want(204) }
	reroute := func(r rig) { r.rewrite("/news/* /next.wasm/:splat 200") }
	for name, c := range map[string]struct {
		rule, method, path string
		change             func(rig)
	}{
		"a forced rewrite's target comes": {rule: forced, method: "GET", path: "/menus/new", change: publish},
		"a forced rewrite's target goes":  {rule: forced, method: "GET", path: "/menus/old", change: remove},
		"a file takes a service's path":   {rule: toService, method: "GET", path: "/news/new", change: publish},
		"a service takes a file's path":   {rule: toService, method: "GET", path: "/news/old", change: remove},
		"a read has another service":      {rule: toService, method: "GET", path: "/news/x", change: reroute},
		"a POST has another service":      {rule: toService, method: "POST", path: "/news/x", change: reroute},
		"a POST has lost its service":     {rule: toService, method: "POST", path: "/news/x", change: func(r rig) { r.rewrite(forced) }},
		"a POST has its first service":    {rule: forced, method: "POST", path: "/news/x", change: reroute},
	} {
		r := newSite(t)
		r.publish("/app/news/old", "old")
		r.rewrite(c.rule)
		behind := r.box.CutOff()
		c.change(r)
		seen := callAt(r.box, r.box, c.method, c.path, "")
		again := callAt(r.box, r.box, c.method, c.path, cookiesOf(seen))
		back := callAt(behind, behind, c.method, c.path, cookiesOf(seen))
		if seen.Code >= 500 || again.Code != seen.Code || back.Code != 503 {
			t.Errorf("%s: the client got %d, then %d, and then %d %s at the box that is behind", name, seen.Code, again.Code, back.Code, back.Body)
		}
	}
}

// A hearsOnAsking is a box that has a name only once it has asked the leader.
type hearsOnAsking struct {
	*apitest.Box
	name object.Name
}

func (h hearsOnAsking) Confirm(ctx context.Context, _ func() bool) error {
	_, err := h.Publish(ctx, api.Upload{Name: h.name, Body: strings.NewReader("the file")})
	return err
}

func TestAServiceTakesAPathOnlyIfItSurelyHasNoFileOrIsMarkedStale(t *testing.T) {
	r := newSite(t)
	r.rewrite("/* /pages.wasm/:splat 200")
	cutOff := r.box.CutOff()
	if got := callAt(cutOff, cutOff, "GET", "/new", ""); got.Code != 200 || got.Header().Get("Tidewater-Stale") == "" {
		t.Errorf("in a cut it got %d, with %v", got.Code, got.Header())
	}
	got := callAt(r.box, hearsOnAsking{Box: r.box, name: "app/new"}, "GET", "/new", "")
	if got.Body.String() != "the file" {
		t.Errorf("just after its publish it got %d %s", got.Code, got.Body)
	}
}

func TestAForcedRewritesMissingTargetIsAskedForLikeAnyMissingName(t *testing.T) {
	r := newSite(t)
	r.publish("/app/menus/today", "hidden by the rule")
	r.rewrite("/menus/* /data/:splat 200!")
	unsure := func(context.Context, api.Query) (api.Answer, error) {
		return api.Answer{}, object.Refuse(object.NotNow, "no leader")
	}
	if got := getThrough(unsure, r.box, "/menus/today"); got.Code != 503 {
		t.Errorf("a box that could not make sure gave %d", got.Code)
	}
	r.get("/menus/today", atSite).want(404)
	seen := r.publish("/app/data/today", "menu").version()
	deletion := r.asAdmin("DELETE", "/app/data/today", "").version()
	r.get("/menus/today", atSite, "Tidewater-Min-Version: "+seen).want(404, "Tidewater-Version: "+deletion)
}

func TestAFileHasItsOwnHeadersByEveryPath(t *testing.T) {
	r := newSite(t)
	r.asAdmin("PUT", "/app/page.html", "page", "Content-Language: cy")
	r.asAdmin("PUT", "/app/docs/index.html", "page", "Content-Language: cy")
	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{
		Headers:   "/*\n  X-Policy: loose\n/*.html\n  ! X-Policy\n  X-Policy: strict\n  Content-Encoding: own\n/gone\n  Content-Encoding: other",
		Redirects: "/other /page.html 200\n/gone /page.html 410",
	}})
	for path, status := range map[string]int{"/page.html": 200, "/page": 200, "/docs/": 200, "/other": 200, "/gone": 410} {
		got := callAt(r.box, r.box, "GET", path, "")
		if h := got.Header(); got.Code != status || h.Get("X-Policy") != "strict" || h.Get("Content-Encoding") != "own" || h.Get("Content-Language") != "cy" {
			t.Errorf("%s got %d, with %v", path, got.Code, h)
		}
	}
}

func TestAFallbackKeepsItsRoutesGuards(t *testing.T) {
	r := newSite(t)
	r.publish("/app/index.html", "shell")
	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{
		Headers:   "/*\n  X-Frame-Options: DENY\n  Cache-Control: private, no-store\n/index.html\n  ! X-Frame-Options\n  ! Cache-Control\n  Cache-Control: max-age=60",
		Redirects: "/account/* /index.html 200",
	}})
	r.get("/account/pay", atSite).want(200, "X-Frame-Options: DENY", "Cache-Control: private, no-store")
	r.get("/", atSite).want(200, "X-Frame-Options: ", "Cache-Control: max-age=60")
}

func TestACallThatIsHandedBackIsLedByTheLaterReleasesRule(t *testing.T) {
	for _, method := range []string{"GET", "POST"} {
		r := newSite(t)
		r.rewrite("/news/* /pages.wasm/:splat 200")
		services := func(w http.ResponseWriter, call *http.Request) {
			if strings.Contains(call.URL.Path, "pages.wasm") {
				r.rewrite("/news/* /next.wasm/:splat 200")
				api.RoutingOf(call.Context()).IsOutdated = true
				return
			}
			_, _ = io.WriteString(w, call.URL.Path)
		}
		got := httptest.NewRecorder()
		frontend := frontendOf(r.box, func(cfg *web.Config) { cfg.Services = http.HandlerFunc(services) })
		frontend.ServeHTTP(got, httptest.NewRequest(method, "http://app.example/news/x", nil))
		if got.Body.String() != "/-/run/app/next.wasm/x" {
			t.Errorf("%s got %d %q", method, got.Code, got.Body)
		}
	}
}

// A formerMirror is a catalogue whose buckets all lost an origin at one position.
type formerMirror struct {
	*apitest.Box
	since object.Version
}

func (m formerMirror) Bucket(name string) object.Bucket {
	settings := m.Box.Bucket(name)
	settings.QueriesSince = m.since
	return settings
}

func TestAClientWhoseQueryWasAnsweredByItsKeyIsRefusedByABoxThatStillKeepsQueriesApart(t *testing.T) {
	r := newSite(t)
	r.publish("/app/fares", "for every stop")
	behind := r.box.CutOff()
	r.publish("/other/name", "stands for the change of settings")
	ahead := formerMirror{Box: r.box, since: r.box.Position()}
	for path, want := range map[string]int{"/fares?stop=1": 503, "/fares": 200} {
		seen := callAt(r.box, ahead, "GET", path, "")
		again := callAt(r.box, ahead, "GET", path, cookiesOf(seen))
		back := callAt(behind, behind, "GET", path, cookiesOf(seen))
		if seen.Code != 200 || again.Code != 200 || back.Code != want {
			t.Errorf("at %s the client got %d, then %d, and then %d at the box that is behind", path, seen.Code, again.Code, back.Code)
		}
	}
}

// A droppedIndex is a catalogue in which an earlier release had news/index.html.
type droppedIndex struct{ *apitest.Box }

func (d droppedIndex) Newest(name object.Name) (object.Record, bool) {
	rec, known := d.Box.Newest(name)
	if name == "app/news/index.html" {
		rec.Stored = rec.Version
	}
	return rec, known
}

func TestADroppedIndexIsNotServedToAClientThatHasSeenItYield(t *testing.T) {
	r := newSite(t)
	r.publish("/app/news/index.html", "dropped")
	r.rewrite("/old /new")
	behind := r.box.CutOff()
	r.publish("/app/news.html", "published")
	seen := callAt(r.box, droppedIndex{r.box}, "GET", "/news/", "")
	back := callAt(behind, droppedIndex{behind}, "GET", "/news/", cookiesOf(seen))
	if seen.Code != 301 || back.Code != 503 {
		t.Errorf("the client got %d, and then %d %s at the box that is behind", seen.Code, back.Code, back.Body)
	}
}

// A hearingReader hears of something as it reads.
type hearingReader struct {
	api.Reader
	hear func()
}

func (c hearingReader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	c.hear()
	return c.Reader.Open(ctx, q)
}

func TestADroppedIndexYieldsToAPageThatItsBoxHearsOfDuringTheRead(t *testing.T) {
	r := newSite(t)
	r.publish("/app/news/index.html", "dropped")
	r.rewrite("/old /new")
	got := httptest.NewRecorder()
	frontendOf(r.box, func(cfg *web.Config) {
		cfg.Catalog = droppedIndex{r.box}
		cfg.Reader = hearingReader{Reader: cfg.Reader, hear: sync.OnceFunc(func() { r.publish("/app/news.html", "published") })}
	}).ServeHTTP(got, httptest.NewRequest("GET", "http://app.example/news/", nil))
	if got.Code != 301 {
		t.Errorf("the client got %d %s", got.Code, got.Body)
	}
}
