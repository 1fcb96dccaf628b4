package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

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
