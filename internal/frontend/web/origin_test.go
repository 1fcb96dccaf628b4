package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

func TestAnOriginsRedirectBearsItsStaleMark(t *testing.T) {
	for stale, want := range map[bool]string{false: "", true: "1"} {
		w := httptest.NewRecorder()
		refusal := &object.Refusal{Stale: stale, Redirect: &object.Redirect{Status: http.StatusFound, Location: "/elsewhere"}}
		passRedirectOn(w, w.Header().Add, &ask{}, "old/menu", refusal)
		if got := w.Header().Get(reply.HeaderStale); got != want {
			t.Errorf("when Stale is %v, the mark is %q", stale, got)
		}
	}
}

func TestAnOriginsRedirectKeepsTheLinkInsideTheBucket(t *testing.T) {
	const query = "t=1&sig=a.b"
	inside := func(location string) object.Redirect { return object.Redirect{Location: location, InBucket: true} }
	for _, c := range []struct {
		ask  ask
		to   object.Redirect
		want string
	}{
		{ask: ask{rawQuery: query}, to: inside("final/v2"), want: "/paid/final/v2?sig=a.b"},
		{ask: ask{rawQuery: query}, to: inside("final/v2?hd=1#top"), want: "/paid/final/v2?sig=a.b&hd=1#top"},
		{ask: ask{rawQuery: query, site: resolve.Site{Site: site.Site{Bucket: "paid"}}}, to: inside("final/#top"), want: "/final/?sig=a.b#top"},
		{ask: ask{rawQuery: query, namesBucket: true}, to: inside("final/v2"), want: "/-/signed/sig=a.b/paid/final/v2"},
		{ask: ask{rawQuery: query}, to: inside("%2e%2E/other/"), want: "/paid/%2e%2E/other/"},
		{ask: ask{rawQuery: "sig=é"}, to: inside("final/v2"), want: "/paid/final/v2?sig=%C3%A9"},
		{ask: ask{rawQuery: "t=1"}, to: inside("final/v2"), want: "/paid/final/v2"},
		{ask: ask{rawQuery: query}, to: object.Redirect{Location: "https://elsewhere.example/"}, want: "https://elsewhere.example/"},
	} {
		w := httptest.NewRecorder()
		c.to.Status = http.StatusFound
		passRedirectOn(w, w.Header().Add, &c.ask, "paid/final/latest", &object.Refusal{Redirect: &c.to})
		if got := w.Header().Get("Location"); got != c.want {
			t.Errorf("a redirect to %s led to %s, and not %s", c.to.Location, got, c.want)
		}
	}
}

func TestAnOriginsRedirectWithAVersionOfItsOwnCanBeFollowed(t *testing.T) {
	_, query, _ := strings.Cut(new(ask).placeInBucket("old", "menu?version=1.2"), "?")
	version, err := queryVersion(query)
	if err != nil || version != 0 {
		t.Errorf("the box takes %q for its own", query)
	}
}

func TestAReadKeepsItsQueryThoughTheBoxHasYetToHearOfTheOrigin(t *testing.T) {
	a := ask{rawPath: "/times", rawQuery: "stop=airport"}
	a.site.Bucket = "old"
	q := api.Query{Name: "old/times"}
	new(Frontend).tellOrigin(&a, &q)
	if q.Asked.Query != a.rawQuery {
		t.Errorf("the origin would be asked with %q", q.Asked.Query)
	}
}

func TestAnOriginIsToldOnlyTheKeysPartOfAPathAndNoneOfTheBoxsParameters(t *testing.T) {
	const query = "sig=a.b&&stop=a%26b&version=7&tidewater-redirect=manual"
	atHost := ask{rawPath: "/a%2Fb/c"}
	atHost.site.Bucket = "old"
	for _, c := range []struct {
		ask  ask
		want string
	}{
		{ask: atHost, want: "a%2Fb/c?stop=a%26b&version=7"},
		{ask: ask{rawPath: "/old/a%2Fb/c"}, want: "a%2Fb/c?stop=a%26b"},
		{ask: ask{rawPath: "/-/signed/sig=a.b/old/a%2Fb/c", namesBucket: true}, want: "a%2Fb/c?stop=a%26b"},
	} {
		got := c.ask.escapedKey() + "?" + withoutParameters(query, c.ask.isOwnParameter)
		if got != c.want {
			t.Errorf("%s is asked as %s", c.ask.rawPath, got)
		}
	}
}

func TestAnOriginsRedirectAboveItsURLLeadsIntoNoOtherBucket(t *testing.T) {
	w := httptest.NewRecorder()
	refusal := &object.Refusal{Reason: object.ServiceFailed, Redirect: &object.Redirect{Status: http.StatusFound, Location: "/menus/today"}}
	passRedirectOn(w, w.Header().Add, &ask{}, "old/menu", refusal)
	if w.Code != http.StatusBadGateway || w.Header().Get("Location") != "" {
		t.Errorf("got %d %v", w.Code, w.Header())
	}
}
