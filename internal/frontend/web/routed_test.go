package web_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// memories gives the headers by which a client with cookies, and one that revalidates, remember an answer.
func (r result) memories() []string {
	var cookies []string
	for _, cookie := range r.Cookies() {
		cookies = append(cookies, cookie.Name+"="+cookie.Value)
	}
	return []string{"Cookie: " + strings.Join(cookies, "; "), "If-None-Match: " + r.etag()}
}

const (
	unchangedRule = "/same /old.json 200\n"
	firstRules    = unchangedRule + "/current /old.json 200\n/help /docs/ 200\n/moved.json /old.json 302"
)

// newSiteByHand has rules and a fallback, and files that are older than those and no release's.
func newSiteByHand(t *testing.T) rig {
	r := newSite(t)
	r.client.CheckRedirect = stay
	for _, key := range []string{"new.json", "old.json", "moved.json", "docs/home.html", "docs/index.html"} {
		r.publish("/app/"+key, key)
	}
	r.rewrite(firstRules)
	return r
}

func TestABrowserIsNotLedBackToWhereAPathUsedToLead(t *testing.T) {
	rules := func(text string) func(rig) { return func(r rig) { r.rewrite(unchangedRule + text) } }
	setting := func(change object.BucketChange) func(rig) { return func(r rig) { r.configure(change) } }
	for name, c := range map[string]struct {
		path   string
		change func(rig)
		status int
	}{
		"a rule leads to an older object": {path: "/current", change: rules("/current /new.json 200"), status: 200},
		"a rule leads to no file":         {path: "/current", change: rules("/current /missing 200"), status: 404},
		"a rule yields to the fallback":   {path: "/current", change: rules(""), status: 200},
		"a rule is new":                   {path: "/cart", change: rules("/cart /new.json 200"), status: 200},
		"a redirect is dropped":           {path: "/moved.json", change: rules(""), status: 200},
		"the fallback is another":         {path: "/cart", change: setting(object.BucketChange{Fallback: new("new.json")}), status: 200},
		"the fallback is taken off":       {path: "/cart", change: setting(object.BucketChange{Fallback: new("")}), status: 404},
		"the index is another":            {path: "/docs/", change: setting(object.BucketChange{Index: new("home.html")}), status: 200},
		"so is that of a rule's folder":   {path: "/help", change: setting(object.BucketChange{Index: new("home.html")}), status: 200},
		"a rule leads to a newer object": {path: "/current", status: 200, change: func(r rig) {
			r.rewrite(unchangedRule + "/current /later.json 200")
			r.publish("/app/later.json", "later")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSiteByHand(t)
			behind := newRig(t, r.box.CutOff())
			behind.client.CheckRedirect = stay
			c.change(r)

			memories := r.get(c.path, atSite, asBrowser).want(c.status).memories()
			for _, memory := range memories {
				behind.get(c.path, atSite, asBrowser, memory).want(503)
			}
			cookies := memories[0]
			r.get(c.path, atSite, asBrowser, cookies).want(c.status)
			behind.get("/old.json", atSite, asBrowser, cookies).want(200)
		})
	}
}

func TestACutOffBoxStillServesItsFilesToAClientThatHasSeenOtherRules(t *testing.T) {
	r := newSiteByHand(t)
	behind := newRig(t, r.box.CutOff())
	r.rewrite(unchangedRule + "/docs/* /old.json 200")
	r.configure(object.BucketChange{Index: new("home.html")})

	for _, path := range []string{"/same", "/cart", "/new.json", "/docs/index.html"} {
		cookies := r.get(path, atSite, asBrowser).want(200).memories()[0]
		behind.get("/new.json", atSite, asBrowser, cookies).want(200)
		behind.get("/docs/index.html", atSite, asBrowser, cookies).want(200)
		behind.get("/cart", atSite, asBrowser, cookies).want(503)
	}
}

