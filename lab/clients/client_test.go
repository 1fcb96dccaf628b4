// Package clients tests the Go client against the real HTTP frontend, which the client's own module can't import.
package clients

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

const (
	secret = "the trusted boxes' secret"
	// nobody is a port that takes no connections.
	nobody = "http://127.0.0.1:1"
)

func frontendOf(box *apitest.Box) http.Handler {
	return web.New(web.Config{Reader: box, Publisher: box, Catalog: box, Keyring: access.New(box, []byte(secret)), Network: session.NetworkOf("c")})
}

func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func clientOf(boxes ...string) *client.Client {
	c, _ := client.New(client.Config{Boxes: boxes, Token: access.Root([]byte(secret)).Token, Patience: time.Minute, NoDiscovery: true})
	return c
}

func publish(t *testing.T, box *apitest.Box, name, body string) uint64 {
	rec, _ := box.Publish(t.Context(), api.Upload{Name: object.Name(name), Body: strings.NewReader(body)})
	return uint64(rec.Version)
}

func reads(t *testing.T, c *client.Client, name, want string) {
	t.Helper()
	if got, _, err := c.Get(t.Context(), name, client.ReadOptions{}); err != nil || string(got) != want {
		t.Errorf("got %d bytes, %.20q, %v; want %.20q", len(got), got, err, want)
	}
}

func clip(edition string) string {
	var text strings.Builder
	for i := range 50_000 {
		fmt.Fprint(&text, edition, i)
	}
	return text.String()
}

func TestAReadResumesTheSameVersionAtTheNextBox(t *testing.T) {
	second := apitest.New()
	publish(t, second, "b/clip", clip("old"))
	first := second.CutOff()
	first.BreakAfterBytes = 100_000
	publish(t, second, "b/clip", clip("new"))

	var resumedAt string
	c := clientOf(serve(t, frontendOf(first)), nobody, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		resumedAt = r.Header.Get("Range")
		frontendOf(second).ServeHTTP(w, r)
	})))
	reads(t, c, "b/clip", clip("old"))
	if resumedAt != "bytes=131072-" {
		t.Errorf("resumed with Range %q", resumedAt)
	}
}

func TestAReadStartsAgainIfItsVersionIsReleasedHalfWay(t *testing.T) {
	second := apitest.New()
	old := publish(t, second, "b/clip", clip("old"))
	first := second.CutOff()
	first.BreakAfterBytes = 100_000
	publish(t, second, "b/clip", clip("new"))
	second.Erase(t.Context(), "b/clip", object.Version(old))

	path := filepath.Join(t.TempDir(), "clip")
	_, err := clientOf(serve(t, frontendOf(first)), serve(t, frontendOf(second))).Download(t.Context(), "b/clip", path, client.ReadOptions{})
	if got, _ := os.ReadFile(path); err != nil || string(got) != clip("new") {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
}

func TestAFailedDownloadLeavesTheFileAlone(t *testing.T) {
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Version", "1")
		w.Header().Set("Content-Length", "10")
		w.Write([]byte("short"))
	}))
	path := filepath.Join(t.TempDir(), "file")
	os.WriteFile(path, []byte("as it was"), 0o600)
	_, err := clientOf(url).Download(t.Context(), "b/k", path, client.ReadOptions{})
	files, _ := os.ReadDir(filepath.Dir(path))
	if got, _ := os.ReadFile(path); err == nil || string(got) != "as it was" || len(files) != 1 {
		t.Fatalf("%v; the file holds %q, among %d", err, got, len(files))
	}
}

func TestASilentBoxIsPassedOver(t *testing.T) {
	box := apitest.New()
	publish(t, box, "b/k", "here")
	paused := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	c, _ := client.New(client.Config{Boxes: []string{paused, serve(t, frontendOf(box))}, Patience: 200 * time.Millisecond})
	reads(t, c, "b/k", "here")
}

func TestADeadBoxsReadersAreSharedAmongTheOthers(t *testing.T) {
	box := apitest.New()
	publish(t, box, "b/k", "here")
	boxes := []string{nobody}
	var asked [3]atomic.Int64
	for i := range asked {
		boxes = append(boxes, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked[i].Add(1)
			frontendOf(box).ServeHTTP(w, r)
		})))
	}
	for range 300 {
		reads(t, clientOf(boxes...), "b/k", "here")
	}
	for i := range asked {
		if n := asked[i].Load(); n < 50 { // six standard deviations below a third
			t.Errorf("neighbour %d got %d of the 300 readers", i, n)
		}
	}
}

func TestABoxThatIsBehindIsPassedOver(t *testing.T) {
	ahead := apitest.New()
	publish(t, ahead, "b/k", "old")
	c := clientOf(serve(t, frontendOf(ahead.CutOff())), serve(t, frontendOf(ahead)))
	reads(t, c, "b/k", "old")
	c.Remember("b/k", publish(t, ahead, "b/k", "new"))
	reads(t, c, "b/k", "new")
}

func TestASlowReadThatWasOvertakenIsReadAgain(t *testing.T) {
	box := apitest.New()
	publish(t, box, "b/k", "old")
	asItWas := frontendOf(box.CutOff())
	arrived := make(chan bool)
	overtaken := make(chan bool)
	var slowOnce sync.Once
	c := clientOf(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := frontendOf(box)
		slowOnce.Do(func() { h = asItWas })
		if h == asItWas {
			close(arrived)
			<-overtaken
		}
		h.ServeHTTP(w, r)
	})))
	var slow sync.WaitGroup
	slow.Go(func() { reads(t, c, "b/k", "new") })
	<-arrived
	publish(t, box, "b/k", "new")
	reads(t, c, "b/k", "new")
	close(overtaken)
	slow.Wait()
}

func TestAWriteThatMayHaveHappenedIsNotRepeated(t *testing.T) {
	box := apitest.New()
	put := func(c *client.Client, opts client.PutOptions) error {
		_, err := c.Put(t.Context(), "b/a b?", strings.NewReader("x"), 1, opts)
		return err
	}
	healthy := serve(t, frontendOf(box))
	dying := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	if err := put(clientOf(dying, healthy), client.PutOptions{}); !errors.Is(err, client.ErrUnsure) {
		t.Errorf("through a box that died: %v", err)
	}
	if err := put(clientOf(nobody, healthy), client.PutOptions{IfAbsent: true}); err != nil {
		t.Errorf("past a box that took no connection: %v", err)
	}
	if err := put(clientOf(healthy), client.PutOptions{IfAbsent: true}); !errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrUnsure) {
		t.Errorf("against its condition: %v", err)
	}
}

func TestAListingSpansPages(t *testing.T) {
	box := apitest.New()
	for i := range 1200 {
		publish(t, box, fmt.Sprintf("b/%04d", i), "")
	}
	c := clientOf(serve(t, frontendOf(box)))
	c.Delete(t.Context(), "b/0000")
	next := 1
	for info, err := range c.List(t.Context(), "b/") {
		if err != nil || info.Name != fmt.Sprintf("b/%04d", next) {
			t.Fatalf("entry %d is %+v, %v", next, info, err)
		}
		next++
	}
	if next != 1200 {
		t.Fatalf("the listing ended at %d", next)
	}
}
