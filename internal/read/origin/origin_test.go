package origin

import (
	"context"
	"crypto/md5"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestWhatWasFetchedAtADateYetToComeIsOverdue(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: frozen{Box: apitest.New()}}}
	for ahead, wantFresh := range map[time.Duration]bool{0: true, 10 * time.Minute: false, 365 * 24 * time.Hour: false} {
		rec := object.Record{PublishedUnixMs: time.Now().Add(ahead).UnixMilli(), Origin: &object.Origin{LifetimeMs: time.Hour.Milliseconds()}}
		if left := r.freshFor(rec, question{}); left > 0 != wantFresh {
			t.Errorf("fetched with the date %v ahead, it is fresh for %v", ahead, left)
		}
	}
}

func TestWhatWasFetchedAtAWrongDateIsNotFreshAgainWhenThatComes(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: frozen{Box: apitest.New(), age: 24 * time.Hour}}}
	rec := object.Record{PublishedUnixMs: time.Now().UnixMilli(), Origin: &object.Origin{LifetimeMs: time.Hour.Milliseconds()}}
	if left := r.freshFor(rec, question{}); left > 0 {
		t.Errorf("a day after its fetch, it is fresh for %v", left)
	}
}

// A fullNetwork refuses every publish before it has read a byte.
type fullNetwork struct{ api.Publisher }

func (fullNetwork) Publish(context.Context, api.Upload) (object.Record, error) {
	return object.Record{}, object.Refuse(object.NoRoom, "every disk is full")
}

func TestBytesThatAnOriginSendsAgainNeedNoRoom(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain")
		io.WriteString(w, "fares")
	}))
	defer server.Close()
	world := peertest.New(1)
	defer world.Close()
	r := New(Config{Net: world.Add(roster.Member{Box: "depot-0", Site: "depot"}), Ledger: frozen{Box: apitest.New()}, Publisher: fullNetwork{}})
	for had, wantSame := range map[string]bool{"fares": true, "older fares": false} {
		old := object.Record{Name: "old/fares", Version: 7, ContentType: "text/plain", MD5: md5.Sum([]byte(had)), Origin: &object.Origin{}}
		answer, err := getKey(t.Context(), server.URL, "fares", http.Header{})
		if err != nil {
			t.Fatal(err)
		}
		_, err = r.publish(t.Context(), attempt{question: question{name: old.Name}, old: old, intact: true}, answer, time.Hour)
		if (err == nil) != wantSame {
			t.Errorf("in place of %q: %v", had, err)
		}
	}
}