func TestACookieOfAnEarlierBuildStillSaysWhereItsPathsLed(t *testing.T) {
	r := newSiteByHand(t)
	behind := newRig(t, r.box.CutOff())
	for path, key := range map[string]object.Name{"/a/b/c": "app/a/b\xfec\xfe", "/cart": "app/\xfd", "/docs/": "app/\xfc"} {
		var seen session.Versions
		seen.Note(key, r.box.Position()+1)
		behind.get(path, atSite, asBrowser, "Cookie: tidewater-"+session.NetworkOf("test").Mark()+"="+seen.Text()).want(503)
	}
}

func TestACopyFromBeforeAPathWasLedAwayAndBackGetsANewTag(t *testing.T) {
	r := newSiteByHand(t)
	first := r.get("/current", atSite).want(200).etag()
	r.rewrite("/current /new.json 200")
	behind := newRig(t, r.box.CutOff())
	r.rewrite(firstRules)

	tag := r.get("/current", atSite, "If-None-Match: "+first).want(200).wantBody("old.json").etag()
	r.get("/current", atSite, "If-None-Match: "+tag).want(304, "Etag: "+tag)
	r.get("/current", atSite, "If-Range: "+first, "Range: bytes=4-").want(206, "Etag: "+tag).wantBody("json")
	behind.get("/current", atSite, "If-None-Match: "+tag).want(503)
}

func TestAReroutedFilesTagIsStillGoodForAWrite(t *testing.T) {
	r := newSiteByHand(t)
	r.rewrite("")
	tag := r.get("/moved.json", atSite).want(200).etag()
	r.asAdmin("PUT", "/app/moved.json", "edited", "If-Match: "+tag).want(201)
}

func TestARuleThatWasGivenUpIsMissedUntilTheNextRelease(t *testing.T) {
	r := newSiteByHand(t)
	recovered := r.box.CutOff()
	r.rewrite("/current /new.json 200")
	history := lostVersion{version: r.box.Position()}
	memories := r.get("/current", atSite).want(200).memories()
	gets := func(want int) {
		t.Helper()
		for _, memory := range memories {
			request := httptest.NewRequest("GET", "http://app.example/current", nil)
			name, value, _ := strings.Cut(memory, ": ")
			request.Header.Set(name, value)
			got := httptest.NewRecorder()
			frontendOf(recovered, func(cfg *web.Config) {
				cfg.Network.History = history
				cfg.Reader = recoveredBox{Box: recovered, history: history}
			}).ServeHTTP(got, request)
			if got.Code != want {
				t.Errorf("by %s got %d %s, want %d", name, got.Code, got.Body, want)
			}
		}
	}
	for range 2 {
		recovered.SetRules("other", object.SiteRules{})
	}
	gets(503)
	recovered.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Redirects: firstRules}})
	gets(200)
}

// A recoveredBox refuses a client that has seen a position that was given up, as a real one does for a name that is older.
type recoveredBox struct {
	*apitest.Box
	history lostVersion
}

func (b recoveredBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if b.history.GivenUp(q.MinPosition) {
		return api.Answer{}, object.Refuse(object.NotNow, "given up")
	}
	return b.Box.Open(ctx, q)
}

func TestABrowserIsNotLedBackToTheBucketThatAHostNameHasLeft(t *testing.T) {
	r := newSite(t)
	r.publish("/green/x", "green")
	r.publish("/app/x", "blue")
	behind := newRig(t, r.box.CutOff())
	r.configure(object.BucketChange{Hosts: &[]string{"also.example", "app.example"}})
	memories := r.get("/x", atSite).want(200).memories()
	behind.get("/x", atSite, memories[0]).want(200)
	behind.get("/x", atSite, memories[1]).want(304)

	r.configure(object.BucketChange{Hosts: &[]string{}})
	err := r.box.Configure(t.Context(), "green", object.BucketChange{Hosts: &[]string{"app.example"}})
	if err != nil {
		t.Fatal(err)
	}
	for path, status := range map[string]int{"/x": 200, "/index.html": 404} {
		for _, memory := range r.get(path, atSite).want(status).memories() {
			behind.get(path, atSite, memory).want(503)
		}
	}
}

