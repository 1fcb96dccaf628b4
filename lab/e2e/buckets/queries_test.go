package buckets

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// lasting is what test origins say unless told otherwise, so that no copy falls due by itself.
const lasting = "max-age=3600"

// startOrigin gives a bucket an origin, and waits until every box knows.
func (n network) startOrigin(bucket string, answer http.HandlerFunc, flags ...string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", lasting)
		answer(w, r)
	}))
	n.t.Cleanup(server.Close)
	n.command(append([]string{"bucket", bucket, "--origin", server.URL}, flags...)...)
	n.settle()
}

// echo answers with what it was asked for.
func echo(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RequestURI) }

func TestAnOriginIsAskedWhatItsReadersAsk(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[2]
	var requests atomic.Int32
	n.startOrigin("old", func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		echo(w, r)
	}, "--host", "old.test")
	gives := func(t *testing.T, name, want string) {
		t.Helper()
		harness.Must(t, says(box.Get(name), []byte(want)))
	}

	t.Run("and each answer is kept apart", func(t *testing.T) {
		targets := []string{"/", "/index.html", "/news/", "/?page=2", "/a+b", "/a%2Bb", "/c%2Fd", "/c/d", "/times?stop=harbor", "/times?stop=airport", "/times", "/app.js?version=1.2"}
		for _, b := range n.Boxes {
			for _, target := range targets {
				harness.Must(t, says(getAt(t, "old.test", b.URL+target, ""), []byte(target)))
			}
		}
		if int(requests.Load()) != len(targets) {
			t.Errorf("the origin had %d requests for %d targets", requests.Load(), len(targets))
		}
		if listing := n.command("ls", "old/times"); strings.Count(listing, "times") != 1 {
			t.Errorf("the listing has queries:\n%q", listing)
		}
	})
	t.Run("less the box's own parameters", func(t *testing.T) {
		first := box.Get("old/own?a=1&sig=secret&tidewater-redirect=manual&b=2")
		harness.Must(t, says(first, []byte("/own?a=1&b=2")))
		gives(t, fmt.Sprint("old/own?a=1&b=2&version=", first.Version()), "/own?a=1&b=2")
	})
	t.Run("until a publisher has the key", func(t *testing.T) {
		spellings := []string{"docs/leak.pdf?x=1", "docs%2Fleak.pdf", "docs//leak.pdf", "/docs/leak.pdf?x=1"}
		for _, spelling := range spellings {
			gives(t, "old/"+spelling, "/"+spelling)
		}
		harness.Must(t, n.Boxes[0].Delete("old/docs/leak.pdf").Has(http.StatusNoContent))
		n.settle()
		for _, spelling := range append(spellings, "docs/leak.pdf?new", "docs///leak.pdf") {
			harness.Must(t, box.Get("old/"+spelling).Refuses(http.StatusNotFound))
		}
		n.command("purge", "old/docs/leak.pdf")
		n.settle()
		before := int(requests.Load())
		for _, spelling := range spellings {
			gives(t, "old/"+spelling, "/"+spelling)
		}
		if asked := int(requests.Load()) - before; asked != len(spellings) {
			t.Errorf("after a purge, the origin was asked about %d of %d spellings", asked, len(spellings))
		}
		n.Boxes[0].Publish("old/docs/leak.pdf", []byte("redacted"))
		n.settle()
		gives(t, "old/docs/leak.pdf?x=1", "redacted")
		harness.Must(t, box.Get("old/docs//leak.pdf").Refuses(http.StatusNotFound))
	})
	t.Run("or a key that the origin may take it for", func(t *testing.T) {
		harness.Must(t, n.Boxes[0].Delete("old/my%20leak.pdf").Has(http.StatusNoContent))
		n.settle()
		harness.Must(t, box.Get("old/my+leak.pdf").Refuses(http.StatusNotFound))
		harness.Must(t, box.Get("old/my%20leak.pdf;x=1").Refuses(http.StatusNotFound))
		gives(t, "old/my%2Bleak.pdf", "/my%2Bleak.pdf")
	})
	t.Run("unless the bucket ignores queries", func(t *testing.T) {
		n.command("bucket", "old", "--ignore-query")
		n.settle()
		gives(t, "old/times?stop=harbor", "/times")
	})
}

func TestAnOriginsOrdinaryAnswersReachItsReaders(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[2]
	var hasChanged atomic.Bool
	// A path is /FIRST/LATER/CACHE-CONTROL, with the statuses before and after the change.
	n.startOrigin("old", func(w http.ResponseWriter, r *http.Request) {
		parts := strings.Split(r.URL.Path, "/")
		status, _ := strconv.Atoi(parts[1])
		if hasChanged.Load() {
			status, _ = strconv.Atoi(parts[2])
		}
		w.Header().Set("Cache-Control", parts[3])
		w.Header().Set("Age", r.URL.Query().Get("age"))
		w.WriteHeader(status)
		io.WriteString(w, "fares")
	})
	becomes := map[string]int{
		"200/401/max-age=1":                 http.StatusForbidden,
		"200/403/max-age=1":                 http.StatusForbidden,
		"200/451/max-age=1":                 http.StatusForbidden,
		"200/410/max-age=1":                 http.StatusNotFound,
		"200/500/max-age=1,must-revalidate": http.StatusBadGateway,
		"200/500/max-age=1":                 http.StatusOK,
		"404/200/max-age=1":                 http.StatusOK,
		"404/200/max-age=3600":              http.StatusNotFound,
	}
	for key := range becomes {
		first, _ := strconv.Atoi(key[:3])
		harness.Must(t, box.Get("old/"+key).Has(first))
	}
	harness.Must(t, says(box.Get("old/204/204/public"), nil))
	aged := box.Get("old/200/200/max-age=3600?age=3500")
	age, _ := strconv.Atoi(aged.Header.Get("Age"))
	if age < 3500 || age > 3600 {
		t.Errorf("an answer that was 3500 s old has the headers %v", aged.Header)
	}

	hasChanged.Store(true)
	harness.Within(t, harness.VisibleIn, "the origin's later answers", func() error {
		for key, status := range becomes {
			a := box.Get("old/" + key)
			isStale := a.Header.Get("Tidewater-Stale") != ""
			if a.Status != status || key == "200/500/max-age=1" && !isStale {
				return fmt.Errorf("%s has %d, and stale is %v", key, a.Status, isStale)
			}
		}
		return nil
	})
}

func TestAnObjectStoresFolderIsItsIndexDocument(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	n.startOrigin("old", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case path.Base(r.URL.Path) == "index.html":
			echo(w, r)
		case r.URL.Path == "/":
			w.Header().Set("Content-Type", "application/xml")
			io.WriteString(w, "<ListBucketResult/>")
		case r.URL.Path == "/redirected/":
			http.Redirect(w, r, "index.html", http.StatusFound)
		case r.URL.Path != "/marked/":
			w.WriteHeader(http.StatusForbidden)
		}
	}, "--host", "old.test")
	for _, folder := range []string{"/", "/redirected/", "/marked/", "/news/"} {
		harness.Must(t, says(getAt(t, "old.test", n.Boxes[1].URL+folder, ""), []byte(folder+"index.html")))
	}
}
