package web_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

const policy = "Content-Security-Policy: script-src 'self'"

// newRuledSite has no fallback, and a client that follows no redirect.
func newRuledSite(t *testing.T, headers, redirects string) rig {
	r := newSite(t)
	r.configure(object.BucketChange{Fallback: new("")})
	r.publish("/app/404.html", "lost?")
	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Headers: headers, Redirects: redirects}, HasNotFoundPage: true})
	r.client.CheckRedirect = stay
	return r
}

func stay(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

func (r rig) configure(change object.BucketChange) {
	r.t.Helper()
	err := r.box.Configure(r.t.Context(), "app", change)
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestASitesHeadersReplaceThePublishersOnEveryWayToAFile(t *testing.T) {
	r := newRuledSite(t, "/*\n"+policy+"\nCache-Control: max-age=5\nAccess-Control-Allow-Origin: https://a.example", "")
	r.asAdmin("PUT", "/app/page.html", "page", "Cache-Control: max-age=60", "Content-Security-Policy: img-src *", "X-Frame-Options: DENY").want(201)

	for _, path := range []string{"/page.html", "/-/signed/x/app/page.html"} {
		got := r.get(path, atSite, "Origin: https://b.example")
		got.want(200, policy, "Cache-Control: max-age=5", "X-Frame-Options: DENY", "Access-Control-Allow-Origin: https://a.example")
		for name, lines := range got.Header {
			if len(lines) > 1 && name != "Set-Cookie" {
				t.Errorf("%s has %s: %q", path, name, lines)
			}
		}
	}
	r.get("/page.html", atSite, "If-None-Match: "+r.get("/page.html", atSite).etag()).want(304, policy, "Cache-Control: max-age=5")
	r.get("/app/page.html").want(200, "Content-Security-Policy: img-src *", "Cache-Control: max-age=60")
}

func TestARedirectComesBeforeAFileAndARewriteAfter(t *testing.T) {
	r := newRuledSite(t, "/*\n"+policy+"\nCache-Control: max-age=500", "/old/* /new/:splat 301\n/trains/* / 200")
	r.publish("/app/old/map", "dropped, and still readable")
	r.publish("/app/trains/logo", "logo")

	r.get("/old/map?zoom=2", atSite).want(301, "Location: /new/map?zoom=2", "Cache-Control: no-cache", policy)
	r.get("/trains/42", atSite).want(200).wantBody("home")
	r.get("/trains/logo", atSite).want(200).wantBody("logo")
	r.get("/app/old/map").want(200)
}

func TestABoxThatIsBehindAppliesNoRulesOlderThanAClientHasSeen(t *testing.T) {
	r := newRuledSite(t, "", "/a /first")
	r.publish("/app/b", "not yet moved")
	behind := newRig(t, r.box.CutOff())
	behind.client.CheckRedirect = stay
	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Redirects: "/a /second\n/b /second"}})
	cookie, _, _ := strings.Cut(r.get("/a", atSite).want(302, "Location: /second").Header.Get("Set-Cookie"), ";")

	behind.get("/a", atSite, "Cookie: "+cookie).want(503)
	behind.get("/b", atSite, "Cookie: "+cookie).want(503)
	behind.get("/a", atSite).want(302, "Location: /first")
}

func TestABrowserGetsTheSitesOwnPageWithA404(t *testing.T) {
	r := newRuledSite(t, "/*\n"+policy+"\nCache-Control: max-age=500", "")
	r.publish("/app/gone", "old")
	deletion := r.asAdmin("DELETE", "/app/gone", "").want(204)

	for path, version := range map[string]string{"/never": "", "/gone": deletion.version()} {
		got := r.get(path, atSite, asBrowser, "Range: bytes=1-", "If-None-Match: *").wantBody("lost?")
		if got.StatusCode != 404 || got.version() != version || got.Header.Get("Cache-Control") != "no-store" || got.Header.Get("Content-Security-Policy") == "" {
			t.Errorf("%s gave %d, with %v", path, got.StatusCode, got.Header)
		}
	}
	r.get("/missing.js", atSite).want(404)
	r.get("/app/never", asBrowser).want(404)
	r.configure(object.BucketChange{Fallback: new("index.html")})
	r.get("/never", atSite, asBrowser).want(200).wantBody("home")
}

