//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// ballastFiles make two pages of a manifest, and take three entries to settle. Their keys come before
// all of the app's own, so the judge's readers meet those while their links are only owed.
const ballastFiles = 1100

// Every other build of the app has the ballast, so most deploys and rollbacks change over a thousand names.
func TestSoakWithLargeReleases(t *testing.T) {
	tr := &bucketTrial{trial: begin(t, 3, 2), contents: map[string][]body{}, transport: &http.Transport{MaxIdleConnsPerHost: 8, DisableCompression: true}}
	settings := map[string]any{"hosts": []string{hostOf(judge.AppBucket)}, "fallback": "index.html"}
	harness.Must(t, tr.administer(tr.Boxes[0], http.MethodPatch, "/v1/buckets/"+judge.AppBucket, settings).Has(http.StatusOK))
	app := tr.firstDeploy()
	app.ballasted = map[int]bool{}
	if o := app.order(context.Background(), app.build(), tr.Boxes[0]); o.Release == 0 {
		t.Fatalf("with nothing broken, %v failed", &o)
	}
	harness.AwaitVisible(t, tr.Boxes, tr.Boxes[0].Publish("marks/settled", nil), time.Now())
	app.load()
	for range *storms {
		tr.storm(60 * time.Second)
		tr.awaitKept()
	}
	tr.stopLoad()
	app.readBack()
	app.checkBallast()
	app.abortUploads()
	tr.awaitKept()
}

// addBallast gives it to every other build, if the app has any.
func (a *app) addBallast(dir string, page int) {
	a.mu.Lock()
	isDue := a.ballasted != nil && len(a.scripts)%2 == 0
	if isDue {
		a.ballasted[page] = true
	}
	a.mu.Unlock()
	if !isDue {
		return
	}
	err := os.Mkdir(filepath.Join(dir, "a"), 0o755)
	for i := 0; i < ballastFiles && err == nil; i++ {
		err = os.WriteFile(filepath.Join(dir, "a", fmt.Sprint(i)), fmt.Append(nil, i), 0o644)
	}
	if err != nil {
		a.t.Error(err)
	}
}

// checkBallast requires each release that brought the ballast in to have given all of it its own number.
func (a *app) checkBallast() {
	releases, err := agreedVersions(a.Boxes, judge.IndexName)
	harness.Must(a.t, err)
	c := a.newVisitor(judge.Nothing)
	hadIt := false
	arrivals := 0
	for _, release := range slices.Sorted(slices.Values(releases)) {
		hasIt := a.ballasted[a.visit(c, a.Boxes[0], visit{ask: ask{name: judge.IndexName, pinned: release}}).Content]
		if hasIt && !hadIt {
			arrivals++
			for i := a.random.IntN(50); i < ballastFiles; i += 50 {
				got := pick(a.random, a.Boxes).Get(fmt.Sprint(judge.AppBucket, "/a/", i, "?version=", release))
				if got.Status != http.StatusOK || string(got.Body) != fmt.Sprint(i) {
					a.t.Errorf("file %d of release %d gave %d %s", i, release, got.Status, got.Body)
				}
			}
		}
		hadIt = hasIt
	}
	a.t.Logf("%d of %d releases brought the ballast in", arrivals, len(releases))
}

// abortUploads gives up those of the deploys that were killed.
func (a *app) abortUploads() {
	list := func() (found struct{ Uploads []struct{ ID string } }) {
		harness.Must(a.t, json.Unmarshal([]byte(harness.MustRun(a.t, "uploads", judge.AppBucket, "--json", "--dir", a.Dir)), &found))
		return found
	}
	for _, upload := range list().Uploads {
		harness.MustRun(a.t, "uploads", judge.AppBucket, "--abort", upload.ID, "--dir", a.Dir)
	}
	if left := list().Uploads; len(left) > 0 {
		a.t.Errorf("these uploads are left: %v", left)
	}
}
