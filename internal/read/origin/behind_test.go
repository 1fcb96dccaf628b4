package origin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A frozen is a copy of the ledger to which no news comes.
type frozen struct {
	*apitest.Box
	unused
	world *peertest.World
	// age is that of every record, by the ledger's own time.
	age time.Duration
}

// unused is the rest of a Ledger, which an origin that gives no object has no need of.
type unused struct{ Ledger }

func (f frozen) Roster() *roster.Roster { return f.world.Roster() }

func (f frozen) Usage(string) (usedBytes, quotaBytes int64) { return 0, 1 << 20 }

func (f frozen) RoomForFetched(string) int64 { return 1 << 20 }

func (f frozen) RoomForQueries(string) int64 { return 1 << 20 }

func (f frozen) Age(object.Record) time.Duration { return f.age }

func (f frozen) Await(_ context.Context, position object.Version) error {
	if f.Position() < position {
		return context.DeadlineExceeded
	}
	return nil
}

// A pair is a trusted box that pulls for bucket "old", and a kiosk that reaches it but hears no news.
type pair struct {
	t      *testing.T
	ledger *apitest.Box
	kiosk  *Reader
}

func newPair(t *testing.T, status int) pair {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "https://elsewhere.test/secret")
		w.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	world := peertest.New(1)
	t.Cleanup(world.Close)
	join := func(m roster.Member, known *apitest.Box) *Reader {
		return New(Config{Net: world.Add(m), Ledger: frozen{Box: known, world: world}, Next: known, Log: slog.New(slog.DiscardHandler)})
	}
	p := pair{t: t, ledger: apitest.New()}
	p.configure(object.BucketChange{Origin: &server.URL})
	join(roster.Member{Box: "depot-0", Site: "depot", Trusted: true}, p.ledger)
	p.kiosk = join(roster.Member{Box: "kiosk-0", Site: "kiosk"}, p.ledger.CutOff())
	return p
}

func (p pair) configure(change object.BucketChange) {
	err := p.ledger.Configure(p.t.Context(), "old", change)
	if err != nil {
		p.t.Fatal(err)
	}
}

// refusalOf is what the kiosk answers to a read that gets no bytes.
func (p pair) refusalOf(q api.Query) *object.Refusal {
	p.t.Helper()
	_, err := p.kiosk.Open(p.t.Context(), q)
	if err == nil {
		p.t.Fatalf("%s was served", q.Name)
	}
	return object.AsRefusal(err)
}

func TestABoxThatIsBehindPassesOnNothingThatAPrivateBucketsOriginSays(t *testing.T) {
	for _, status := range []int{http.StatusFound, http.StatusNotFound, http.StatusInternalServerError} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			p := newPair(t, status)
			if got := p.refusalOf(api.Query{Name: "old/menu"}); got.Reason == object.NotNow {
				t.Fatalf("while the bucket is public: %+v", got)
			}
			p.configure(object.BucketChange{Private: new(true)})
			if got := p.refusalOf(api.Query{Name: "old/plans"}); got.Reason != object.NotNow {
				t.Errorf("once it is private: %+v", got)
			}
		})
	}
}

func TestARememberedRedirectTakesNoClientBackFromAVersion(t *testing.T) {
	p := newPair(t, http.StatusFound)
	if got := p.refusalOf(api.Query{Name: "old/menu"}); got.Redirect == nil {
		t.Fatalf("before the publish: %+v", got)
	}
	ours, err := p.ledger.Publish(t.Context(), api.Upload{Name: "old/menu", Body: strings.NewReader("ours")})
	if err != nil {
		t.Fatal(err)
	}
	for _, q := range []api.Query{{Name: ours.Name, MinVersion: ours.Version}, {Name: ours.Name, MinPosition: ours.Version}} {
		if got := p.refusalOf(q); got.Reason != object.NotNow {
			t.Errorf("%+v: %+v", q, got)
		}
	}
}

func TestARedirectInPlaceOfAStaleDeletionIsStale(t *testing.T) {
	p := newPair(t, http.StatusFound)
	for _, stale := range []bool{false, true} {
		p.kiosk.cfg.Next = deleted{stale: stale}
		if got := p.refusalOf(api.Query{Name: "old/menu"}); got.Redirect == nil || got.Stale != stale {
			t.Errorf("in place of a deletion whose Stale is %v: %+v", stale, got)
		}
	}
}

// deleted is a read path to which every name is deleted.
type deleted struct{ stale bool }

func (d deleted) Open(context.Context, api.Query) (api.Answer, error) {
	return api.Answer{}, &object.Refusal{Reason: object.NotFound, Version: 1, Stale: d.stale}
}
