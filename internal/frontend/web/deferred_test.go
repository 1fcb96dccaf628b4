package web_test

import (
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// A deferringBox has an entry that it applies only when a name is looked up.
type deferringBox struct {
	*changingBox
	deferred func()
}

func (b *deferringBox) Newest(name object.Name) (object.Record, bool) {
	if take := b.deferred; take != nil {
		b.deferred = nil
		take()
	}
	return b.changingBox.Newest(name)
}

func TestAReadyAnswerGivesWayToAVersionThatTheLedgerHasDeferred(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/app/a", "first")
	box := &deferringBox{changingBox: &changingBox{Box: r.box}}
	frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Ready: web.NewReadyAnswers(box, box)})
	read := func() string {
		w := httptest.NewRecorder()
		frontend.ServeHTTP(w, httptest.NewRequest("GET", "/app/a", nil))
		return w.Body.String()
	}
	for range 4 {
		read()
	}
	box.deferred = func() { r.publish("/app/a", "second") }
	if got := read(); got != "second" || box.hits == 0 {
		t.Errorf("after %d ready answers, it gave %q", box.hits, got)
	}
}
