package web_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

const (
	hashedAssets = "/assets/*\nCache-Control: max-age=31536000, immutable\n/index.html\nCache-Control: max-age=5"
	everyRoute   = "/* /index.html 200"
)

// A confirmingBox asks the ledger before it says that a name doesn't exist, as a real one does.
type confirmingBox struct {
	*apitest.Box
	confirm func() error
}

func (b confirmingBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if _, known := b.Newest(q.Name); !known {
		if err := b.confirm(); err != nil {
			return api.Answer{}, err
		}
	}
	return b.Box.Open(ctx, q)
}

func (b confirmingBox) get(path string) *httptest.ResponseRecorder {
	got := httptest.NewRecorder()
	frontend := web.New(web.Config{Reader: b, Catalog: b, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
	frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example"+path, nil))
	return got
}

func TestANameThatWasJustPublishedIsNotAnsweredWithTheFallback(t *testing.T) {
	r := newRuledSite(t, hashedAssets, everyRoute)
	hearsOfIt := func() error {
		r.publish("/app/assets/main.js", "script")
		return nil
	}
	got := confirmingBox{Box: r.box, confirm: hearsOfIt}.get("/assets/main.js")
	if got.Body.String() != "script" {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestAFallbackThatCannotBeMadeSureOfIsMarkedAndNotKept(t *testing.T) {
	r := newRuledSite(t, hashedAssets, everyRoute)
	hearsNothing := func() error { return object.Refuse(object.NotNow, "out of touch") }
	got := confirmingBox{Box: r.box, confirm: hearsNothing}.get("/assets/main.js")
	if h := got.Header(); got.Body.String() != "home" || h.Get("Tidewater-Stale") != "1" || h.Get("Cache-Control") != "no-cache" {
		t.Errorf("got %d %s, with %v", got.Code, got.Body, h)
	}
}

// A laggingBox is behind, and has been told that one name has changed.
type laggingBox struct {
	*apitest.Box
	changed object.Name
}

func (b laggingBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.Name == b.changed || slices.Contains(q.StandsFor, b.changed) {
		return api.Answer{}, object.Refuse(object.NotNow, "too far behind")
	}
	return b.Box.Open(ctx, q)
}

func TestAFallbackIsHeldBackByNewsOfTheNameThatItStandsFor(t *testing.T) {
	r := newRuledSite(t, hashedAssets, everyRoute)
	box := laggingBox{Box: r.box, changed: "app/assets/main.js"}
	got := httptest.NewRecorder()
	frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
	frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example/assets/main.js", nil))
	if got.Code != 503 {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestAClientThatWantsNothingAsOldAsTheFallbackIsToldOfTheDeletion(t *testing.T) {
	r := newSite(t)
	r.publish("/app/offer.html", "withdrawn")
	seen := "Tidewater-Min-Version: " + r.get("/offer.html", atSite, asBrowser).want(200).version()
	deletion := r.asAdmin("DELETE", "/app/offer.html", "").want(204)

	r.get("/offer.html", atSite, asBrowser, seen).want(404, "Tidewater-Version: "+deletion.version())
	r.publish("/app/index.html", "new home")
	r.get("/offer.html", atSite, asBrowser, seen).want(200).wantBody("new home")
}

func TestAFallbacksNumberDoesNotHideThePagesDeletion(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/offer.html", "withdrawn")
	deletion := r.asAdmin("DELETE", "/app/offer.html", "").want(204)

	fallback := r.get("/offer.html", atSite).want(200, "Tidewater-Deletion: "+deletion.version())
	// In a release, that would have been the page's number too.
	r.get("/offer.html", atSite, "Tidewater-Min-Version: "+fallback.version()).want(404, "Tidewater-Version: "+deletion.version())
	r.get("/cart", atSite, "Tidewater-Min-Version: "+fallback.version()).want(200, "Tidewater-Deletion: ")
}

func TestAClientThatSawARewriteIsToldThatItHasGone(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/offer.html", "withdrawn")
	r.asAdmin("DELETE", "/app/offer.html", "").want(204)
	r.publish("/app/index.html", "new home")
	seen := r.get("/cart", atSite).want(200).version()

	r.box.SetRules("app", object.SiteRules{})
	for _, path := range []string{"/cart", "/offer.html"} {
		r.get(path, atSite, "Tidewater-Min-Version: "+seen).want(404, "Tidewater-Version: "+r.position())
	}
}

func (r rig) position() string { return fmt.Sprint(r.box.Position()) }

func (r rig) rewrite(redirects string) {
	r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Redirects: redirects}})
}

func TestAClientThatWasToldThatAStandInHasGoneIsNotGivenItAgain(t *testing.T) {
	withRule := func(t *testing.T) rig { return newRuledSite(t, "", everyRoute) }
	for name, c := range map[string]struct {
		site   func(*testing.T) rig
		change func(rig)
	}{
		"the rule is dropped":       {site: withRule, change: func(r rig) { r.rewrite("") }},
		"it leads to no file":       {site: withRule, change: func(r rig) { r.rewrite("/cart /missing.html 200") }},
		"the fallback is taken off": {site: newSite, change: func(r rig) { r.configure(object.BucketChange{Fallback: new("")}) }},
		"the bucket has an origin": {site: withRule, change: func(r rig) {
			r.configure(object.BucketChange{Origin: new("https://origin.example")})
			r.rewrite("")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := c.site(t)
			seen := "Tidewater-Min-Version: " + r.get("/cart", atSite, asBrowser).want(200).version()
			behind := newRig(t, r.box.CutOff())
			c.change(r)

			gone := "Tidewater-Version: " + r.position()
			r.get("/cart", atSite, asBrowser, seen).want(404, gone)
			r.get("/cart", atSite, asBrowser, seen, "Prefer: wait=5").want(404, gone)
			r.get("/cart", atSite, asBrowser, "Tidewater-Min-Version: "+r.position()).want(404, gone)
			behind.get("/cart", atSite, asBrowser, "Tidewater-Min-Version: "+r.position()).want(503)
		})
	}
}

// riderOf is Tidewater's own client, at the site's host name of whichever box is pointed to when it asks.
func riderOf(t *testing.T, box **apitest.Box) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Host = "app.example"
		frontendOf(*box).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	rider, err := client.New(client.Config{Boxes: []string{server.URL}, NoDiscovery: true, Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return rider
}

// wantRead takes a refusal for no bytes.
func wantRead(t *testing.T, rider *client.Client, name, want string) {
	t.Helper()
	got, _, err := rider.Get(t.Context(), name, client.ReadOptions{})
	if string(got) != want {
		t.Fatalf("got %q and %v, want %q", got, err, want)
	}
}

func TestAClientThatHasOnlyTheNumberOfAnEarlierRunFollowsARewrite(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/live.json", "older")
	r.publish("/app/index.html", "new home")
	rider := riderOf(t, &r.box)
	rider.Remember("cart", uint64(r.box.Position()))
	r.rewrite("/cart /live.json 200")
	wantRead(t, rider, "cart", "older")
}

func TestAClientFollowsARewriteToAnOlderObjectAndNeverBack(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/live.json", "older")
	r.publish("/app/index.html", "new home")
	behind := r.box.CutOff()
	box := r.box
	rider := riderOf(t, &box)
	wantRead(t, rider, "cart", "new home")

	r.rewrite("/cart /live.json 200")
	wantRead(t, rider, "cart", "older")
	wantRead(t, rider, "cart", "older")
	box = behind
	wantRead(t, rider, "cart", "")

	box = r.box
	r.rewrite("")
	wantRead(t, rider, "cart", "")
	r.rewrite(everyRoute)
	wantRead(t, rider, "cart", "new home")
}

func TestAClientFollowsAHostNameToAnOlderBucket(t *testing.T) {
	r := newSite(t)
	r.publish("/green/x", "older")
	r.publish("/app/x", "newer")
	behind := r.box.CutOff()
	box := r.box
	rider := riderOf(t, &box)
	_, _, err := rider.Get(t.Context(), "x", client.ReadOptions{})
	if err != nil {
		t.Fatal(err)
	}
	r.configure(object.BucketChange{Hosts: &[]string{}})
	err = r.box.Configure(t.Context(), "green", object.BucketChange{Hosts: &[]string{"app.example"}})
	if err != nil {
		t.Fatal(err)
	}
	wantRead(t, rider, "x", "older")
	wantRead(t, rider, "x", "older")
	box = behind
	wantRead(t, rider, "x", "")
}

func TestAClientFollowsAFolderToAnOlderIndex(t *testing.T) {
	r := newSite(t)
	r.publish("/app/docs/home.html", "older")
	r.publish("/app/docs/index.html", "newer")
	behind := r.box.CutOff()
	box := r.box
	rider := riderOf(t, &box)
	_, _, err := rider.Get(t.Context(), "docs/", client.ReadOptions{})
	if err != nil {
		t.Fatal(err)
	}
	r.configure(object.BucketChange{Index: new("home.html")})
	wantRead(t, rider, "docs/", "older")
	box = behind
	wantRead(t, rider, "docs/", "")
}

func TestInACutAClientIsGivenTheStandInThatItLastRead(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	seen := r.get("/cart", atSite).want(200)
	old := r.box.CutOff()
	r.publish("/app/index.html", "out of reach")
	request := httptest.NewRequest("GET", "http://app.example/cart", nil)
	request.Header.Set("Tidewater-Min-Version", seen.version())
	request.Header.Set("Tidewater-Seen", seen.etag())
	got := httptest.NewRecorder()
	frontendOf(r.box, func(cfg *web.Config) { cfg.Reader = old }).ServeHTTP(got, request)
	if got.Body.String() != "home" || got.Header().Get("Etag") != seen.etag() {
		t.Errorf("got %d, with %v", got.Code, got.Header())
	}
}

func TestAnOlderStandInIsNeverGivenForALeastVersion(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/live.json", "older")
	r.publish("/app/index.html", "new home")
	seen := r.get("/cart", atSite).want(200, "Tidewater-Rerouted: ").version()

	r.rewrite("/cart /live.json 200")
	r.get("/cart", atSite, "Tidewater-Min-Version: "+seen).want(503, "Tidewater-Rerouted: "+r.position())
	r.get("/cart", atSite).want(200, "Tidewater-Rerouted: "+r.position()).wantBody("older")
}

func TestAWatchOfAMissingNameIsNotToldOfEveryRelease(t *testing.T) {
	r := newRuledSite(t, "", "")
	r.publish("/app/offer.html", "withdrawn")
	r.asAdmin("DELETE", "/app/offer.html", "").want(204)
	next := fmt.Sprint("Tidewater-Min-Version: ", r.box.Position()+1)
	for range 2 {
		r.rewrite("")
		r.get("/offer.html", atSite, next, "Prefer: wait=4").want(503)
		if got := r.get("/never", atSite, "Tidewater-Min-Version: 1", "Prefer: wait=4"); got.version() != "" {
			t.Errorf("a name that was never published has version %s", got.version())
		}
	}
}

// A tidyBox has lately forgotten some deletion.
type tidyBox struct{ *apitest.Box }

func (b tidyBox) Forgotten(object.Name) object.Version { return b.Position() }

func TestAnotherNamesForgottenDeletionDoesNotEndARoute(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	request := httptest.NewRequest("GET", "http://app.example/cart", nil)
	request.Header.Set("Tidewater-Min-Version", r.position())
	r.publish("/app/other", "later")
	got := httptest.NewRecorder()
	frontendOf(r.box, func(cfg *web.Config) { cfg.Catalog = tidyBox{r.box} }).ServeHTTP(got, request)
	if got.Code != 503 || got.Header().Get("Tidewater-Rerouted") == "" {
		t.Errorf("got %d, with %v", got.Code, got.Header())
	}
}

func TestAStandInThatWasReplacedBeforeItsRuleCameDoesNotRankAsThat(t *testing.T) {
	r := newRuledSite(t, "", "")
	old := r.box.CutOff()
	r.publish("/app/index.html", "out of reach")
	r.rewrite(everyRoute)
	if got := getThrough(old.Open, r.box, "/cart"); got.Body.String() != "home" || got.Header().Get("Tidewater-Rerouted") != "" {
		t.Errorf("got %d %s, with %v", got.Code, got.Body, got.Header())
	}
}

// A file's life is that of its own name. The next release may lead the path elsewhere, or give it a file.
func TestNoCacheKeepsAFallbackUnchecked(t *testing.T) {
	r := newRuledSite(t, hashedAssets, everyRoute)
	r.get("/assets/main.js", atSite).want(200, "Cache-Control: no-cache", "Tidewater-Stale: ").wantBody("home")
}

func TestAFallbackIsNeverKeptMoreWidelyThanItsOwnerAllows(t *testing.T) {
	for headers, want := range map[string]string{
		"/*\nCache-Control: no-store":                      "no-store",
		"/index.html\nCache-Control: private, max-age=600": "private, no-cache",
		"/*\nCDN-Cache-Control: no-store":                  "no-store",
		"/*\nCache-Control: max-age=9, no-transform":       "no-cache, no-transform",
		"/account\nCache-Control: Private, No-Store":       "private, no-store",
	} {
		newRuledSite(t, headers, everyRoute).get("/account", atSite).want(200, "Cache-Control: "+want).wantBody("home")
	}
}

func TestAFallbacksTagNeverLeadsBackToTheDeletedPage(t *testing.T) {
	r := newSite(t)
	r.publish("/app/offer.html", "withdrawn")
	behind := newRig(t, r.box.CutOff())
	r.asAdmin("DELETE", "/app/offer.html", "").want(204)

	tag := r.get("/offer.html", atSite, asBrowser).want(200).wantBody("home").etag()
	behind.get("/offer.html", atSite, asBrowser, "If-None-Match: "+tag).want(503)
	r.get("/offer.html", atSite, asBrowser, "If-None-Match: "+tag).want(304, "Etag: "+tag)
	r.get("/offer.html", atSite, asBrowser, "If-Range: "+tag, "Range: bytes=1-").want(206).wantBody("ome")
}

// A lostVersion is a history that has given one position up.
type lostVersion struct {
	allGivenUp
	version object.Version
}

func (h lostVersion) GivenUp(v object.Version) bool { return v == h.version }

// A forgetfulBox has lost the versions of one name.
type forgetfulBox struct {
	*apitest.Box
	lost object.Name
}

func (b forgetfulBox) Newest(name object.Name) (object.Record, bool) {
	if name == b.lost {
		return object.Record{}, false
	}
	return b.Box.Newest(name)
}

func (b forgetfulBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.Name == b.lost {
		q.Name += "-never-published"
	}
	return b.Box.Open(ctx, q)
}

func TestAGivenUpPageIsNotHiddenByTheFallbackFromAClientThatSawIt(t *testing.T) {
	for what, c := range map[string]struct {
		saw, lost, path string
		sends           []string
		want            int
	}{
		"the page, by cookie":         {saw: "offer.html", lost: "offer.html", path: "offer.html", sends: []string{"Cookie"}, want: 503},
		"the page, by tag":            {saw: "offer.html", lost: "offer.html", path: "offer.html", sends: []string{"If-None-Match"}, want: 503},
		"the page, by number":         {saw: "offer.html", lost: "offer.html", path: "offer.html", sends: []string{"Tidewater-Min-Version"}, want: 503},
		"another route":               {saw: "offer.html", lost: "offer.html", path: "cart", sends: []string{"Cookie"}, want: 200},
		"a browser with a lost index": {saw: "cart", lost: "index.html", path: "cart", sends: []string{"Cookie", "If-None-Match"}, want: 200},
	} {
		r := newRuledSite(t, "", everyRoute)
		r.publish("/app/"+c.lost, "to be given up")
		givenUp := r.box.Position()
		saw := r.get("/"+c.saw, atSite).want(200).Header
		r.publish("/app/index.html", "home, again")

		cookie, _, _ := strings.Cut(saw.Get("Set-Cookie"), ";")
		values := map[string]string{"Cookie": cookie, "If-None-Match": saw.Get("Etag"), "Tidewater-Min-Version": saw.Get("Tidewater-Version")}
		request := httptest.NewRequest("GET", "http://app.example/"+c.path, nil)
		for _, name := range c.sends {
			request.Header.Set(name, values[name])
		}
		network := session.NetworkOf("test")
		network.History = lostVersion{version: givenUp}
		box := forgetfulBox{Box: r.box, lost: "app/offer.html"}
		got := httptest.NewRecorder()
		web.New(web.Config{Reader: box, Catalog: box, Network: network, Tally: new(tally.Tally)}).ServeHTTP(got, request)
		if got.Code != c.want {
			t.Errorf("%s: got %d %s", what, got.Code, got.Body)
		}
	}
}

// A lentBox can read all that its lender has, and its own catalogue has got nowhere.
type lentBox struct{ *apitest.Box }

func (lentBox) Position() object.Version { return 0 }

func TestAClientWithALentReleaseIsRedirected(t *testing.T) {
	r := newRuledSite(t, "", "/a /b 302")
	cookie, _, _ := strings.Cut(r.get("/a", atSite).want(302).Header.Get("Set-Cookie"), ";")
	request := httptest.NewRequest("GET", "http://app.example/a", nil)
	request.Header.Set("Cookie", cookie)
	got := httptest.NewRecorder()
	box := lentBox{r.box}
	web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally)}).ServeHTTP(got, request)
	if got.Code != 302 {
		t.Errorf("it got %d %s", got.Code, got.Body)
	}
}

// afterAGivenUpFallback is the status of a route once its fallback is published again, for a client that sends back some headers of the lost one.
func afterAGivenUpFallback(t *testing.T, sentAs map[string]string) int {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/index.html", "to be given up")
	network := session.NetworkOf("test")
	network.History = lostVersion{version: r.box.Position()}
	saw := r.get("/cart", atSite).want(200).Header
	r.publish("/app/index.html", "home, again")

	request := httptest.NewRequest("GET", "http://app.example/cart", nil)
	for sent, got := range sentAs {
		request.Header.Set(sent, saw.Get(got))
	}
	answer := httptest.NewRecorder()
	web.New(web.Config{Reader: r.box, Catalog: r.box, Network: network, Tally: new(tally.Tally)}).ServeHTTP(answer, request)
	return answer.Code
}

func TestARouteIsServedOnceItsGivenUpFallbackIsPublishedAgain(t *testing.T) {
	if status := afterAGivenUpFallback(t, map[string]string{"If-None-Match": "Etag"}); status != 200 {
		t.Errorf("got %d", status)
	}
}

// A bare number may have been a page's that was given up, so it is refused until that is published.
func TestAGivenUpFallbacksNumberIsServedOnlyWithItsTag(t *testing.T) {
	if status := afterAGivenUpFallback(t, map[string]string{"Tidewater-Min-Version": "Tidewater-Version"}); status != 503 {
		t.Errorf("the number alone got %d", status)
	}
	if status := afterAGivenUpFallback(t, map[string]string{"Tidewater-Min-Version": "Tidewater-Version", "Tidewater-Seen": "Etag"}); status != 200 {
		t.Errorf("with its tag it got %d", status)
	}
}