func TestABoxThatHasNotHeardOfAHostNameRefusesThoseWhoHaveReadTheSite(t *testing.T) {
	r := newRig(t, apitest.New())
	for _, name := range []string{"/docs/page", "/app/docs/page", "/app/about.html"} {
		r.publish(name, name)
	}
	behind := newRig(t, r.box.CutOff())
	r.configure(object.BucketChange{Hosts: &[]string{"app.example"}})
	r.publish("/app/later.html", "later")

	for _, path := range []string{"/docs/page", "/docs/page?version=1", "/about.html", "/later.html"} {
		for _, memory := range r.get(path, atSite).want(200).memories() {
			behind.get(path, atSite, memory).want(503)
		}
	}
	behind.get("/later.html", atSite, "Tidewater-Min-Version: "+r.get("/later.html", atSite).version()).want(503)
	behind.get("/about.html", atSite).want(400)
	behind.get("/docs/page", atSite).want(200)

	cookies := r.get("/about.html", atSite).memories()[0]
	r.configure(object.BucketChange{Hosts: &[]string{}})
	r.get("/docs/page", atSite, cookies).want(200).wantBody("/docs/page")
}

// afterDeadLinks drops a rule in a cut, and gives the box that is behind, with a client that has had many 404s under the rule.
func afterDeadLinks(t *testing.T, rule, links string, count int) rig {
	r := newSiteByHand(t)
	r.rewrite(rule)
	behind := newRig(t, r.box.CutOff())
	r.rewrite("")
	r = r.withCookies(&behind)
	for i := range count {
		r.get(fmt.Sprintf(links, i), atSite).want(404)
	}
	return behind
}

func TestDeadLinksBelowOneFolderDoNotHoldBackTheOthers(t *testing.T) {
	behind := afterDeadLinks(t, "/blog/* /old.json 301", "/blog/post%d/", 300)
	behind.get("/old.json", atSite).want(200)
	behind.get("/docs/home.html", atSite).want(200)
	for i := range 300 {
		behind.get(fmt.Sprintf("/blog/post%d/", i), atSite).want(503)
	}
}

func TestDeadLinksInManyTopFoldersDoNotHoldBackOtherFiles(t *testing.T) {
	behind := afterDeadLinks(t, "/:year/post /old.json 301", "/%d/post", 1000)
	behind.get("/old.json", atSite).want(200)
	behind.get("/2027/post", atSite).want(503)
}

func TestABusyFolderDoesNotHoldBackAWholeSite(t *testing.T) {
	r := newSiteByHand(t)
	behind := newRig(t, r.box.CutOff())
	reader := r.withCookies(&behind)
	for i := range 300 {
		path := fmt.Sprintf("/live1/%d.ts", i) // a folder whose cell the host name's position once shared
		r.publish("/app"+path, "clip")
		reader.get(path, atSite).want(200)
	}
	behind.get("/old.json", atSite).want(200)
	behind.get("/docs/home.html", atSite).want(200)
}

func TestABrowserIsNotLedBackToASiteWhoseHostNameWasTakenAway(t *testing.T) {
	r := newSite(t)
	r.publish("/app/docs/page", "the site's")
	r.publish("/docs/page", "the bucket's")
	behind := newRig(t, r.box.CutOff())
	r.configure(object.BucketChange{Hosts: &[]string{}})

	for _, memory := range r.get("/docs/page", atSite).want(200).wantBody("the bucket's").memories() {
		behind.get("/docs/page", atSite, memory).want(503)
	}
}

