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
	}{{
		first:  gone(),
		second: gone(),
		waits:  true,
	}, {
		first:  gone(),
		second: t.Context(),
		waits:  true,
	}, {
		first:  t.Context(),
		second: gone(),
		waits:  true,
	}, {
		first:  t.Context(),
		second: t.Context(),
		waits:  false,
	}} {
		synctest.Test(t, func(t *testing.T) {
			var q Queue
			first := q.Join(c.first, "b/k")
			second := q.Join(c.second, "b/k")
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
			second.Done()
			if len(q.byName) != 0 {
				t.Errorf("left behind: %v", q.byName)
			}
		})
	}
}

func TestAStalledWriteIsOvertakenAndThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		stalled := q.Join(t.Context(), "b/k")
		next := q.Join(gone(), "b/k")
		if err := next.Await(); err != nil {
			t.Fatal(err)
		}
		next.Done()
		if stalled.Await() == nil {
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
		time.Sleep(segmentPatience / 2)
		if len(went) != 0 {
			t.Fatal("the playlist lists a segment that isn't there")
		}
		segment.Done()
		synctest.Wait()
		if len(went) == 0 {
			t.Fatal("the playlist waits for a later segment, or another stream's")
		}
	})
}
