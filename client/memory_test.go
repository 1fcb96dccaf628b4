package client

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func patientClientOf(t *testing.T, boxes ...string) *Client {
	c := clientOf(t, boxes...)
	c.cfg.Patience = time.Minute
	return c
}

// holding is a box with one version at each path, whose bytes are that path.
func holding(versions map[string]uint64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		version := versions[r.URL.Path]
		least, _ := strconv.ParseUint(r.Header.Get(headerMinVersion), 10, 64)
		if version < least {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set(headerVersion, fmt.Sprint(version))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(r.URL.Path))
	}
}

func TestWhatIsListedCountsAsSeen(t *testing.T) {
	for site, readAs := range map[string]string{"": "app/maps/north", "app": "maps/north"} {
		rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(headerBucket, site)
			fmt.Fprint(w, `{"objects": [{"name": "app/maps/north", "version": 30}]}`)
		}))
		for range rider.List(t.Context(), "app/") {
		}
		if rider.Seen(readAs) != 30 || len(rider.seen) != 1 {
			t.Errorf("at site %q, the client remembers %v", site, rider.seen)
		}
	}
}

// redirecting is a box whose o/latest leads to each target in turn, and then to the last.
func redirecting(box http.HandlerFunc, targets ...string) http.HandlerFunc {
	var asked atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/o/latest":
			box(w, r)
		case r.URL.Query().Has("version"):
			w.WriteHeader(http.StatusNotFound)
		default:
			http.Redirect(w, r, targets[min(int(asked.Add(1)), len(targets))-1], http.StatusFound)
		}
	}
}

func TestARedirectMayGoBackToAnOlderTarget(t *testing.T) {
	box := redirecting(holding(map[string]uint64{"/o/v1": 24, "/o/v2": 26}), "/o/v2", "/o/v1")
	rider := patientClientOf(t, serving(t, box))
	for _, want := range []string{"o/v2", "o/v1"} {
		body, info, err := rider.Get(t.Context(), "o/latest", ReadOptions{})
		if string(body) != "/"+want || info.Name != want {
			t.Errorf("got %q as %s, and %v; want %s", body, info.Name, err, want)
		}
	}
}

func TestARedirectsTargetNeverGoesBackwards(t *testing.T) {
	behind := redirecting(holding(map[string]uint64{"/o/v1": 24}), "/o/v1")
	ahead := redirecting(holding(map[string]uint64{"/o/v1": 25}), "/o/v1")
	rider := patientClientOf(t, serving(t, behind), serving(t, ahead))
	rider.Remember("o/v1", 25)
	if _, info, err := rider.Get(t.Context(), "o/latest", ReadOptions{}); info.Version != 25 {
		t.Errorf("got version %d and %v", info.Version, err)
	}
}

func TestARedirectedReadOutlivesABrokenTransfer(t *testing.T) {
	breaksOff := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, "24")
		w.Header().Set("Content-Length", "5")
		fmt.Fprint(w, "/o")
	}
	whole := holding(map[string]uint64{"/o/v1": 24})
	rider := patientClientOf(t, serving(t, redirecting(breaksOff, "/o/v1")), serving(t, redirecting(whole, "/o/v1")))
	if body, _, err := rider.Get(t.Context(), "o/latest", ReadOptions{}); string(body) != "/o/v1" {
		t.Errorf("got %q and %v", body, err)
	}
}

func TestAtASitesHostNameNoOtherVersionAndNoOtherBucketStandsIn(t *testing.T) {
	own := serving(t, holding(nil))
	site := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/-/boxes" {
			holding(map[string]uint64{"/maps/north": 9})(w, r)
			return
		}
		w.Header().Set(headerBucket, "app")
		fmt.Fprintf(w, `{"boxes": [{"site": "quay", "url": %q}]}`, own)
	})
	rider := patientClientOf(t, site)
	if err := rider.Discover(t.Context()); err != nil || len(rider.forReads()) != 1 {
		t.Errorf("reads would go to %v (%v)", rider.forReads(), err)
	}
	if _, info, err := rider.Get(t.Context(), "maps/north", ReadOptions{Version: 4}); err == nil {
		t.Errorf("version %d passed for version 4", info.Version)
	}
}

func TestNoBoxesAreLearnedFromOneThatMayNotKnowThatItIsAtASitesHostName(t *testing.T) {
	cutOff := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerStale, "1")
		fmt.Fprint(w, `{"boxes": [{"site": "quay", "url": "http://quay-1.example"}]}`)
	})
	rider := patientClientOf(t, cutOff)
	err := rider.Discover(t.Context())
	if err != nil || len(rider.forReads()) != 1 {
		t.Errorf("reads would go to %v (%v)", rider.forReads(), err)
	}
}

// outpaced is a Client which hears of a newer version during every download.
func outpaced(t *testing.T) (rider *Client) {
	rider = patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		newest := rider.Seen("b/k")
		rider.Remember("b/k", newest+1)
		holding(map[string]uint64{"/b/k": newest})(w, r)
	}))
	rider.Remember("b/k", 7)
	return rider
}

func TestAGetOfOneVersionIsNeverOvertaken(t *testing.T) {
	if _, _, err := outpaced(t).Get(t.Context(), "b/k", ReadOptions{Version: 7}); err != nil {
		t.Error(err)
	}
}
