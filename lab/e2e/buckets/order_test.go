package buckets

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func leastOf(a harness.Answer) []string {
	return []string{"Tidewater-Min-Version", fmt.Sprint(a.Version())}
}

func isReroutedSince(after, before harness.Answer) error {
	number, err := strconv.ParseUint(after.Header.Get("Tidewater-Rerouted"), 10, 64)
	if err != nil || number <= before.Version() {
		return fmt.Errorf("%d with %v follows version %d", after.Status, after.Header, before.Version())
	}
	return nil
}

func TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[2]
	var status, build atomic.Int64
	origin := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
		fmt.Fprint(w, "build ", build.Load())
	}
	for bucket, setting := range map[string][]string{"moved": {"--origin", ""}, "plain": {"--ignore-query"}} {
		t.Run("after "+setting[0], func(t *testing.T) {
			n.startOrigin(bucket, origin)
			status.Store(http.StatusOK)
			build.Store(1)
			harness.Must(t, says(box.Get(bucket+"/app.js"), []byte("build 1")))
			build.Store(2)
			before := box.Get(bucket + "/app.js?v=2")
			n.command(append([]string{"bucket", bucket}, setting...)...)
			n.settle()
			for header, value := range map[string]string{"Tidewater-Seen": before.Header.Get("Etag"), "Tidewater-Min-Version": fmt.Sprint(before.Version())} {
				after := box.Get(bucket+"/app.js?v=2", header, value)
				harness.Must(t, says(after, []byte("build 2")))
				if after.Version() < before.Version() {
					t.Errorf("with %s, version %d follows %d", header, after.Version(), before.Version())
				}
			}
		})
	}
	t.Run("an alias that was taken down, after --origin", func(t *testing.T) {
		n.startOrigin("gone", origin)
		status.Store(http.StatusOK)
		harness.Must(t, box.Get("gone/docs//a").Has(http.StatusOK))
		n.Boxes[0].Delete("gone/docs/a")
		n.command("bucket", "gone", "--origin", "")
		n.settle()
		hidden := box.Get("gone/docs//a")
		harness.Must(t, hidden.Has(http.StatusNotFound))
		harness.Must(t, box.Get("gone/docs//a", leastOf(hidden)...).Has(http.StatusNotFound))
	})
	t.Run("a key with a plus, after --origin", func(t *testing.T) {
		n.startOrigin("plus", origin)
		status.Store(http.StatusOK)
		harness.Must(t, box.Get("plus/a%2Bb").Has(http.StatusOK))
		before := box.Get("plus/a+b")
		n.command("bucket", "plus", "--origin", "")
		n.Boxes[0].Publish("plus/a b", []byte("another file"))
		n.settle()
		harness.Must(t, says(box.Get("plus/a+b"), before.Body))
		harness.Must(t, says(box.Get("plus/a+b", leastOf(before)...), before.Body))
	})
	t.Run("a query that has no record, after --origin", func(t *testing.T) {
		n.startOrigin("bare", origin)
		status.Store(http.StatusOK)
		own := box.Get("bare/times")
		status.Store(http.StatusNotFound)
		n.command("purge", "bare/times")
		n.settle()
		before := box.Get("bare/times?stop=0")
		n.command("bucket", "bare", "--origin", "")
		n.settle()
		after := box.Get("bare/times?stop=0", "Tidewater-Seen", before.Header.Get("Etag"))
		harness.Must(t, says(after, own.Body))
		harness.Must(t, isReroutedSince(after, before))
		harness.Must(t, isReroutedSince(box.Get("bare/times?stop=0", leastOf(before)...), before))
		began := time.Now()
		watch := box.Get("bare/times", "Prefer", "wait=2", "Tidewater-Min-Version", fmt.Sprint(own.Version()+1))
		if time.Since(began) < time.Second {
			t.Errorf("a watch of the key is not held: %d %s", watch.Status, watch.Body)
		}
	})
	t.Run("after --origin, at a site with a fallback", func(t *testing.T) {
		n.startOrigin("shop", origin)
		status.Store(http.StatusOK)
		n.Boxes[0].Publish("shop/shell.html", []byte("shell"))
		n.command("bucket", "shop", "--host", "shop.example", "--fallback", "shell.html")
		n.settle()
		browser := []string{"Host", "shop.example", "Accept", "text/html"}
		before := box.Get("page?id=1", browser...)
		n.command("bucket", "shop", "--origin", "")
		n.settle()
		after := box.Get("page?id=1", append(browser, "If-None-Match", before.Header.Get("Etag"))...)
		harness.Must(t, says(after, []byte("shell")))
		harness.Must(t, isReroutedSince(after, before))
		byNumber := box.Get("page?id=1", append(browser, leastOf(before)...)...)
		harness.Must(t, byNumber.Has(http.StatusServiceUnavailable))
		harness.Must(t, isReroutedSince(byNumber, before))
	})
	t.Run("after a takedown and a purge", func(t *testing.T) {
		n.startOrigin("old", origin)
		for later, want := range map[int]int{http.StatusInternalServerError: http.StatusBadGateway, http.StatusNotFound: http.StatusNotFound} {
			name := fmt.Sprint("old/docs/", later)
			spellings := []string{name + "?v=1", strings.Replace(name, "docs/", "docs//", 1)}
			status.Store(http.StatusOK)
			for _, spelling := range spellings {
				harness.Must(t, box.Get(spelling).Has(http.StatusOK))
			}
			deletion := n.Boxes[0].Delete(name).Version()
			status.Store(int64(later))
			n.command("purge", name)
			n.settle()
			for _, spelling := range append(spellings, name+"?v=new") {
				harness.Must(t, box.Get(spelling).Has(want))
				harness.Must(t, box.Get(spelling, "Tidewater-Min-Version", fmt.Sprint(deletion)).Has(want))
			}
		}
	})
}

