package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestABoxOnAnOldDiskAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 1)
	box := n.Box("s3-0")
	other := n.Box("s0-0")
	kept := box.Publish("maps/kept", []byte("kept"))
	doomed := box.Publish("maps/doomed", []byte("doomed"))
	readEverywhere(t, n.Boxes, kept, doomed)
	backup := filepath.Join(t.TempDir(), "backup")
	thaw := harness.Freeze(t, []*harness.Box{box})
	harness.Must(t, os.CopyFS(backup, os.DirFS(box.DataDir)))
	thaw()
	harness.Must(t, other.Delete(doomed.Name).Has(http.StatusNoContent))
	harness.Within(t, harness.VisibleIn, "the deletion arrives", func() error { return box.Get(doomed.Name).Has(http.StatusNotFound) })
	box.Kill()
	n.Cut(box.Site)

	box.Start() // on its own disk
	box.AwaitReady()
	harness.Must(t, box.Get(kept.Name).Is(kept))
	harness.Must(t, box.Get(doomed.Name).Has(http.StatusNotFound))

	box.Kill()
	box.Wipe()
	harness.Must(t, os.CopyFS(box.DataDir, os.DirFS(backup)))
	for range 2 { // a second start must not take the old disk for its own
		box.Start()
		harness.Within(t, electedIn, "the box listens", func() error { return box.Get(kept.Name).Err })
		for began := time.Now(); time.Since(began) < 6*time.Second; { // after which a box that finds nobody would be ready
			for _, path := range []string{doomed.Name, doomed.Name + fmt.Sprint("?version=", doomed.Version), "-/list/maps/"} {
				harness.Must(t, box.Get(path, "Authorization", "Bearer "+n.Token).Refuses(http.StatusServiceUnavailable))
			}
		}
		harness.Must(t, harness.Do("GET", box.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable))
		box.Kill()
	}
	box.Start()
	n.Heal()
	box.AwaitReady()
	harness.Must(t, box.Get(doomed.Name).Has(http.StatusNotFound))
	harness.AwaitVisible(t, n.Boxes, kept, time.Now())
}

func TestAFirstBoxIsReadyAloneUnlessItsCredentialsAreACopy(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	for _, b := range n.Boxes {
		b.Kill()
	}
	box := n.Boxes[0]
	backup := filepath.Join(t.TempDir(), "backup")
	box.Wipe()
	harness.Must(t, os.RemoveAll(box.Credentials()))
	harness.MustRun(t, "init", "--credentials", box.Credentials(), "--name", box.Name, "--site", box.Site)
	harness.Must(t, os.CopyFS(backup, os.DirFS(box.Credentials())))
	for range 2 {
		box.Start()
		box.AwaitReady()
		harness.Must(t, harness.Do("GET", box.URL+"/maps/line", nil).Has(http.StatusServiceUnavailable))
		if list := harness.Do("GET", box.URL+"/-/boxes", nil); bytes.Contains(list.Body, []byte(box.URL)) {
			t.Errorf("it refuses reads, and offers itself to riders: %s", list.Body)
		}
		box.Kill()
	}

	box.Wipe()
	harness.Must(t, os.RemoveAll(box.Credentials()))
	harness.Must(t, os.CopyFS(box.Credentials(), os.DirFS(backup)))
	for range 2 { // a restart settles nothing
		box.Start()
		harness.Within(t, electedIn, "the box listens", func() error { return box.Get("maps/line").Err })
		for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
			harness.Must(t, harness.Do("GET", box.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable))
		}
		box.Kill()
	}
}

func TestTheFirstBoxsEarliestCredentialsFoundNoSecondLedger(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 1)
	first := n.Boxes[0]
	o := first.Publish("maps/line", []byte("published"))
	first.Kill()
	first.Wipe()
	// The folder is made as `tidewater init` left it.
	harness.Must(t, os.RemoveAll(filepath.Join(first.Credentials(), "progress")))
	harness.Must(t, os.WriteFile(filepath.Join(first.Credentials(), "notes.json"), []byte(`{"must_found":true}`), 0o600))
	n.Cut(first.Site)
	first.Start()
	harness.Within(t, electedIn, "the box listens", func() error { return first.Get(o.Name).Err })
	// Whatever it took now would be lost with its ledger.
	harness.Must(t, first.Delete("maps/other").Refuses(http.StatusServiceUnavailable))
	if out, err := harness.Run(t, "retain", "maps", "--days", "30", "--admin-url", first.AdminURL, "--token", first.Token); err == nil {
		t.Errorf("it confirmed a setting: %s", out)
	}
	for range 3 {
		harness.Must(t, first.Get(o.Name).Refuses(http.StatusServiceUnavailable))
	}
	harness.Must(t, harness.Do("GET", first.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable))

	n.Heal()
	harness.Within(t, harness.RepairedIn, "the box takes up the network's ledger", func() error {
		a := first.Get(o.Name)
		if a.Status == http.StatusNotFound {
			t.Fatal("404 for a published name")
		}
		return a.Is(o)
	})
	alerting := n.Where(func(b *harness.Box) bool {
		return bytes.Contains(harness.Do("GET", b.AdminURL+"/metrics", nil).Body, []byte("tidewater_ledger_rival 1"))
	})
	if len(alerting) > 0 {
		t.Errorf("%v took it for a second ledger", alerting)
	}
	first.AwaitReady()
	harness.AwaitVisible(t, n.Boxes, publishSoon(t, first, "maps/next"), time.Now())
}
