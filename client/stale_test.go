package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func listing(t *testing.T, stale bool, objects string) string {
	return serving(t, func(w http.ResponseWriter, _ *http.Request) {
		if stale {
			w.Header().Set("Tidewater-Stale", "1")
		}
		fmt.Fprintf(w, `{"objects": [%s]}`, objects)
	})
}

func TestAListingComesFromABoxThatIsInTouchOrEndsInAnError(t *testing.T) {
	old := listing(t, true, `{"version": 1}`)
	for scenario, c := range map[string]struct {
		boxes   []string
		want    string
		wantErr error
	}{
		"another box is in touch":  {boxes: []string{old, listing(t, false, `{"version": 2}`)}, want: "2 false"},
		"none is":                  {boxes: []string{old, old}, want: "1 true", wantErr: ErrStale},
		"none is, and it is empty": {boxes: []string{listing(t, true, "")}, wantErr: ErrStale},
	} {
		rider := clientOf(t, c.boxes...)
		rider.cfg.Patience = time.Minute
		var got string
		var gotErr error
		for info, err := range rider.Versions(t.Context(), "menus/north") {
			gotErr = err
			if err == nil {
				got += fmt.Sprint(info.Version, info.Stale)
			}
		}
		if got != c.want || !errors.Is(gotErr, c.wantErr) {
			t.Errorf("%s: got %q and %v", scenario, got, gotErr)
		}
	}
}

func TestAWatchOfADeletedNameLeavesABoxThatIsOutOfTouch(t *testing.T) {
	cutOff := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, "5")
		w.Header().Set("Tidewater-Stale", "1")
		w.WriteHeader(http.StatusNotFound)
	})
	inTouch := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, "6")
		w.Header().Set("Content-Length", "0")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for info := range clientOf(t, cutOff, inTouch).Watch(ctx, "alerts/north", WatchOptions{}) {
		if info.Version == 6 {
			return
		}
	}
	t.Error("the watch never told of the new version")
}

func deleted(version string, stale bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, version)
		if stale {
			w.Header().Set("Tidewater-Stale", "1")
		}
		w.WriteHeader(http.StatusNotFound)
	}
}

func TestAStaleDeletionStandsOnlyIfNoBoxKnowsBetter(t *testing.T) {
	cutOff := serving(t, deleted("5", true))
	for scenario, c := range map[string]struct {
		other          http.HandlerFunc
		absent, marked bool
	}{
		"another has a newer version":  {other: holding(map[string]uint64{"/b/k": 6})},
		"another confirms it":          {other: deleted("5", false), absent: true},
		"another is further behind it": {other: holding(map[string]uint64{"/b/k": 4}), absent: true, marked: true},
	} {
		_, _, err := patientClientOf(t, cutOff, serving(t, c.other)).Get(t.Context(), "b/k", ReadOptions{})
		if (err != nil) != c.absent || errors.Is(err, ErrNotFound) != c.absent || errors.Is(err, ErrStale) != c.marked {
			t.Errorf("%s: got %v", scenario, err)
		}
	}
}

func TestAStaleDeletionThatAConcurrentReadHasPassedIsNotGiven(t *testing.T) {
	var rider *Client
	second := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if rider.Seen("b/k") == 6 {
			holding(map[string]uint64{"/b/k": 6})(w, r)
			return
		}
		rider.Remember("b/k", 6)
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	rider = patientClientOf(t, serving(t, deleted("5", true)), second)
	if _, info, err := rider.Get(t.Context(), "b/k", ReadOptions{}); info.Version != 6 {
		t.Errorf("got version %d and %v", info.Version, err)
	}
}

func TestAListingShowsNoOlderVersionThanHasBeenSeen(t *testing.T) {
	const old = `{"name": "b/k", "version": 1}, {"name": "b/other", "version": 2}`
	behind := listing(t, false, old)
	cutOff := listing(t, true, old)
	inTouch := listing(t, false, `{"name": "b/k", "version": 3}, {"name": "b/other", "version": 2}`)
	for scenario, c := range map[string]struct {
		boxes   []string
		want    string
		wantErr error
	}{
		"another box has it":      {boxes: []string{behind, inTouch}, want: "[3 2]"},
		"the only box is behind":  {boxes: []string{behind}, want: "[]", wantErr: errBehind},
		"the only box is cut off": {boxes: []string{cutOff}, want: "[2]", wantErr: ErrStale},
	} {
		rider := patientClientOf(t, c.boxes...)
		rider.Remember("b/k", 3)
		var got []uint64
		var gotErr error
		for info, err := range rider.List(t.Context(), "b/") {
			gotErr = err
			if err == nil {
				got = append(got, info.Version)
			}
		}
		if fmt.Sprint(got) != c.want || !errors.Is(gotErr, c.wantErr) {
			t.Errorf("%s: got %v and %v", scenario, got, gotErr)
		}
	}
}

