//go:build faults

package faults

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Every box is scraped, and its log read, through trusted boxes during a storm. Each box has a budget for its disk
// that the others lack, so its page can be told from theirs. Afterwards a cut must be named, and then its end.
func TestWatchingThroughStormsGivesEachBoxsOwnPageOrARefusal(t *testing.T) {
	tr := begin(t, 4, 2, "--trusted", "1")
	ask := func(front *harness.Box, path string) harness.Answer {
		return harness.Do(http.MethodGet, front.AdminURL+path, nil, "Authorization", "Bearer "+tr.Token)
	}
	limitLine := regexp.MustCompile(`(?m)^tidewater_disk_limit_bytes .*$`)
	limits := map[*harness.Box][]byte{}
	for i, b := range tr.Boxes {
		tr.kill(b)
		b.Argv = append(b.Argv, "--disk-mb", fmt.Sprint(900+i))
		tr.revive(b)
		b.AwaitReady()
		limits[b] = limitLine.Find(ask(b, "/metrics").Body)
	}
	tr.load()
	var pages atomic.Int64
	watchers := tr.newWorkers()
	for _, b := range tr.Boxes {
		random := tr.newClient(judge.Nothing).random
		watchers.every(time.Second, func() {
			front := tr.trustedNear(tr.somewhere(random))
			page := ask(front, "/v1/boxes/"+b.Name+"/metrics")
			if page.Err == nil && page.Status == http.StatusOK {
				pages.Add(1)
				if got := limitLine.Find(page.Body); !bytes.Equal(got, limits[b]) {
					t.Errorf("by %s, the page of %s has %q, and not %q", front, b, got, limits[b])
				}
			}
			if log := ask(front, "/v1/boxes/"+b.Name+"/log"); bytes.Contains(log.Body, []byte(tr.Token)) {
				t.Errorf("the log of %s has a token", b)
			}
		})
	}
	tr.storm(40 * time.Second)
	front := tr.Box("s0-0")
	awaitCut := func(isWanted bool) {
		harness.Within(t, 2*time.Minute, "the findings follow", func() error {
			page := ask(front, "/metrics").Body
			isNamed := bytes.Contains(page, []byte(`tidewater_finding{kind="cut-off",severity="critical",site="s3"} 1`))
			if isNamed != isWanted || !bytes.Contains(page, []byte("\ntidewater_findings_known 1")) {
				return errors.New(string(page))
			}
			return nil
		})
	}
	awaitCut(false)
	tr.cut("s3")
	awaitCut(true)
	tr.heal()
	awaitCut(false)
	for _, b := range tr.Boxes {
		harness.Within(t, time.Minute, "it is scraped", func() error { return ask(front, "/v1/boxes/"+b.Name+"/metrics").Has(http.StatusOK) })
	}
	t.Logf("%d pages were checked", pages.Load())
	watchers.stop()
	tr.finish()
}
