package buckets

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// The origin says 304 to any later date, with no date of its own, and puts back an older file.
func TestAReaderWhoAsksForACheckGetsARestoredFileThatHasNoLifetime(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	var isRestored atomic.Bool
	n.startOrigin("debs", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del("Cache-Control")
		switch {
		case r.Header.Get("If-Modified-Since") != "":
			w.WriteHeader(http.StatusNotModified)
		case isRestored.Load():
			http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("restored"))
		default:
			http.ServeContent(w, r, "", time.Unix(11e8, 0), strings.NewReader("withdrawn"))
		}
	})
	box := n.Boxes[2]
	harness.Must(t, says(box.Get("debs/Release"), []byte("withdrawn")))
	isRestored.Store(true)
	harness.Within(t, time.Minute, "the restored file", func() error {
		return says(box.Get("debs/Release", "Cache-Control", "max-age=0"), []byte("restored"))
	})
}
