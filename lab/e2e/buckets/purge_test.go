package buckets

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

// everywhere waits for every box to give some bytes for a name, within the one deadline.
func (n network) everywhere(t *testing.T, name, want string) {
	t.Helper()
	harness.Within(t, harness.VisibleIn, name+" at every box", func() error {
		for _, b := range n.Live() {
			err := says(b.Get(name), []byte(want))
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func TestAPurge(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 2)
	old := startOldServer(t)
	trusted := n.Box("s0-0")
	ordinary := n.Box("s2-1")
	n.command("bucket", "old", "--origin", old.URL+"/static")
	n.settle()

	t.Run("is seen at every box, and only under its prefix", func(t *testing.T) {
		for _, key := range []string{"maps/changed", "maps/same", "menus/changed"} {
			old.set(key, []byte("first"))
			n.everywhere(t, "old/"+key, "first")
		}
		same := ordinary.Get("old/maps/same")
		harness.Must(t, ordinary.Get("old/maps/new").Refuses(http.StatusNotFound))
		for _, key := range []string{"maps/changed", "maps/new", "menus/changed"} {
			old.set(key, []byte("second"))
		}
		n.command("purge", "old/maps/")
		began := time.Now()
		n.everywhere(t, "old/maps/changed", "second")
		t.Logf("every box gave the new bytes after %v", time.Since(began))
		harness.Must(t, says(ordinary.Get("old/maps/new"), []byte("second")))
		n.everywhere(t, "old/maps/same", "first")
		n.everywhere(t, "old/menus/changed", "first")
		if got := ordinary.Get("old/maps/same").Version(); got != same.Version() {
			t.Errorf("the same bytes became version %d", got)
		}
		for key, want := range map[string]int{"maps/changed": 2, "maps/same": 2, "menus/changed": 1} {
			if old.requests(key) != want {
				t.Errorf("the origin was asked for %s %d times, want %d", key, old.requests(key), want)
			}
		}
	})
	t.Run("applies again to what the last one found unchanged", func(t *testing.T) {
		old.set("maps/same", []byte("third"))
		n.command("purge", "old/maps/same")
		n.everywhere(t, "old/maps/same", "third")
	})
	t.Run("is seen by a service, though nobody reads the name itself", func(t *testing.T) {
		old.set("fares", []byte("2.00"))
		n.everywhere(t, "old/fares", "2.00")
		trusted.Publish("old/probe.wasm", servicetest.Probe(t))
		old.set("fares", []byte("3.00"))
		n.command("purge", "old/fares")
		harness.Within(t, time.Minute, "the service reads the new fare", func() error {
			return says(ordinary.Get("-/run/old/probe.wasm/cat?/objects/fares"), []byte("3.00"))
		})
	})
	t.Run("brings back the origin's object after rm, and leaves a publisher's alone", func(t *testing.T) {
		old.set("ours/kept", []byte("theirs"))
		old.set("ours/deleted", []byte("theirs"))
		kept := trusted.Publish("old/ours/kept", []byte("ours"))
		trusted.Publish("old/ours/deleted", []byte("ours"))
		n.command("rm", "old/ours/deleted")
		n.command("rm", "old/menus/changed")
		n.settle()
		harness.Must(t, ordinary.Get("old/menus/changed").Refuses(http.StatusNotFound))
		n.command("purge", "old")
		n.everywhere(t, "old/menus/changed", "second")
		harness.Must(t, ordinary.Get(kept.Name).Is(kept))
		harness.Must(t, ordinary.Get("old/ours/deleted").Refuses(http.StatusNotFound))
	})
	t.Run("is not undone by a fetch that was under way", func(t *testing.T) {
		asked := make(chan struct{})
		purged := make(chan struct{})
		var fetches atomic.Int32
		slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if fetches.Add(1) > 1 {
				io.WriteString(w, "after")
				return
			}
			close(asked)
			<-purged
			io.WriteString(w, "before")
		}))
		defer slow.Close()
		n.command("bucket", "slow", "--origin", slow.URL)
		read := make(chan harness.Answer)
		go func() { read <- trusted.Get("slow/page") }()
		<-asked
		n.command("purge", "slow/page")
		close(purged)
		harness.Must(t, (<-read).Has(http.StatusOK))
		n.everywhere(t, "slow/page", "after")
	})
	t.Run("reaches a box that was down", func(t *testing.T) {
		ordinary.Kill()
		old.set("maps/changed", []byte("fourth"))
		n.command("purge", "old/maps/changed")
		ordinary.Start()
		ordinary.AwaitReady()
		harness.Within(t, harness.VisibleIn, "the change", func() error { return says(ordinary.Get("old/maps/changed"), []byte("fourth")) })
	})
	t.Run("needs a token and an origin", func(t *testing.T) {
		denied(t, harness.Do(http.MethodPost, trusted.URL+"/-/purge/old/", nil))
		output, err := harness.Run(t, "purge", "marks/", "--dir", n.Dir, "--box", trusted.Name)
		if err == nil || !strings.Contains(output, "has no origin") {
			t.Errorf("purging a bucket with no origin: %v\n%s", err, output)
		}
	})
}
