package buckets

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestAClientThatAnOriginHasRedirectedNeverGetsTheOldObjectBack(t *testing.T) {
	t.Parallel()
	n := start(t, 4, 1)
	var moved atomic.Bool
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=1")
		if moved.Load() {
			http.Redirect(w, r, "https://elsewhere.test/", http.StatusFound)
			return
		}
		fmt.Fprint(w, "the old menu")
	}))
	defer old.Close()
	n.command("bucket", "old", "--origin", old.URL)
	n.settle()
	current := n.Boxes[0]
	behind := n.Boxes[3]
	harness.Must(t, says(behind.Get("old/menu"), []byte("the old menu")))

	n.Cut(behind.Site)
	moved.Store(true)
	var redirect *http.Response
	harness.Within(t, 3*harness.VisibleIn, "the redirect", func() error {
		redirect = getWithoutFollowing(t, current, "", "/old/menu")
		if redirect.StatusCode != http.StatusFound {
			return fmt.Errorf("the status is %d", redirect.StatusCode)
		}
		return nil
	})

	for shown, given := range map[string]string{"Cookie": "Set-Cookie", "If-None-Match": "Etag", "Tidewater-Min-Version": "Tidewater-Version"} {
		err := behind.Get("old/menu", shown, redirect.Header.Get(given)).Refuses(http.StatusServiceUnavailable)
		if err != nil {
			t.Errorf("with the redirect's %s: %v", given, err)
		}
	}
}
