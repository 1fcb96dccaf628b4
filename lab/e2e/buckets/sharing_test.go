package buckets

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// getWithoutFollowing is a read that leaves a redirect to its caller.
func getWithoutFollowing(t *testing.T, b *harness.Box, host, path string) *http.Response {
	t.Helper()
	request, err := http.NewRequest(http.MethodGet, b.URL+path, nil)
	harness.Must(t, err)
	request.Host = host
	request.Close = true
	response, err := http.DefaultTransport.RoundTrip(request)
	harness.Must(t, err)
	response.Body.Close()
	return response
}

func TestOnlyWhatAnOriginMeantForEveryoneIsShared(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[1]
	headers := map[string]http.Header{
		"private":        {"Cache-Control": {"max-age=60, Private"}},
		"no-store":       {"Cache-Control": {"public", "no-store"}},
		"cookie":         {"Set-Cookie": {"session=secret"}},
		"cookie-login":   {"Set-Cookie": {"session=secret"}, "Location": {"/login;session=secret"}},
		"public-cookie":  {"Set-Cookie": {"session=secret"}, "Cache-Control": {"public"}},
		"lasting-cookie": {"Set-Cookie": {"session=secret"}, "Cache-Control": {"max-age=60"}},
		"shared-cookie":  {"Set-Cookie": {"session=secret"}, "Cache-Control": {"s-maxage=60"}},
		"moved":          {"Location": {"/static/new%20place?a=b"}},
		"emigrated":      {"Location": {"https://elsewhere.test/a"}},
		"dir/index.html": {"Location": {"./"}},
	}
	photo := harness.Noise("photo", 100_000)
	var changed atomic.Bool
	var sessions atomic.Int32
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := strings.TrimPrefix(r.URL.Path, "/static/")
		if key == "new place" {
			t.Error("a redirect was followed")
		}
		if later, changes := strings.CutPrefix(key, "later/"); changes && changed.Load() {
			key = later
		}
		w.Header().Set("Cache-Control", "max-age=1")
		if key == "session" {
			w.Header().Set("Cache-Control", "private")
			time.Sleep(100 * time.Millisecond) // so that readers' questions are merged
			http.Redirect(w, r, fmt.Sprint("/static/login?session=", sessions.Add(1)), http.StatusFound)
			return
		}
		if key == "photo" {
			w.Header().Set("Etag", `"photo"`)
			http.ServeContent(w, r, key, time.Time{}, bytes.NewReader(photo))
			return
		}
		if headers[key] != nil {
			w.Header().Del("Cache-Control")
		}
		for name, values := range headers[key] {
			w.Header()[name] = values
		}
		if w.Header().Get("Location") != "" {
			w.WriteHeader(http.StatusMovedPermanently)
		}
		fmt.Fprint(w, key)
	}))
	defer old.Close()
	n.command("bucket", "old", "--origin", old.URL+"/static", "--host", "old.test")
	n.settle()

	t.Run("an answer for one reader is not published", func(t *testing.T) {
		for _, key := range []string{"private", "no-store", "cookie", "lasting-cookie", "cookie-login"} {
			harness.Must(t, box.Get("old/"+key).Refuses(http.StatusBadGateway))
			if a := box.Get("-/versions/old/"+key, "Authorization", "Bearer "+n.Token); !strings.Contains(string(a.Body), `"objects":[]`) {
				t.Errorf("%s: %s", a.Request, a.Body)
			}
		}
	})
	t.Run("a private redirect goes to one reader", func(t *testing.T) {
		var given sync.Map
		var readers sync.WaitGroup
		for i := range 9 {
			readers.Go(func() {
				a := getWithoutFollowing(t, n.Boxes[i%len(n.Boxes)], "", "/old/session")
				_, isShared := given.LoadOrStore(a.Header.Get("Location"), true)
				if a.StatusCode != http.StatusFound || isShared {
					t.Errorf("reader %d got %d, to %s", i, a.StatusCode, a.Header.Get("Location"))
				}
			})
		}
		readers.Wait()
	})
	t.Run("a public one is published without its cookie", func(t *testing.T) {
		for _, key := range []string{"public-cookie", "shared-cookie"} {
			a := box.Get("old/" + key)
			harness.Must(t, says(a, []byte(key)))
			if strings.Contains(fmt.Sprint(a.Header), "secret") {
				t.Errorf("%s: %v", a.Request, a.Header)
			}
		}
	})
	t.Run("a redirect is passed on", func(t *testing.T) {
		for _, c := range []struct{ host, path, want string }{
			{host: "", path: "/old/moved", want: "/old/new%20place?a=b"},
			{host: "old.test", path: "/moved", want: "/new%20place?a=b"},
			{host: "old.test", path: "/emigrated", want: "https://elsewhere.test/a"},
		} {
			response := getWithoutFollowing(t, box, c.host, c.path)
			if got := response.Header.Get("Location"); response.StatusCode != http.StatusMovedPermanently || got != c.want {
				t.Errorf("%s%s: %d to %q, want 301 to %q", c.host, c.path, response.StatusCode, got, c.want)
			}
		}
		if a := box.Get("-/versions/old/moved", "Authorization", "Bearer "+n.Token); !strings.Contains(string(a.Body), `"objects":[]`) {
			t.Errorf("%s: %s", a.Request, a.Body)
		}
	})
	t.Run("unless it would send a folder's reader round in a circle", func(t *testing.T) {
		harness.Must(t, says(box.Get("dir/", "Host", "old.test"), []byte("dir/")))
	})
	t.Run("an object that turns private or moves is no longer served", func(t *testing.T) {
		harness.Must(t, says(box.Get("old/later/private"), []byte("later/private")))
		harness.Must(t, says(box.Get("old/later/moved"), []byte("later/moved")))
		changed.Store(true)
		harness.Within(t, harness.VisibleIn, "the changes", func() error {
			if status := getWithoutFollowing(t, box, "", "/old/later/moved").StatusCode; status != http.StatusMovedPermanently {
				return fmt.Errorf("the moved object has status %d", status)
			}
			return box.Get("old/later/private").Refuses(http.StatusBadGateway)
		})
	})
	t.Run("an unchanged object that has no copy left is fetched again", func(t *testing.T) {
		harness.Must(t, harness.Do(http.MethodHead, box.URL+"/old/photo", nil).Has(http.StatusOK))
		thaw := harness.Freeze(t, n.Boxes)
		for _, b := range n.Boxes {
			harness.Must(t, os.Remove(b.FloorFile(photo)))
		}
		thaw()
		harness.Within(t, harness.VisibleIn, "the second fetch", func() error { return says(box.Get("old/photo"), photo) })
	})
}
