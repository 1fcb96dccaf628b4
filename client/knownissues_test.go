package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// expectKnownBug skips a test while the named bug still shows, as symptom, and fails it once that is nil.
func expectKnownBug(t *testing.T, name string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("the known bug %s is gone: make this an ordinary test, and take it out of docs/known-issues.md", name)
	}
	t.Skipf("known bug: %s: %v", name, symptom)
}

// readAfter reads some names by one Client, and then another. A Client that has read nothing must be able to read that.
func readAfter(t *testing.T, box string, earlier []string, last string) error {
	t.Helper()
	rider := clientOf(t, box)
	for _, name := range earlier {
		if _, _, err := rider.Get(t.Context(), name, ReadOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	if _, _, err := clientOf(t, box).Get(t.Context(), last, ReadOptions{}); err != nil {
		t.Fatal(err)
	}
	_, _, err := rider.Get(t.Context(), last, ReadOptions{})
	return err
}

func TestKnownIssueRedirectsWhoseTargetsDifferOnlyByQueryAreOfTwoNames(t *testing.T) {
	versions := map[string]uint64{"north": 7, "south": 9}
	box := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if id, isMap := strings.CutPrefix(r.URL.Path, "/o/maps/"); isMap {
			http.Redirect(w, r, "/o/download?id="+id, http.StatusFound)
			return
		}
		holding(map[string]uint64{"/o/download": versions[r.URL.Query().Get("id")]})(w, r)
	})
	symptom := readAfter(t, box, []string{"o/maps/north", "o/maps/south"}, "o/maps/north")
	expectKnownBug(t, "redirects-that-differ-by-query-lock-the-clients-out", symptom)
}

func TestKnownIssueAServicesOwnETagIsNotTakenForAVersion(t *testing.T) {
	var calls atomic.Int64
	box := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		board := "9:15 North"
		if calls.Add(1) == 1 {
			board = "9:00 South, 9:15 North"
		}
		w.Header().Set(headerVersion, "3") // the module's
		w.Header().Set("Etag", fmt.Sprintf(`"%d-%016x"`, len(board), board[:8]))
		io.WriteString(w, board)
	})
	expectKnownBug(t, "services-own-etag-locks-the-clients-out", readAfter(t, box, []string{"app/board"}, "app/board"))
}

// At a host name, a box leaves a query to the bucket's origin. This one's origin knows none.
func TestKnownIssueADownloadResumesAtTheHostNameOfABucketWithAnOrigin(t *testing.T) {
	const film = "the first half, and the second"
	var asked, queries atomic.Int64
	box := serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerBucket, "old")
		if r.URL.RawQuery != "" {
			queries.Add(1)
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set(headerVersion, "7")
		w.Header().Set("Etag", `"7-0123456789abcdef"`)
		if asked.Add(1) > 1 {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(film))
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(film)))
		io.WriteString(w, film[:len(film)/2])
	})
	got, _, err := patientClientOf(t, box).Get(t.Context(), "films/match", ReadOptions{})
	if err == nil && string(got) != film || err != nil && queries.Load() == 0 {
		t.Fatalf("it got %q, and %v", got, err)
	}
	expectKnownBug(t, "resume-at-an-origins-host-name-asks-the-origin", err)
}
