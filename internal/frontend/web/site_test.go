package web_test

import (
	"context"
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

const (
	atSite    = "Host: App.Example:8080"
	asBrowser = "Accept: text/html,application/xhtml+xml,*/*;q=0.8"
)

func newSite(t *testing.T) rig {
	r := newRig(t, apitest.New())
	if err := r.box.Configure(t.Context(), "app", object.BucketChange{Hosts: &[]string{"app.example"}, Fallback: new("index.html")}); err != nil {
		t.Fatal(err)
	}
	r.publish("/app/index.html", "home")
	return r
}

func TestAHostNameServesItsBucketWithIndexDocuments(t *testing.T) {
	r := newSite(t)
	r.asAdmin("PUT", "/help/index.html", "help", atSite).want(201)
	r.publish("/other/secret", "another bucket's")

	r.get("/", atSite).want(200, "Content-Type: text/html; charset=utf-8").wantBody("home")
	r.get("/help/", atSite).want(200).wantBody("help")
	r.get("/app/help/index.html").want(200).wantBody("help")
	r.get("/other/secret", atSite).want(404)
	r.get("/-/list/app/", atSite).want(401)
}

func TestOnlyABrowsersMissingPageGetsTheFallback(t *testing.T) {
	r := newSite(t)
	r.publish("/app/gone", "old")
	seen := r.get("/gone", atSite, asBrowser).want(200).wantBody("old")
	r.asAdmin("DELETE", "/app/gone", "").want(204)

	route := r.get("/trains/42", atSite, asBrowser).want(200, "Vary: Accept").wantBody("home")
	r.get("/trains/42", atSite, asBrowser, "If-None-Match: "+route.etag()).want(304)
	r.get("/gone", atSite, asBrowser, "If-None-Match: "+seen.etag()).want(200).wantBody("home")
	r.get("/missing.js", atSite, "Accept: */*").want(404)
	r.get("/trains/42", atSite, "Accept: text/html;q=0").want(404)
}

func TestABoxThatIsBehindGivesNoFallbackForAPageThatTheClientHasSeen(t *testing.T) {
	r := newSite(t)
	behind := newRig(t, r.box.CutOff())
	page := r.publish("/app/new.html", "new")
	behind.get("/new.html", atSite, asBrowser, "If-None-Match: "+page.etag()).want(503)
}

func TestABrowserThatHoldsAPageOfTheBucketThatHadTheHostNameGetsTheNewBuckets(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/green/index.html", "green")
	held := r.publish("/blue/index.html", "blue")
	if err := r.box.Configure(t.Context(), "green", object.BucketChange{Hosts: &[]string{"app.example"}}); err != nil {
		t.Fatal(err)
	}
	r.get("/", atSite, "If-None-Match: "+held.etag()).want(200).wantBody("green")
}

func TestABoxThatIsBehindATagGivesNoOlderPageAtAHostName(t *testing.T) {
	r := newSite(t)
	behind := newRig(t, r.box.CutOff())
	behind.get("/", atSite, "If-None-Match: "+r.publish("/app/index.html", "new").etag()).want(503)
}

func TestThePublishersCacheControlIsServedAndTheExtensionGivesAType(t *testing.T) {
	r := newRig(t, apitest.New())
	put := r.asAdmin("PUT", "/app/a.WASM", "module", "Cache-Control: max-age=60").want(201)
	got := r.get("/app/a.WASM").want(200, "Cache-Control: max-age=60", "Content-Type: application/wasm")
	if lines := got.Header.Values("Cache-Control"); len(lines) != 1 {
		t.Errorf("Cache-Control is %q", lines)
	}
	r.get("/app/a.WASM", "If-None-Match: "+put.etag()).want(304, "Cache-Control: max-age=60")
}

// A lateBox hears of the host name only while it catches up, as a box does that has lost its disk.
type lateBox struct{ *apitest.Box }

func (b lateBox) CaughtUp(ctx context.Context) error {
	return b.Configure(ctx, "app", object.BucketChange{Hosts: &[]string{"app.example"}})
}

func (b lateBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	b.CaughtUp(ctx)
	return b.Box.Open(ctx, q)
}

func TestABoxThatHearsOfAHostNameDuringAReadAnswersForTheSite(t *testing.T) {
	for _, key := range []string{"config.json", "assets/main.js", "other/page"} {
		r := newRig(t, apitest.New())
		r.publish("/app/"+key, "the site's")
		r.publish("/other/page", "another bucket's")
		late := lateBox{r.box}
		got := httptest.NewRecorder()
		frontend := web.New(web.Config{Reader: late, Catalog: late, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
		frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example/"+key, nil))
		if got.Body.String() != "the site's" {
			t.Errorf("%s gave %d %s", key, got.Code, got.Body)
		}
	}
}

func TestNoPathAtAHostNameGivesAnotherBucketsBytes(t *testing.T) {
	r := newSite(t)
	r.publish("/other/page.html", "another bucket's")

	r.get("/-/signed/x/other/page.html", atSite).want(404)
	r.get("/-/signed/x/other%2Fpage.html", "Host: app.example.").want(404)
	r.asAdmin("GET", "/-/list/other/", "", atSite).want(404)
	r.asAdmin("GET", "/-/versions/other/page.html", "", atSite).want(404)
	listing := r.asAdmin("GET", "/-/list/", "", atSite).want(200).body
	if strings.Contains(listing, "other/") || !strings.Contains(listing, "app/index.html") {
		t.Errorf("the site lists %s", listing)
	}

	r.get("/-/signed/x/app/index.html", atSite).want(200).wantBody("home")
	r.get("/-/signed/x/other/page.html").want(200).wantBody("another bucket's")
}

func TestABoxThatHearsOfAHostNameDuringASignedReadKeepsToItsBucket(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/other/page", "another bucket's")
	late := lateBox{r.box}
	frontend := web.New(web.Config{Reader: late, Catalog: late, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
	got := httptest.NewRecorder()
	frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example/-/signed/x/other/page", nil))
	if got.Code != 404 {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestASiteMayUseTheVersionParameterForItsOwnEnds(t *testing.T) {
	r := newSite(t)
	old := r.publish("/app/main.js", "old script")
	current := r.publish("/app/main.js", "new script")
	for _, version := range []string{old.version(), current.version(), "1.2.3", "0", "999"} {
		r.get("/main.js?version="+version, atSite).want(200, "Cache-Control: no-cache").wantBody("new script")
		r.do("HEAD", "/main.js?version="+version, "", atSite).want(200, "Tidewater-Version: "+current.version())
	}
	r.get("/trains/42?version=1", atSite, asBrowser).want(200).wantBody("home")

	r.get("/main.js", atSite, "Range: bytes=4-", "If-Range: "+current.etag()).want(206).wantBody("script")
	r.get("/main.js", atSite, "Range: bytes=4-", "If-Range: "+old.etag()).want(200).wantBody("new script")

	r.get("/-/signed/x/app/main.js?version="+old.version(), atSite).want(200).wantBody("old script")
	r.asAdmin("DELETE", "/main.js?version="+old.version(), "", atSite).want(204)
	r.get("/main.js", atSite).want(200).wantBody("new script")
}

func TestAClientIsToldThatItsHostNameIsASites(t *testing.T) {
	r := newSite(t)
	r.asAdmin("GET", "/-/list/app/", "", atSite).want(200, "Tidewater-Bucket: app")
	r.asAdmin("GET", "/-/list/app/", "").want(200, "Tidewater-Bucket: ")
}

// A staleBox may have missed a newer version of any name.
type staleBox struct{ *apitest.Box }

func (b staleBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := b.Box.Open(ctx, q)
	answer.Stale = true
	return answer, err
}

func TestARefusalThatAStaleVersionDecidedIsMarked(t *testing.T) {
	box := staleBox{newSite(t).box}
	frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
	for header, value := range map[string]string{"If-Match": `"another"`, "Range": "bytes=100-"} {
		request := httptest.NewRequest("GET", "/app/index.html", nil)
		request.Header.Set(header, value)
		got := httptest.NewRecorder()
		frontend.ServeHTTP(got, request)
		if got.Code < 400 || got.Header().Get("Tidewater-Stale") != "1" {
			t.Errorf("%s got %d, with %v", header, got.Code, got.Header())
		}
	}
}

// A cache may apply a 304 only to a copy that has the same tag (RFC 9111, 4.3.4).
func TestA304GivesTheTagBackAsTheClientSpeltIt(t *testing.T) {
	r := newSite(t)
	addresses := []string{"/", "/trains/42"}
	for _, from := range addresses {
		held := r.get(from, atSite, asBrowser).want(200).etag()
		for _, to := range addresses {
			r.get(to, atSite, asBrowser, "If-None-Match: "+held).want(304, "ETag: "+held)
		}
	}
}
