package web_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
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
			behind.get("/same", atSite, asBrowser, cookies).want(200)
			behind.get("/old.json", atSite, asBrowser, cookies).want(200)
		})
	}
}

func TestACutOffBoxStillServesThePathsThatNoChangeBoreOn(t *testing.T) {
	r := newSiteByHand(t)
	behind := newRig(t, r.box.CutOff())
	r.rewrite(unchangedRule + "/new.json /old.json 200")
	r.rewrite(unchangedRule + "/docs/* /old.json 200")
	r.configure(object.BucketChange{Index: new("home.html")})

	for _, path := range []string{"/same", "/cart", "/new.json", "/docs/index.html"} {
		memories := r.get(path, atSite, asBrowser).want(200).memories()
		behind.get(path, atSite, asBrowser, memories[0]).want(200)
		behind.get(path, atSite, asBrowser, memories[1]).want(304)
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
