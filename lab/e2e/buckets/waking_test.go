package buckets

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// Requests wait in a paused box's sockets while the settings change. It wakes, begins on them, and only then catches up.
func TestABoxThatCatchesUpDuringARequestGoesByWhatItHasHeard(t *testing.T) {
	t.Parallel()
	const (
		eachRequest = 10
		pauseTime   = 6 * time.Second
	)
	n := start(t, 5, 1)
	old := startOldServer(t)
	old.set("map", []byte("theirs"))
	first := n.Boxes[0]
	sleeper := n.Boxes[4]
	n.command("bucket", "paid", "--private")
	first.Publish("paid/clip", []byte("sold"))
	first.Publish("plans/2028", []byte("draft"))
	seller := n.token("--bucket", "paid")
	observer := n.token("--role", "observer")
	link := strings.TrimSpace(harness.MustRun(t, "sign", "paid/", "--for", "1h", "--url", first.URL, "--token", seller.Token))
	n.settle()

	sleeper.Pause()
	n.Cut(sleeper.Site) // or the news would be waiting in its sockets too
	time.Sleep(pauseTime)
	n.command("token", "revoke", seller.AccessKey)
	n.command("bucket", "old", "--origin", old.URL+"/static")
	n.command("bucket", "plans", "--private")
	first.Publish("paid/clip", []byte("secret"))
	first.Publish("plans/2028", []byte("secret"))
	var requests sync.WaitGroup
	for range eachRequest {
		for path, header := range map[string][]string{
			"paid/clip?" + link:     {"Prefer", "wait=30", "Tidewater-Min-Version", first.Get("paid/clip", "Authorization", "Bearer "+n.Token).Header.Get("Tidewater-Version")},
			"paid/clip":             {"Authorization", "Bearer " + seller.Token},
			"-/versions/plans/2028": {"Authorization", "Bearer " + observer.Token},
			"old/map":               {"Prefer", "wait=30"},
		} {
			requests.Go(func() {
				a := sleeper.Get(path, header...)
				if string(a.Body) == "secret" || strings.Contains(string(a.Body), `"bytes":6`) || a.Status == http.StatusNotFound {
					t.Errorf("%.60s: %d %.80s", a.Request, a.Status, a.Body)
				}
			})
		}
	}
	n.Heal()
	time.Sleep(time.Second)
	sleeper.Resume()
	requests.Wait()
}
