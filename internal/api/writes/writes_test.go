package writes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func gone() context.Context {
	ctx, leave := context.WithCancel(context.Background())
	leave()
	return ctx
}

func TestWhoWaitsForAnEarlierWrite(t *testing.T) {
	for _, c := range []struct {
		first, second context.Context
		waits         bool
	}{{gone(), gone(), true}, {gone(), t.Context(), true}, {t.Context(), gone(), true}, {t.Context(), t.Context(), false}} {
		synctest.Test(t, func(t *testing.T) {
			var q Queue
			first, second := q.Join(c.first, "b/k"), q.Join(c.second, "b/k")
			went := make(chan error, 1)
			go func() { went <- second.Await() }()
			time.Sleep(patience / 2)
			if waited := len(went) == 0; waited != c.waits {
				t.Errorf("with clients %v and %v, waited is %v", c.first.Err(), c.second.Err(), waited)
			}
			first.Done()
			if err := <-went; err != nil {
				t.Error(err)
			}
			if second.Done(); len(q.byName) != 0 {
				t.Errorf("left behind: %v", q.byName)
			}
		})
	}
}

func TestAStalledWriteIsOvertakenAndThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		stalled, next := q.Join(t.Context(), "b/k"), q.Join(gone(), "b/k")
		if err := next.Await(); err != nil {
			t.Fatal(err)
		}
		if next.Done(); stalled.Await() == nil {
			t.Fatal("the older write may still replace the newer")
		}
	})
}

func TestAPlaylistWaitsForTheSegmentThatWasSentBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		segment := q.Join(t.Context(), "live/final/hd/7.ts")
		q.Join(t.Context(), "live/other/7.ts")
		time.Sleep(time.Millisecond)
		playlist := q.Join(t.Context(), "live/final/index.m3u8")
		q.Join(t.Context(), "live/final/hd/8.ts")
		went := make(chan error, 1)
		go func() { went <- playlist.Await() }()
		if time.Sleep(segmentPatience / 2); len(went) != 0 {
			t.Fatal("the playlist lists a segment that isn't there")
		}
		segment.Done()
		if synctest.Wait(); len(went) == 0 {
			t.Fatal("the playlist waits for a later segment, or another stream's")
		}
	})
}
