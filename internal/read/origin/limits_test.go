package origin

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// boundless is a ledger in which no bucket has a quota.
type boundless struct{ frozen }

func (boundless) Usage(string) (usedBytes, quotaBytes int64) { return 0, 0 }

// readerOf is a Reader that can pull, and has no peers.
func readerOf(cfg Config) *Reader {
	r := &Reader{cfg: cfg, limits: map[string]*limits{}}
	r.sentAgain, _ = lru.New[object.UploadID, stored](rememberedNames)
	return r
}

// pullerOf fetches for bucket "old".
func pullerOf(t *testing.T, origin http.HandlerFunc) func(ctx context.Context, key string, box roster.Box) error {
	server := httptest.NewServer(origin)
	t.Cleanup(server.Close)
	box := apitest.New()
	if err := box.Configure(t.Context(), "old", object.BucketChange{Origin: &server.URL}); err != nil {
		t.Fatal(err)
	}
	r := readerOf(Config{Ledger: boundless{frozen{Box: box}}, Publisher: box, Log: slog.New(slog.DiscardHandler)})
	return func(ctx context.Context, key string, box roster.Box) error {
		_, err := r.limited(ctx, question{name: object.Name("old/" + key)}, asker{box: box})
		return err
	}
}

func TestScansAtSomeBoxesStopNoNewKeyAtAnother(t *testing.T) {
	pull := pullerOf(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/segment") {
			w.WriteHeader(http.StatusNotFound)
		}
	})
	for segment := range 5 {
		for box := range 4 {
			for guess := 0; pull(t.Context(), "guess"+strconv.Itoa(guess), roster.Box("scanned-"+strconv.Itoa(box))) == nil; guess++ {
				if guess > 1000 {
					t.Fatal("the scan is never stopped")
				}
			}
		}
		if err := pull(t.Context(), "segment"+strconv.Itoa(segment), "quay-1"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEndlessAnswersLeaveRequestsForOtherNames(t *testing.T) {
	begun := make(chan struct{}, maxRequests)
	pull := pullerOf(t, func(w http.ResponseWriter, r *http.Request) {
		if path.Clean(r.URL.Path) != "/a/camera" {
			io.WriteString(w, "fares")
			return
		}
		begun <- struct{}{}
		for r.Context().Err() == nil {
			w.Write(make([]byte, 16<<10))
			time.Sleep(50 * time.Millisecond)
		}
	})
	for i := range maxRequests {
		go pull(t.Context(), "a/"+strings.Repeat("/", i)+"camera", "quay-1")
		<-begun
	}
	if err := pull(t.Context(), "fares", "quay-2"); err != nil {
		t.Error(err)
	}
}

func TestABoxThatHasOverdrawnItsShareIsNotTakenForQuiet(t *testing.T) {
	l := newLimits()
	now := time.Now()
	for range quietBurst + 1 {
		l.misses.charge("quay-1", now)
	}
	now = now.Add((1/quietPerSecond - 1) * time.Second)
	for range missBurst/2 + maxRequests {
		l.misses.charge("quay-1", now)
	}
	if l.misses.allows("quay-1", now.Add(2*time.Second)) {
		t.Error("its scan goes on")
	}
}

func TestOneMissOfItsOwnDoesNotMakeABoxPayForScansElsewhere(t *testing.T) {
	l := newLimits()
	now := time.Now()
	l.misses.charge("quay-1", now)
	for range missBurst {
		l.misses.charge("scanned-1", now)
		l.misses.charge("scanned-2", now)
	}
	if !l.misses.allows("quay-1", now) {
		t.Error("its new keys are refused")
	}
}

func TestAMapThatIsMostlyEmptyIsNotTakenForAScan(t *testing.T) {
	pull := pullerOf(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "0") {
			w.WriteHeader(http.StatusNotFound)
		}
	})
	for tile := range 5 * missBurst {
		err := pull(t.Context(), strconv.Itoa(tile), "quay-1")
		if err != nil {
			t.Fatalf("tile %d: %v", tile, err)
		}
	}
}

func TestAFloodOfQueriesIsHeldToItsRateAndStopsNoPlainKey(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RequestURI) }))
	defer server.Close()
	box := apitest.New()
	err := box.Configure(t.Context(), "old", object.BucketChange{Origin: &server.URL})
	if err != nil {
		t.Fatal(err)
	}
	r := readerOf(Config{Ledger: boundless{frozen{Box: box}}, Publisher: box})
	r.limitsOf("old").newQueries.all.perSecond = 0.001 // so that the test's own time earns nothing
	fetched := 0
	for i := range queryBurst {
		target := "menu?" + strconv.Itoa(i)
		_, err = r.limited(t.Context(), question{name: menu.WithQuery(target), target: target}, asker{box: "quay-1"})
		if err == nil {
			fetched++
		}
	}
	if fetched < queryBurst/2 || fetched > queryBurst/2+1 {
		t.Errorf("%d queries were fetched for one box", fetched)
	}
	_, err = r.limited(t.Context(), question{name: menu}, asker{box: "quay-1"})
	if err != nil {
		t.Error(err)
	}
}