func TestABucketCanDoWithoutTheCookie(t *testing.T) {
	r := newRuledSite(t, "", "/a /b")
	r.configure(object.BucketChange{NoCookie: new(true)})
	r.asAdmin("PUT", "/app/gone", "old").want(201, "Set-Cookie: ")
	r.asAdmin("DELETE", "/app/gone", "").want(204, "Set-Cookie: ")
	r.get("/", atSite).want(200, "Set-Cookie: ")
	r.get("/a", atSite).want(302, "Set-Cookie: ")
	r.get("/app/gone").want(404, "Set-Cookie: ")
}

func TestOverHTTPSTheCookieIsSecureAndOnlyASiteMayInsistOnHTTPS(t *testing.T) {
	r := newSite(t)
	r.asAdmin("PUT", "/app/page", "page", "Strict-Transport-Security: max-age=60").want(201)
	network := session.NetworkOf("test")
	network.HTTPS = true
	frontend := web.New(web.Config{Reader: r.box, Catalog: r.box, Network: network, Tally: new(tally.Tally)})
	for url, want := range map[string]string{"https://app.example/page": "max-age=60", "https://edge.example/app/page": ""} {
		got := httptest.NewRecorder()
		frontend.ServeHTTP(got, httptest.NewRequest("GET", url, nil))
		if got.Header().Get("Strict-Transport-Security") != want || !strings.HasSuffix(got.Header().Get("Set-Cookie"), "; Secure") {
			t.Errorf("%s has %v", url, got.Header())
		}
	}
}

// allGivenUp is a recovered ledger that has none of the releases that its clients saw.
type allGivenUp struct{}

func (allGivenUp) Recovered() bool { return true }

func (allGivenUp) GivenUp(v object.Version) bool { return v != 0 }

func (allGivenUp) Position() object.Version { return 0 }

func (allGivenUp) HistoryID(object.Version) (object.Version, uint64) { return 0, 0 }

func (allGivenUp) Foreseen() []object.HistorySpan { return nil }

func (allGivenUp) Opening(object.Version) object.Version { return 1 }

func (allGivenUp) Bucket(string) object.Bucket { return object.Bucket{} }

func TestAClientThatSawAGivenUpReleaseIsNotRedirectedByAnEarlierOne(t *testing.T) {
	r := newRuledSite(t, "", "/a /b 302")
	cookie, _, _ := strings.Cut(r.get("/a", atSite).want(302).Header.Get("Set-Cookie"), ";")

	network := session.NetworkOf("test")
	network.History = allGivenUp{}
	request := httptest.NewRequest("GET", "http://app.example/a", nil)
	request.Header.Set("Cookie", cookie)
	got := httptest.NewRecorder()
	web.New(web.Config{Reader: r.box, Catalog: r.box, Network: network, Tally: new(tally.Tally)}).ServeHTTP(got, request)
	if got.Code != 503 {
		t.Errorf("it got %d", got.Code)
	}
}

func TestPlainReadsAreSentToHTTPSAndWritesAreRefused(t *testing.T) {
	for _, c := range []struct{ method, url, port, want string }{
		{method: "GET", url: "http://app.example/a%2Fb?c=d", port: "443", want: "https://app.example/a%2Fb?c=d"},
		{method: "HEAD", url: "http://app.example:8080//b", port: "8443", want: "https://app.example:8443//b"},
		{method: "GET", url: "http://[::1]:80/", want: "https://[::1]/"},
		{method: "GET", url: "http://app.example/é?é", want: "https://app.example/%C3%A9?%C3%A9"},
		{method: "PUT", url: "http://app.example/a"},
	} {
		got := httptest.NewRecorder()
		web.ToHTTPS(c.port).ServeHTTP(got, httptest.NewRequest(c.method, c.url, nil))
		if got.Header().Get("Location") != c.want || (got.Code == 301) != (c.want != "") {
			t.Errorf("%s %s gave %d, with %v", c.method, c.url, got.Code, got.Header())
		}
	}
}