func TestABrowserIsNotLedBackToASiteAfterAnyAnswerThatShowsItToBeGone(t *testing.T) {
	r := newSite(t)
	r.publish("/app/docs/page", "the site's")
	behind := newRig(t, r.box.CutOff())
	r.configure(object.BucketChange{Hosts: &[]string{}})

	for path, status := range map[string]int{"/docs/page": 404, "/index.html": 400, "/": 400} {
		for _, memory := range r.get(path, atSite).want(status).memories() {
			behind.get(path, atSite, memory).want(503)
			r.get(path, atSite, memory).want(status)
		}
	}
	for _, memory := range r.asAdmin("PUT", "/docs/page", "the bucket's", atSite).want(201).memories() {
		behind.get("/docs/page", atSite, memory).want(503)
	}
}

func TestAFreedHostNameHoldsNoOtherBack(t *testing.T) {
	r := newSite(t)
	r.publish("/app/page", "the site's")
	r.configure(object.BucketChange{Hosts: &[]string{"app.example", "kept.example"}})
	behind := newRig(t, r.box.CutOff())
	r.configure(object.BucketChange{Hosts: &[]string{"kept.example"}})

	for host, path := range map[string]string{"Host: kept.example": "/page", "Host: boxes.example": "/app/page"} {
		memories := r.get(path, host).want(200).memories()
		behind.get(path, host, memories[0]).want(200)
		behind.get(path, host, memories[1]).want(304)
	}
}

func TestACopyOfASitesFileIsReplacedOnceItsHostNameIsFreed(t *testing.T) {
	r := newSite(t)
	r.publish("/docs/page", "the bucket's")
	r.publish("/app/docs/page", "the site's, which is newer")
	held := r.get("/docs/page", atSite).want(200).etag()
	r.configure(object.BucketChange{Hosts: &[]string{}})

	r.get("/docs/page", atSite, "If-None-Match: "+held).want(200).wantBody("the bucket's")
}

func TestABoxThatMayHaveMissedAFreeingDoesNotDenyAnotherBucketsFile(t *testing.T) {
	const path = "/-/signed/x/docs/page"
	r := newSite(t)
	r.publish("/docs/page", "the bucket's")
	behind := newRig(t, r.box.CutOff())
	r.get(path, atSite).want(404)
	r.configure(object.BucketChange{Hosts: &[]string{}})

	for _, memory := range r.get(path, atSite).want(200).memories() {
		behind.get(path, atSite, memory).want(503)
	}
	behind.get("/-/signed/x/app/index.html", atSite).want(200)
}

func TestAHostNameWhoseGivingAndFreeingWereBothGivenUpIsServed(t *testing.T) {
	r := newSite(t)
	r.publish("/docs/page", "the bucket's")
	recovered := r.box.CutOff()
	r.configure(object.BucketChange{Hosts: &[]string{"app.example", "brief.example"}})
	r.configure(object.BucketChange{Hosts: &[]string{"app.example"}})
	history := lostVersion{version: r.box.Position()}
	for range 3 {
		recovered.SetRules("other", object.SiteRules{})
	}

	for _, memory := range r.get("/docs/page", "Host: brief.example").want(200).memories()[:2] {
		request := httptest.NewRequest("GET", "http://brief.example/docs/page", nil)
		name, value, _ := strings.Cut(memory, ": ")
		request.Header.Set(name, value)
		got := httptest.NewRecorder()
		frontendOf(recovered, func(cfg *web.Config) { cfg.Network.History = history }).ServeHTTP(got, request)
		if got.Code != 200 && got.Code != 304 {
			t.Errorf("by %s it gets %d %s", name, got.Code, got.Body)
		}
	}
}

func TestATagFromAFreedHostNameIsGoodForAWrite(t *testing.T) {
	r := newSite(t)
	r.publish("/docs/page", "the bucket's")
	r.configure(object.BucketChange{Hosts: &[]string{}})
	tag := r.get("/docs/page", atSite).want(200).etag()
	r.asAdmin("PUT", "/docs/page", "edited", atSite, "If-Match: "+tag).want(201)
	r.asAdmin("PUT", "/docs/page", "a rival's", atSite, "If-Match: "+tag).want(412)
}
