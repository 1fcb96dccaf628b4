package web_test

import (
	"context"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/observe/tally"
)

// A boxToldOfAHost learns, as it reads, that shop.example has been given to a bucket.
type boxToldOfAHost struct {
	*apitest.Box
	hasRead bool
}

func (b *boxToldOfAHost) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	b.hasRead = true
	return b.Box.Open(ctx, q)
}

func (b *boxToldOfAHost) LacksHost(host string) bool { return b.hasRead && host == "shop.example" }

func TestABoxServesNoOtherBucketAtAHostNameThatItKnowsItLacks(t *testing.T) {
	r := newSite(t)
	r.publish("/docs/terms.txt", "another bucket's")
	for url, status := range map[string]int{
		"http://shop.example/docs/terms.txt":      503,
		"http://Shop.example:8080/docs/terms.txt": 503,
		"http://shop.example/docs/missing.txt":    503,
		"http://box.example/docs/terms.txt":       200,
	} {
		box := &boxToldOfAHost{Box: r.box}
		frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally)})
		got := httptest.NewRecorder()
		frontend.ServeHTTP(got, httptest.NewRequest("GET", url, nil))
		if got.Code != status {
			t.Errorf("%s: got %d %s, want %d", url, got.Code, got.Body, status)
		}
	}
}
