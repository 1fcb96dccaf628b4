package box

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAStolenBoxGetsNoMoreFromAnOriginThanAReaderCould(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(path.Clean(r.URL.Path), "/static/") || r.URL.RawQuery != "" || r.URL.Path == "/static/ours" {
			t.Errorf("the origin was asked for %s", r.URL)
		}
		io.WriteString(w, "the origin's")
	}))
	defer old.Close()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.eventually("the bucket has its origin", func() bool {
		return n.ask("PATCH", n.configs["depot-1"].AdminListen+"/v1/buckets/old", []byte(`{"origin": "`+old.URL+`/static"}`)).status == http.StatusOK
	})
	ours := n.publish("depot-1", "old/ours", []byte("ours"))

	th := steal(n, "pier-1", (*thief).lie)
	for _, to := range th.victims {
		n.eventually(string(to)+" has heard of the publish", func() bool { return n.get(string(to), "old/ours?version="+ours).version == ours })
		for _, name := range []string{"old/ours", "old/../admin", "old/%2e%2e/admin", "old/a?b=c", "old/a\r\nHost: x", "menus/a", old.URL + "/admin", "old/plain"} {
			th.ask(t.Context(), to, peer.KindPull, wire.Encode(name), patience)
		}
	}
	n.eventually("what was pulled has the origin's bytes", func() bool { return string(n.get("quay-1", "old/plain").body) == "the origin's" })
	if got := n.get("quay-1", "old/ours"); string(got.body) != "ours" {
		t.Errorf("the publisher's object is now %d %q", got.status, got.body)
	}
}

// A datedOrigin is a server of one file, which goes by its date alone.
type datedOrigin struct {
	*httptest.Server
	file atomic.Pointer[datedFile]
	// confirmed counts the 304s.
	confirmed atomic.Int64
}

type datedFile struct {
	text            string
	changed, served time.Time
}

func newDatedOrigin(t *testing.T, file datedFile) *datedOrigin {
	o := new(datedOrigin)
	o.file.Store(&file)
	o.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file := o.file.Load()
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("Date", file.served.Format(http.TimeFormat))
		since, err := http.ParseTime(r.Header.Get("If-Modified-Since"))
		if err == nil && !file.changed.After(since) {
			o.confirmed.Add(1)
		}
		http.ServeContent(w, r, "fares", file.changed, strings.NewReader(file.text))
	}))
	t.Cleanup(o.Close)
	return o
}

func TestNoDateConfirmsBytesThatAnOriginHasChanged(t *testing.T) {
	t.Parallel()
	noon := time.Date(2020, 1, 1, 12, 0, 0, 0, time.UTC)
	n := newNetwork(t)
	order := func(method, url, body string) {
		n.eventually("the order is carried out", func() bool {
			status := n.ask(method, url, []byte(body)).status
			return status == http.StatusOK || status == http.StatusNoContent
		})
	}
	back := func(o *datedOrigin) {
		order("PATCH", n.configs["depot-1"].AdminListen+"/v1/buckets/old", `{"origin": "`+o.URL+`"}`)
	}
	becomes := func(text string) {
		n.eventually("readers get "+text, func() bool { return string(n.get("quay-1", "old/fares").body) == text })
	}

	first := newDatedOrigin(t, datedFile{text: "half written", changed: noon, served: noon})
	back(first)
	becomes("half written")
	first.file.Store(&datedFile{text: "finished in the same second", changed: noon, served: noon.Add(time.Minute)})
	becomes("finished in the same second")

	first.file.Store(&datedFile{text: "put back from a backup", changed: noon.Add(-time.Hour), served: noon.Add(time.Minute)})
	order("POST", n.configs["depot-1"].Listen+"/-/purge/old/", "")
	becomes("put back from a backup")

	moved := datedFile{text: "another server's", changed: noon.Add(-2 * time.Hour), served: noon.Add(time.Minute)}
	back(newDatedOrigin(t, moved))
	becomes(moved.text)

	mirror := newDatedOrigin(t, moved)
	back(mirror)
	n.eventually("the same bytes are asked for conditionally again", func() bool {
		n.get("quay-1", "old/fares")
		return mirror.confirmed.Load() > 0
	})
}
