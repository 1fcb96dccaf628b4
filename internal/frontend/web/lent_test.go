package web_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

// A boxLentDeletions has names in its catalogue, and has been lent their deletion.
type boxLentDeletions struct {
	*apitest.Box
	deleted []object.Name
}

func (b boxLentDeletions) deletion() object.Version { return b.Position() + 100 }

func (b boxLentDeletions) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if slices.Contains(b.deleted, q.Name) {
		return api.Answer{}, &object.Refusal{Reason: object.NotFound, Version: b.deletion(), Stale: true}
	}
	return b.Box.Open(ctx, q)
}

func TestAPathWhoseFilesDeletionWasLentLeadsWhereItWouldAtABoxThatHasCaughtUp(t *testing.T) {
	r := newSite(t)
	r.publish("/app/index.html", "home")
	r.publish("/app/offer.html", "offer")
	r.publish("/app/offer/index.html", "folder")
	for _, c := range []struct {
		path    string
		deleted []object.Name
		status  int
		body    string
	}{
		{path: "/offer.html", deleted: []object.Name{"app/offer.html"}, status: 200, body: "home"},
		{path: "/offer", deleted: []object.Name{"app/offer.html"}, status: 301},
		{path: "/offer", deleted: []object.Name{"app/offer.html", "app/offer/index.html"}, status: 200, body: "home"},
		{path: "/offer.html", deleted: []object.Name{"app/offer.html", "app/index.html"}, status: 404},
	} {
		box := boxLentDeletions{Box: r.box, deleted: c.deleted}
		frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
		request := httptest.NewRequest("GET", "http://app.example"+c.path, nil)
		request.Header.Set("Accept", "text/html")
		got := httptest.NewRecorder()
		frontend.ServeHTTP(got, request)
		if got.Code != c.status || c.body != "" && got.Body.String() != c.body {
			t.Errorf("%s without %v: got %d %s", c.path, c.deleted, got.Code, got.Body)
		}
		if shown := got.Header().Get("Tidewater-Deletion"); c.status == 200 && shown != fmt.Sprint(box.deletion()) {
			t.Errorf("%s without %v: the fallback came with the deletion %q", c.path, c.deleted, shown)
		}
	}
}

// A lateBorrower knows that it is behind.
type lateBorrower struct{ borrowingBox }

func (lateBorrower) Fresh(context.Context) bool { return false }

func TestAPageThatTheBoxHasBeenLentComesBeforeARuleThatLeadsToAService(t *testing.T) {
	for path, name := range map[string]object.Name{"/news/a.txt": "app/news/a.txt", "/news/offer": "app/news/offer.html"} {
		r := newSite(t)
		r.rewrite("/news/* /pages.wasm/:splat 200")
		r.publish("/"+string(name), "the page")
		box := lateBorrower{borrowingBox{Box: r.box, lent: name}}
		got := httptest.NewRecorder()
		frontend := frontendOf(r.box, func(cfg *web.Config) {
			cfg.Reader = box
			cfg.Catalog = box
		})
		frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://app.example"+path, nil))
		if got.Body.String() != "the page" {
			t.Errorf("%s got %d %s", path, got.Code, got.Body)
		}
	}
}
