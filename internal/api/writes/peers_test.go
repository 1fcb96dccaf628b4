package writes

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A stillClient has a connection that was opened at a time, and never changes.
type stillClient struct {
	api.Client
	opened time.Time
	// isHidden says that the box can't tell whether it waits, and limit is zero unless an outage has held its request up.
	isHidden bool
	limit    object.Version
}

func (c stillClient) Place() api.Place                      { return api.Place{Opened: c.opened, Arrived: time.Now()} }
func (c stillClient) Heard() (time.Time, bool)              { return c.opened, true }
func (c stillClient) Limit(v object.Version) object.Version { return cmp.Or(c.limit, v) }
func (c stillClient) IsWaitingAt(object.Version) bool       { return !c.isHidden }
func (stillClient) SeenOpen() object.Version                { return 90 }
func (stillClient) HasLeft() bool                           { return false }
func (stillClient) Fence() object.Version                   { return 0 }

// farOn is a catalogue that has got a long way, and has no names.
type farOn struct{}

func (farOn) Position() object.Version                 { return 100 }
func (farOn) Newest(object.Name) (object.Record, bool) { return object.Record{}, false }

// A written catalogue has a record of every name, from before any fence.
type written struct{ farOn }

func (written) Newest(object.Name) (object.Record, bool) { return object.Record{}, true }

// fenceAfter gives a write's fence once another, at the same box, has become version 50.
func fenceAfter(t *testing.T, catalog Catalog, first, second stillClient) object.Version {
	q := New(catalog)
	earlier := q.Join(api.WithClient(t.Context(), first), "live/scores")
	if err := earlier.Await(); err != nil {
		t.Fatal(err)
	}
	earlier.Committed(50)
	earlier.Done()
	time.Sleep(time.Millisecond)
	fence, _ := q.Join(api.WithClient(t.Context(), second), "live/scores").Fence(nil)
	return fence.Position
}

func TestAWriteThatAnOutageHeldUpReplacesOnlyItsFellowsInThatOutage(t *testing.T) {
	held := stillClient{opened: time.Now(), limit: 10}
	if got := fenceAfter(t, written{}, held, held); got != 50 {
		t.Errorf("after one that came with it, its fence is %d", got)
	}
	for _, successor := range []stillClient{{opened: held.opened}, {opened: held.opened.Add(time.Second), limit: 10}} {
		if got := fenceAfter(t, written{}, successor, held); got != 10 {
			t.Errorf("after %+v, its fence is %d", successor, got)
		}
	}
}

func TestAWriteThatMayHaveBeenAnsweredGivesWayOnlyToTheNextOnItsConnection(t *testing.T) {
	pipelined := stillClient{opened: time.Now(), isHidden: true}
	if got := fenceAfter(t, written{}, pipelined, pipelined); got != 50 {
		t.Errorf("the next on its connection has the fence %d", got)
	}
	if got := fenceAfter(t, written{}, pipelined, stillClient{opened: pipelined.opened.Add(time.Second), isHidden: true}); got != 0 {
		t.Errorf("one on a newer connection has the fence %d", got)
	}
}

func TestANewNameFromAClientThatNeverStopsSendingHasARecentFence(t *testing.T) {
	if got := fenceAfter(t, farOn{}, stillClient{}, stillClient{isHidden: true}); got != 90 {
		t.Errorf("a name that this box wrote, and that has expired, has the fence %d", got)
	}
	for limit, want := range map[object.Version]object.Version{0: 90, 10: 10} {
		encoder := api.WithClient(t.Context(), stillClient{isHidden: true, limit: limit})
		if fence, err := New(farOn{}).Join(encoder, "live/7.ts").Fence(nil); fence.Position != want {
			t.Errorf("with the limit %d, it got %+v and %v", limit, fence, err)
		}
	}
}

func TestAPlaylistWaitsForASegmentWhoseHandlerBeganAfterItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(farOn{})
		encoder := api.WithClient(t.Context(), stillClient{opened: time.Now(), isHidden: true})
		playlist := q.Join(encoder, "live/final/index.m3u8")
		went := make(chan error, 1)
		go func() { went <- playlist.Await() }()
		time.Sleep(settleTime / 2)
		segment := q.Join(encoder, "live/final/7.ts")
		time.Sleep(time.Second)
		if len(went) != 0 {
			t.Error("the playlist lists a segment that isn't there")
		}
		segment.Done()
		<-went
	})
}