// BenchmarkSiteRead is BenchmarkRead at a host name, with no rules and with many. One of them sets a header.
func BenchmarkSiteRead(b *testing.B) {
	many := object.RuleFiles{Headers: "/*\n" + policy}
	for i := range 1000 {
		many.Redirects += fmt.Sprintf("/old/%d /new\n", i)
	}
	for i := range 20 {
		many.Redirects += fmt.Sprintf("/blog-%d/* /news/:splat\n", i)
	}
	for name, files := range map[string]object.RuleFiles{"none": {}, "many": many} {
		b.Run(name, func(b *testing.B) {
			box := apitest.New()
			box.Configure(b.Context(), "maps", object.BucketChange{Hosts: &[]string{"maps.example"}})
			box.Publish(b.Context(), api.Upload{Name: "maps/central/level-1.png", Body: strings.NewReader("map")})
			box.SetRules("maps", object.SiteRules{RuleFiles: files})
			frontend := frontendOf(box)
			req := httptest.NewRequest("GET", "http://maps.example/central/level-1.png", nil)
			w := discard{http.Header{}}
			b.ReportAllocs()
			for b.Loop() {
				clear(w.header)
				frontend.ServeHTTP(w, req)
			}
		})
	}
}

func TestAScriptMayAskForARedirectThatIsNotFollowed(t *testing.T) {
	r := newRuledSite(t, "", "/a /b?c 302")
	r.get("/a?tidewater-redirect=manual", atSite).want(300, "Location: /b?c")
}

func TestACopyThatCameWithOtherHeadersIsSentAgain(t *testing.T) {
	r := newRuledSite(t, "", "")
	r.publish("/app/status.html", "all well")
	revalidate := func(tag string, status int) string {
		t.Helper()
		return r.get("/status.html", atSite, "If-None-Match: "+tag).want(status).etag()
	}
	plain := r.get("/status.html", atSite).want(200).etag()

	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Headers: "/*\n" + policy}})
	ruled := revalidate(plain, 200)
	revalidate(ruled, 304)

	r.box.SetRules("app", object.SiteRules{})
	revalidate(ruled, 200)
	r.get("/status.html", atSite, "If-Range: "+ruled, "Range: bytes=4-").want(206)
	r.asAdmin("PUT", "/app/status.html", "delays", "If-Match: "+ruled).want(201)
}

func TestSoIsOneThatCameByASignedPath(t *testing.T) {
	r := newRuledSite(t, "/*\n"+policy, "")
	r.publish("/app/status.html", "all well")
	const path = "/-/signed/x/app/status.html"
	ruled := r.get(path, atSite).want(200, policy).etag()
	r.get(path, atSite, "If-None-Match: "+ruled).want(304)

	r.box.SetRules("app", object.SiteRules{})
	r.get(path, atSite, "If-None-Match: "+ruled).want(200)
}

func TestASitesListOfExposedHeadersHidesNoneThatTheClientNeeds(t *testing.T) {
	r := newRuledSite(t, "/*\naccess-control-expose-headers: X-Fare", "/old /new")
	for _, path := range []string{"/old", "/index.html"} {
		exposed := r.get(path, atSite, "Origin: https://b.example").Header.Get("Access-Control-Expose-Headers")
		for _, name := range []string{"X-Fare", "Location", "Tidewater-Deletion", "Tidewater-Stale"} {
			if !strings.Contains(exposed, name) {
				t.Errorf("%s exposes %q, and not %s", path, exposed, name)
			}
		}
	}
}

// A readerFunc answers reads in the box's place.
type readerFunc func(context.Context, api.Query) (api.Answer, error)

func (f readerFunc) Open(ctx context.Context, q api.Query) (api.Answer, error) { return f(ctx, q) }

// A staleCatalog is that of a box that has not heard from the ledger lately.
type staleCatalog struct{ *apitest.Box }

func (staleCatalog) Fresh(context.Context) bool { return false }

