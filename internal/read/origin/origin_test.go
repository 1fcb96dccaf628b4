package origin

import (
	"context"
	"crypto/md5"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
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
		answer, err := getTarget(t.Context(), server.URL, "fares", http.Header{}, time.Now)
		if err != nil {
			t.Fatal(err)
		}
		_, err = r.publish(t.Context(), attempt{question: question{name: old.Name}, old: old, intact: true}, answer, time.Hour)
		if (err == nil) != wantSame {
			t.Errorf("in place of %q: %v", had, err)
		}
	}
}

// everyCopy is the census of a network that has lost nothing.
type everyCopy struct{ api.Census }

func (everyCopy) Unreachable(context.Context, []object.Version) map[object.Version]bool { return nil }

func TestHeadersThatChangeInA304ReachReaders(t *testing.T) {
	var policy atomic.Value
	var bodies atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		w.Header().Set("Content-Security-Policy", policy.Load().(string))
		if r.Header.Get("If-None-Match") != "" {
			w.WriteHeader(http.StatusNotModified)
			return
		}
		bodies.Add(1)
		io.WriteString(w, "fares")
	}))
	defer server.Close()
	box := apitest.New()
	if err := box.Configure(t.Context(), "old", object.BucketChange{Origin: &server.URL}); err != nil {
		t.Fatal(err)
	}
	world := peertest.New(1)
	defer world.Close()
	r := New(Config{Net: world.Add(roster.Member{Box: "depot-0", Site: "depot"}), Ledger: boundless{frozen{Box: box}}, Publisher: box, Census: everyCopy{}})

	var newest object.Record
	for _, sent := range []string{"script-src *", "script-src *", "script-src 'self'", "script-src 'self'"} {
		policy.Store(sent)
		if _, err := r.pull(t.Context(), question{name: "old/fares"}, newest); err != nil {
			t.Fatal(err)
		}
		newest, _ = box.Newest("old/fares")
		newest.Origin = &object.Origin{ETag: `"1"`, Server: object.OriginServer(server.URL)} // which this stand-in for a box does not keep
		if kept := newest.Meta["content-security-policy"]; kept != sent {
			t.Errorf("the origin sent %q, and readers get %q", sent, kept)
		}
	}
	if got := bodies.Load(); got != 2 {
		t.Errorf("the bytes were fetched %d times, for two sets of headers", got)
	}
}

// To ask for the bytes again would lose that word, if the origin then failed.
func TestA304ThatEndsAnObjectsSharingIsActedOnAtOnce(t *testing.T) {
	p := attempt{conditions: http.Header{"If-None-Match": {`"1"`}}}
	for control, asksAgain := range map[string]bool{"private": false, "no-store": false, "no-cache": true} {
		answer := &response{Response: &http.Response{StatusCode: http.StatusNotModified, Header: http.Header{"Cache-Control": {control}}}}
		if p.needsBytes(answer, time.Now()) != asksAgain {
			t.Errorf("after a 304 with %s, asking again is %v", control, !asksAgain)
		}
	}
}