func TestAReadIsStaleIfARedirectOnItsWayWas(t *testing.T) {
	box := redirecting(holding(map[string]uint64{"/o/v1": 24}), "/o/v1")
	rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/o/latest" {
			w.Header().Set("Tidewater-Stale", "1")
		}
		box(w, r)
	}))
	if _, info, err := rider.Get(t.Context(), "o/latest", ReadOptions{}); !info.Stale {
		t.Errorf("got %+v and %v", info, err)
	}
}

func TestAListingDoesNotLackANameOnlyBecauseItsBoxIsBehind(t *testing.T) {
	at := func(position, objects string) string {
		return serving(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(headerPosition, position)
			fmt.Fprintf(w, `{"objects": [%s]}`, objects)
		})
	}
	const other = `{"name": "b/other", "version": 2}`
	behind := at("2", other)
	for scenario, c := range map[string]struct {
		boxes      []string
		seen, want string
		wantErr    error
	}{
		"another box has it":      {boxes: []string{behind, at("3", `{"name": "b/k", "version": 3}, `+other)}, seen: "b/k", want: "[3 2]"},
		"the only box is behind":  {boxes: []string{behind}, seen: "b/k", want: "[]", wantErr: errBehind},
		"it has been deleted":     {boxes: []string{at("4", other)}, seen: "b/k", want: "[2]"},
		"it is of another prefix": {boxes: []string{behind}, seen: "c/k", want: "[2]"},
	} {
		rider := patientClientOf(t, c.boxes...)
		rider.Remember(c.seen, 3)
		var got []uint64
		var gotErr error
		for info, err := range rider.List(t.Context(), "b/") {
			gotErr = err
			if err == nil {
				got = append(got, info.Version)
			}
		}
		if fmt.Sprint(got) != c.want || !errors.Is(gotErr, c.wantErr) {
			t.Errorf("%s: got %v and %v", scenario, got, gotErr)
		}
	}
}

func TestAFallbackThatStandsInForADeletionIsTakenForThat(t *testing.T) {
	rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerDeletion, "31")
		holding(map[string]uint64{"/tiles/7": 30})(w, r)
	}))
	if _, _, err := rider.Get(t.Context(), "tiles/7", ReadOptions{}); !errors.Is(err, ErrNotFound) || rider.Seen("tiles/7") != 31 {
		t.Errorf("got %v, and it has seen version %d", err, rider.Seen("tiles/7"))
	}
}

