package web_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web"
)

// An onlyBox is a directory that lists one host name.
type onlyBox string

func (onlyBox) ServeHTTP(http.ResponseWriter, *http.Request) {}

func (b onlyBox) Owns(host string) bool { return host == string(b) }

func TestAListOfBoxesIsStaleWhereTheBoxMayNotKnowThatItsHostNameIsASites(t *testing.T) {
	box := newSite(t).box
	isMarked := func(catalog api.Catalog, host string) bool {
		got := httptest.NewRecorder()
		frontend := frontendOf(box, func(cfg *web.Config) {
			cfg.Catalog = catalog
			cfg.Boxes = onlyBox("quay-1.example")
		})
		frontend.ServeHTTP(got, httptest.NewRequest("GET", "http://"+host+"/-/boxes", nil))
		return got.Header().Get("Tidewater-Stale") != ""
	}
	for catalog, want := range map[api.Catalog]string{box: "", outOfTouch{Catalog: box}: "1"} {
		got := httptest.NewRecorder()
		frontendOf(box, func(cfg *web.Config) {
			cfg.Catalog = catalog
			cfg.Boxes = onlyBox("quay-1.example")
		}).ServeHTTP(got, httptest.NewRequest("GET", "http://127.0.0.1/-/boxes?fresh", nil))
		if mark := got.Header().Get("Tidewater-Stale"); mark != want {
			t.Errorf("asked whether it is fresh, a %T marks its list %q", catalog, mark)
		}
	}
	if isMarked(box, "new.example") {
		t.Error("a box that is in touch marked its list")
	}
	for host, want := range map[string]bool{"new.example": true, "Quay-1.example:8080": false, "10.3.0.5": false, "[::1]:8080": false} {
		if isMarked(box.CutOff(), host) != want {
			t.Errorf("just cut off, at %s: marked is not %v", host, want)
		}
	}
}

type outOfTouch struct{ api.Catalog }

func (outOfTouch) Fresh(context.Context) bool { return false }
