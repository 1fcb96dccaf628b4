package writes

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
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

// burst sends whole writes of a name, waiting for none, to a ledger that takes commitTime over each. It gives those that
// took effect, in that order. A write that is saved too long before its commit fails, as it does when its ticket ends.
func burst(count int, commitTime time.Duration) (committed []int) {
	const saveTime = 100 * time.Millisecond
	const ticketTime = 30 * time.Second
	var q Queue
	var mu sync.Mutex
	var writing sync.WaitGroup
	for i := range count {
		turn := q.Join(gone(), "b/k")
		writing.Go(func() {
			defer turn.Done()
			io.Copy(io.Discard, turn.Body(strings.NewReader("bytes")))
			ticketed := time.Now()
			time.Sleep(saveTime)
			if turn.Await() != nil || time.Since(ticketed) > ticketTime {
				return
			}
			time.Sleep(commitTime)
			mu.Lock()
			defer mu.Unlock()
			committed = append(committed, i)
		})
		time.Sleep(time.Millisecond)
	}
	writing.Wait()
	return committed
}

func TestWholeWritesThatOnlyWaitTheirTurnAllTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if committed := burst(160, time.Second/2); len(committed) != 160 || !slices.IsSorted(committed) {
			t.Errorf("%d of 160 took effect: %v", len(committed), committed)
		}
	})
}

func TestWholeWritesAllTakeEffectHoweverLongTheirLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if committed := burst(200, time.Second); len(committed) != 200 || !slices.IsSorted(committed) {
			t.Errorf("%d of 200 took effect: %v", len(committed), committed)
		}
	})
}

func TestAStalledWriteCostsNoneOfThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		q.Join(t.Context(), "b/k")
		var writing sync.WaitGroup
		for i := range 3 * savedAhead {
			time.Sleep(time.Millisecond)
			turn := q.Join(gone(), "b/k")
			writing.Go(func() {
				defer turn.Done()
				io.Copy(io.Discard, turn.Body(strings.NewReader("bytes")))
				time.Sleep(time.Second)
				if err := turn.Await(); err != nil {
					t.Errorf("write %d: %v", i, err)
				}
			})
		}
		writing.Wait()
	})
}
