package origin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const menu = object.Name("old/menu")

// A loner is a box that reaches no puller. It knows of one name, and may hear some news as it reads that.
type loner struct {
	frozen
	mu     sync.Mutex
	bucket object.Bucket
	menu   object.Record
	news   func(*loner)
}

func newLoner(t *testing.T) (*loner, *Reader) {
	world := peertest.New(1)
	t.Cleanup(world.Close)
	l := &loner{frozen: frozen{Box: apitest.New(), world: world}, bucket: object.Bucket{Origin: "https://origin.test"}}
	return l, New(Config{Net: world.Add(roster.Member{Box: "kiosk-0", Site: "kiosk"}), Ledger: l, Next: l})
}

func fetchedAgo(version object.Version, age time.Duration) object.Record {
	return object.Record{
		Name:            menu,
		Version:         version,
		PublishedUnixMs: time.Now().Add(-age).UnixMilli(),
		Origin:          &object.Origin{LifetimeMs: time.Hour.Milliseconds()},
	}
}

func (l *loner) Bucket(string) object.Bucket {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bucket
}

func (l *loner) Newest(object.Name) (object.Record, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.menu, l.menu.Version != 0
}

func (l *loner) Open(context.Context, api.Query) (api.Answer, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.news != nil {
		l.news(l)
		l.news = nil
	}
	if l.menu.Version == 0 || l.menu.Deleted {
		return api.Answer{}, object.Refuse(object.NotFound, "no such name")
	}
	return api.Answer{Record: l.menu}, nil
}

func purge(l *loner) { l.bucket.Purges = object.Purges{{At: 9}} }

func TestABoxThatCatchesUpDuringAReadGoesByWhatItHasHeardOfTheOrigin(t *testing.T) {
	for name, c := range map[string]struct {
		hadNoOrigin bool
		news        func(*loner)
		wantStale   bool
	}{
		"nothing":            {},
		"a purge":            {news: purge, wantStale: true},
		"a fresh version":    {news: func(l *loner) { l.menu = fetchedAgo(8, 0) }},
		"an overdue version": {news: func(l *loner) { l.menu = fetchedAgo(8, 2*time.Hour) }, wantStale: true},
		"the origin, and a purge": {hadNoOrigin: true, wantStale: true, news: func(l *loner) {
			l.bucket.Origin = "https://origin.test"
			purge(l)
		}},
	} {
		l, reader := newLoner(t)
		l.menu = fetchedAgo(7, 0)
		l.news = c.news
		if c.hadNoOrigin {
			l.bucket.Origin = ""
		}
		got, err := reader.Open(t.Context(), api.Query{Name: menu})
		if err != nil || got.Stale != c.wantStale {
			t.Errorf("having heard of %s, it gave %v, with Stale %t", name, err, got.Stale)
		}
	}
}

func TestAServiceIsNotToldThatWhatHasMadeWayIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		horizon object.Version
		menu    object.Record
		want    object.Reason
	}{
		"nothing has made way":   {want: object.NotFound},
		"it left no record":      {horizon: 9, want: object.NotNow},
		"it left a deletion":     {menu: object.Record{Version: 9, Deleted: true, Origin: &object.Origin{}}, want: object.NotNow},
		"a publisher deleted it": {horizon: 9, menu: object.Record{Version: 9, Deleted: true}, want: object.NotFound},
	} {
		l, reader := newLoner(t)
		l.Horizon = c.horizon
		l.menu = c.menu
		_, err := reader.Fetched().Open(t.Context(), api.Query{Name: menu})
		if object.AsRefusal(err).Reason != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheOriginIsNotAskedForAServicesFolder(t *testing.T) {
	l, reader := newLoner(t)
	l.Horizon = 9
	_, err := l.Publish(t.Context(), api.Upload{Name: menu + "/lunch", Body: http.NoBody})
	if err != nil {
		t.Fatal(err)
	}
	_, err = reader.Fetched().Open(t.Context(), api.Query{Name: menu})
	if object.AsRefusal(err).Reason != object.NotFound {
		t.Errorf("got %v", err)
	}
}

func TestDeletionsMakeNoFolder(t *testing.T) {
	l, reader := newLoner(t)
	l.Horizon = 9
	for _, meal := range []object.Name{"/breakfast", "/lunch", "/supper", "/tea"} {
		_, err := l.Delete(t.Context(), menu+meal, object.Condition{})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !reader.mayHaveFetched(api.Query{Name: menu}) {
		t.Error("the origin is not asked for a name that has only deletions below it")
	}
	_, err := l.Publish(t.Context(), api.Upload{Name: menu + "/wine", Body: http.NoBody})
	if err != nil || reader.mayHaveFetched(api.Query{Name: menu}) {
		t.Errorf("the origin is asked for a folder whose only file comes after deletions (%v)", err)
	}
}

func TestToAServiceANameThatTheOriginRedirectsIsMissing(t *testing.T) {
	p := newPair(t, http.StatusFound)
	p.kiosk.cfg.Ledger.(frozen).Horizon = 1
	_, err := p.kiosk.Fetched().Open(t.Context(), api.Query{Name: menu})
	if got := object.AsRefusal(err); got.Reason != object.NotFound || got.Redirect != nil {
		t.Errorf("got %+v", got)
	}
}

func TestAReadThatWouldRatherWaitIsHeldWhileNoPullerIsInReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, reader := newLoner(t)
		began := time.Now()
		_, err := reader.Open(t.Context(), api.Query{Name: menu, Patience: 10 * time.Second})
		if waited := time.Since(began); err == nil || waited < 9*time.Second || waited > 10*time.Second {
			t.Errorf("it gave %v after %v", err, waited)
		}

		time.AfterFunc(15*time.Second, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.menu = fetchedAgo(7, 0)
		})
		_, err = reader.Open(t.Context(), api.Query{Name: menu, Patience: 40 * time.Second})
		if err != nil {
			t.Errorf("though the name came in time, it gave %v", err)
		}
	})
}

// A nameNoter is a loner that notes which names are read.
type nameNoter struct {
	*loner
	names []object.Name
}

func (n *nameNoter) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	n.names = append(n.names, q.Name)
	return n.loner.Open(ctx, q)
}

func TestAVersionIsSoughtAmongAQuerysAnswersThoughTheBoxHearsOfTheOriginOnlyAsItReads(t *testing.T) {
	l, reader := newLoner(t)
	next := &nameNoter{loner: l}
	reader.cfg.Next = next
	l.bucket.Origin = ""
	l.news = func(l *loner) { l.bucket.Origin = "https://origin.test" }
	_, _ = reader.Open(t.Context(), api.Query{Name: menu, Version: 7, Asked: api.Spelling{Name: menu, Path: "menu", Query: "day=monday"}})
	if !slices.ContainsFunc(next.names, object.Name.HasQuery) {
		t.Errorf("it looked only at %q", next.names)
	}
}
