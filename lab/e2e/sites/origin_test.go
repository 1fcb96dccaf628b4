package sites

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestAnOriginsSecurityHeadersReachItsReaders(t *testing.T) {
	t.Parallel()
	want := map[string]string{
		"Content-Security-Policy":   "img-src" + strings.Repeat(" https://pictures.example", 100), // longer than the other headers may be
		"Strict-Transport-Security": "max-age=600",
		"X-Content-Type-Options":    "nosniff",
	}
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for name, value := range want {
			w.Header().Set(name, value)
		}
		io.WriteString(w, "page")
	}))
	defer origin.Close()
	n := start(t, 3, 1)
	harness.MustRun(t, n.command("bucket", "app", "--origin", origin.URL)...)
	n.settle()

	got := n.Boxes[2].Get("page.html", "Host", host)
	harness.Must(t, is(got, "", []byte("page")))
	for name, value := range want {
		if got.Header.Get(name) != value {
			t.Errorf("%s is %q", name, got.Header.Get(name))
		}
	}
}