func TestAnOriginsOwnAnswerIsTheOneThatCounts(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[2]
	n.startOrigin("app", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "max-age=600")
		w.WriteHeader(http.StatusNotFound)
	})
	harness.Must(t, box.Get("app/map").Has(http.StatusNotFound))
	n.startOrigin("app", func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/feed/":
			w.Header().Set("Content-Type", "application/xml")
		case "/gone/":
			w.WriteHeader(http.StatusNotFound)
		case "/stable":
			http.Redirect(w, r, "/download?version=2.1", http.StatusFound)
		case "/cafe":
			w.Header().Set("Location", "/search?stop=Caf\xe9")
			w.WriteHeader(http.StatusFound)
		case "/menu":
			w.Header().Set("Content-Disposition", "attachment; filename=caf\xe9")
		case "/busy":
			w.WriteHeader(http.StatusTooManyRequests)
		}
		io.WriteString(w, r.RequestURI)
	}, "--host", "app.test")
	for path, want := range map[string]string{"map": "/map", "stable": "/download?version=2.1", "cafe": "/search?stop=Caf%E9", "menu": "/menu"} {
		t.Run(path, func(t *testing.T) { harness.Must(t, says(box.Get("app/"+path), []byte(want))) })
	}
	t.Run("a folder's", func(t *testing.T) {
		harness.Must(t, says(box.Get("feed/", "Host", "app.test"), []byte("/feed/")))
		harness.Must(t, box.Get("gone/", "Host", "app.test").Has(http.StatusNotFound))
	})
	t.Run("not now", func(t *testing.T) { harness.Must(t, box.Get("app/busy").Refuses(http.StatusServiceUnavailable)) })
	t.Run("until it is erased", func(t *testing.T) {
		version := box.Get("app/times?stop=1").Version()
		harness.Must(t, box.Delete(fmt.Sprint("app/times?version=", version)).Has(http.StatusNoContent))
		harness.Must(t, box.Get(fmt.Sprint("app/times?stop=1&version=", version)).Has(http.StatusNotFound))
	})
}