func TestAReadIsNotResumedFromAnotherFileOfItsRelease(t *testing.T) {
	var broken atomic.Bool
	rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerVersion, "30")
		if broken.CompareAndSwap(false, true) {
			w.Header().Set("Etag", `"30-tile"`)
			w.Header().Set("Content-Length", "5")
			fmt.Fprint(w, "ti")
			return
		}
		w.Header().Set("Etag", `"30-blank"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("blank"))
	}))
	if got, _, err := rider.Get(t.Context(), "tiles/7", ReadOptions{}); string(got) != "blank" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAReadIsResumedAtABoxThatDatesItsPathDifferently(t *testing.T) {
	var requests atomic.Int32
	rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerVersion, "27")
		if requests.Add(1) == 1 {
			w.Header().Set("Etag", `"27-c119"`)
			w.Header().Set("Content-Length", "4")
			fmt.Fprint(w, "cl")
			return
		}
		w.Header().Set("Etag", `"27-c119-r31"`)
		r.Header.Del("If-Range") // which a box matches whatever that part is
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("clip"))
	}))
	got, _, err := rider.Get(t.Context(), "clip", ReadOptions{})
	if string(got) != "clip" || requests.Load() != 2 {
		t.Errorf("got %q and %v in %d requests", got, err, requests.Load())
	}
}

func TestAResumeAtASiteThatIsBehindCostsOnlyATry(t *testing.T) {
	shorter := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestedRangeNotSatisfiable) }
	for scenario, behind := range map[string]http.HandlerFunc{"an old deletion": deleted("20", true), "a shorter version": shorter} {
		var requests atomic.Int32
		rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Etag", `"27-clip"`)
			w.Header().Set(headerVersion, "27")
			switch requests.Add(1) {
			case 1:
				w.Header().Set("Content-Length", "4")
				fmt.Fprint(w, "cl")
			case 2:
				if r.Header.Get("If-Range") != `"27-clip"` {
					t.Errorf("%s: the resume does not say what it is of", scenario)
				}
				behind(w, r)
			default:
				fmt.Fprint(w, "clip")
			}
		}))
		if got, _, err := rider.Get(t.Context(), "clip", ReadOptions{}); string(got) != "clip" || rider.Seen("clip") != 27 {
			t.Errorf("%s: got %q and %v, and it has seen version %d", scenario, got, err, rider.Seen("clip"))
		}
	}
}

// staleRedirect is a box that is out of touch, whose o/latest leads to a target.
func staleRedirect(target http.HandlerFunc) http.HandlerFunc {
	box := redirecting(target, "/o/v1")
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/o/latest" {
			w.Header().Set(headerStale, "1")
		}
		box(w, r)
	}
}

func TestA503BehindAStaleRedirectIsTriedAgain(t *testing.T) {
	var hasRefused atomic.Bool
	rider := patientClientOf(t, serving(t, staleRedirect(func(w http.ResponseWriter, r *http.Request) {
		if hasRefused.CompareAndSwap(false, true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		holding(map[string]uint64{"/o/v1": 24})(w, r)
	})))
	if _, info, err := rider.Get(t.Context(), "o/latest", ReadOptions{}); info.Version != 24 {
		t.Errorf("got version %d and %v", info.Version, err)
	}
}

func TestA401BehindAStaleRedirectIsNotTakenForADeletion(t *testing.T) {
	rider := patientClientOf(t, serving(t, staleRedirect(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
	})))
	rider.Remember("o/v1", 24)
	_, _, err := rider.Get(t.Context(), "o/latest", ReadOptions{})
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Status != http.StatusUnauthorized {
		t.Errorf("got %v", err)
	}
}

// The first box answers as a real one does that was cut off before its bucket was made public.
func TestAReadOfAPublicBucketLeavesABoxThatStillTakesItForPrivate(t *testing.T) {
	cutOff := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerStale, "1")
		w.WriteHeader(http.StatusUnauthorized)
	})
	inTouch := serving(t, holding(map[string]uint64{"/was/a": 7}))
	_, _, err := patientClientOf(t, cutOff, inTouch).Get(t.Context(), "was/a", ReadOptions{})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOriginsTakedownCountsAsSeen(t *testing.T) {
	rider := clientOf(t, serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, "5")
		w.WriteHeader(http.StatusForbidden)
	}))
	_, _, err := rider.Get(t.Context(), "clips/goal", ReadOptions{})
	if seen := rider.Seen("clips/goal"); err == nil || seen != 5 {
		t.Errorf("the client has seen version %d, after: %v", seen, err)
	}
}

func TestAProxysOwn404IsNoAnswer(t *testing.T) {
	proxy := serving(t, http.NotFound)
	box := serving(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(headerVersion, "5") })
	if _, info, err := clientOf(t, proxy, box).Get(t.Context(), "menus/north", ReadOptions{}); info.Version != 5 {
		t.Errorf("the read did not move on: %v", err)
	}
	if _, err := clientOf(t, proxy).Delete(t.Context(), "menus/north"); !errors.Is(err, ErrUnsure) || errors.Is(err, ErrNotFound) {
		t.Errorf("a write that its box may have died on gave: %v", err)
	}
}

func TestAFoldersMarkerIsNotTakenForItsIndex(t *testing.T) {
	for _, marker := range []int{4, 6} {
		rider := clientOf(t, serving(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(headerBucket, "app")
			w.Header().Set(headerPosition, "6")
			fmt.Fprintf(w, `{"objects": [{"name": "app/docs/", "version": %d}]}`, marker)
		}))
		rider.Remember("docs/", 5)
		for _, err := range rider.List(t.Context(), "app/") {
			if seen := rider.Seen("docs/"); err != nil || seen != 5 {
				t.Errorf("with a marker of version %d, the path was seen at %d: %v", marker, seen, err)
			}
		}
	}
}

func TestAnAnswerWithNoTagIsReadAgainFromItsStart(t *testing.T) {
	var isOverwritten atomic.Bool
	rider := clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerVersion, "5") // the service's, whatever it answers
		if isOverwritten.Swap(true) {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("nnnn"))
			return
		}
		w.Header().Set("Content-Length", "4")
		fmt.Fprint(w, "oo")
	}))
	got, _, err := rider.Get(t.Context(), "report", ReadOptions{})
	if string(got) != "nnnn" {
		t.Errorf("it read %q: %v", got, err)
	}
}

func TestAServiceThatTakesAFilesPathIsReadWhateverTagsItGives(t *testing.T) {
	var answers atomic.Int32
	tags := []string{`"7-c0ffee11aaaaaaaa"`, "", `"900-1234abcd"`, `"80-5678abcd"`}
	rider := clientOf(t, serving(t, func(w http.ResponseWriter, _ *http.Request) {
		turn := min(int(answers.Add(1)), len(tags))
		w.Header().Set("Etag", tags[turn-1])
		w.Header().Set(headerVersion, "7")
		if turn > 1 {
			w.Header().Set(headerVersion, "5")
			w.Header().Set(headerRerouted, "8")
		}
	}))
	for _, tag := range tags {
		if _, _, err := rider.Get(t.Context(), "delays", ReadOptions{}); err != nil {
			t.Errorf("the answer with %s: %v", tag, err)
		}
	}
}

func TestAReadThatNoBoxCanResumeTakesTheVersionInReach(t *testing.T) {
	var requests atomic.Int32
	rider := patientClientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case requests.Add(1) == 1:
			w.Header().Set("Etag", `"27-clip"`)
			w.Header().Set(headerVersion, "27")
			w.Header().Set("Content-Length", "4")
			fmt.Fprint(w, "cl")
		case r.Header.Get("Range") != "":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set(headerVersion, "20")
			fmt.Fprint(w, "older")
		}
	}))
	if got, info, err := rider.Get(t.Context(), "clip", ReadOptions{}); string(got) != "older" || info.Version != 20 {
		t.Errorf("got %q, version %d, and %v", got, info.Version, err)
	}
}