// getThrough asks a box that is out of touch, and whose reads are answered by reader.
func getThrough(reader readerFunc, box *apitest.Box, path string) *httptest.ResponseRecorder {
	got := httptest.NewRecorder()
	frontend := frontendOf(box, func(cfg *web.Config) {
		cfg.Reader = reader
		cfg.Catalog = staleCatalog{box}
	})
	frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example"+path, nil))
	return got
}

func TestABoxThatHasBeenToldOfAChangeGivesNoOldRedirect(t *testing.T) {
	behind := newRuledSite(t, "", "/a /first").box.CutOff()
	for refusal, want := range map[error]int{object.ErrTooFarBehind: 503, object.Refuse(object.NotNow, "no copy is in reach"): 302} {
		refuse := func(context.Context, api.Query) (api.Answer, error) { return api.Answer{}, refusal }
		if got := getThrough(refuse, behind, "/a"); got.Code != want {
			t.Errorf("after %q it gave %d", refusal, got.Code)
		}
	}
}

// A redeployedBox has heard of a release whose files it can't reach, and gives those of the one before.
type redeployedBox struct {
	*apitest.Box
	old *apitest.Box
	// oldHeaders are empty if they have been forgotten.
	oldHeaders string
}

func newRedeployedBox(t *testing.T, oldHeaders string, now object.SiteRules) redeployedBox {
	r := newRuledSite(t, oldHeaders, "")
	old := r.box.CutOff()
	r.box.SetRules("app", now)
	r.publish("/app/index.html", "out of reach")
	r.publish("/app/404.html", "out of reach")
	return redeployedBox{Box: r.box, old: old, oldHeaders: oldHeaders}
}

func (b redeployedBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := b.old.Open(ctx, q)
	answer.Record.Stored = 1
	answer.Stale = true
	return answer, err
}

func (b redeployedBox) HeadersOf(string, object.Version) (string, bool) {
	return b.oldHeaders, b.oldHeaders != ""
}

func (b redeployedBox) get(path string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest("GET", "http://app.example"+path, nil)
	for _, line := range headers {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Set(name, value)
	}
	got := httptest.NewRecorder()
	frontendOf(b.Box, func(cfg *web.Config) {
		cfg.Reader = b
		cfg.Catalog = b
	}).ServeHTTP(got, request)
	return got
}

const firstHeaders = "/*\nX-Release: 1"

var secondRules = object.SiteRules{
	RuleFiles:       object.RuleFiles{Headers: "/*\nX-Release: 2", Redirects: "/cart /index.html 200"},
	HasNotFoundPage: true,
}

func TestAnOldPageThatIsServedInACutHasItsOwnHeaders(t *testing.T) {
	box := newRedeployedBox(t, firstHeaders, secondRules)
	for path, want := range map[string]string{"/": "home", "/cart": "home", "/-/signed/x/app/index.html": "home", "/never": "lost?"} {
		got := box.get(path, asBrowser)
		if got.Body.String() != want || got.Header().Get("X-Release") != "1" {
			t.Errorf("%s gave %d %s, with %v", path, got.Code, got.Body, got.Header())
		}
	}
}

func TestSoItHasIfTheNextReleaseHasNoRules(t *testing.T) {
	box := newRedeployedBox(t, firstHeaders, object.SiteRules{})
	if got := box.get("/"); got.Header().Get("X-Release") != "1" {
		t.Errorf("got %d, with %v", got.Code, got.Header())
	}
}

func TestAnOldPageHasTheTagThatItHadInItsOwnRelease(t *testing.T) {
	box := newRedeployedBox(t, firstHeaders, secondRules)
	tag := newRig(t, box.old).get("/", atSite).want(200).etag()
	got := box.get("/", "If-None-Match: "+tag)
	if got.Code != 304 || got.Body.Len() != 0 || got.Header().Get("Etag") != tag {
		t.Errorf("%s got %d %s, with %v", tag, got.Code, got.Body, got.Header())
	}
}

func TestAnOldPageWhoseHeadersAreForgottenIsRefused(t *testing.T) {
	if got := newRedeployedBox(t, "", secondRules).get("/"); got.Code != 503 {
		t.Errorf("got %d, with %v", got.Code, got.Header())
	}
}
