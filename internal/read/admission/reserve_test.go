package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHitsDoNotWaitBehindMissesThatJoinedTheirLineAndFindNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBox(t, 0, 0, 10*time.Second)
		shared := b.miss(clipBytes)
		var crowd sync.WaitGroup
		for range maxPlaces + 1000 {
			crowd.Go(func() {
				if b.Enter(t.Context(), shared) == nil {
					time.Sleep(b.trip)
					b.Leave(shared)
				}
			})
		}
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		if err := b.Enter(t.Context(), Read{Bytes: clipBytes}); err != nil || time.Since(began) > 10*time.Millisecond {
			t.Errorf("a hit took %v: %v", time.Since(began), err)
		}
		crowd.Wait()
	})
}

func TestTheReserveAndItsLineAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra = 100
		b := healthy(t, 2*longestReserveWait)
		b.readCost = 0
		o := b.offer(t.Context(), 10_000, (maxReserved+longestLine+extra)*time.Second/10_000, func() Read {
			read := b.miss(tileBytes)
			read.Fallback = OnBox
			return read
		})
		if b.mostInside != maxReserved || o.refused.Load() != extra || b.Shed() != longestLine+extra {
			t.Errorf("%d were let in, and %d refused, of them %d at once", b.mostInside, b.Shed(), o.refused.Load())
		}
	})
}

func TestAFloodOfReadsWithFallbacksAtAStarvedBoxIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := starved(t)
		o := b.offer(t.Context(), 500, 20*time.Second, func() Read {
			read := b.miss(tileBytes)
			read.Fallback = OnBox
			return read
		})
		if o.late.Load() > 0 || o.served.Load() < 1000 {
			t.Errorf("%d were served, %d refused, and %d late", o.served.Load(), o.refused.Load(), o.late.Load())
		}
	})
}

func TestTheScreenSparesReadsThatMayFallBackUnlessTheyFloodABoxThatIsShortOfCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := starved(t)
		defer b.flood(500, b.tile)()
		lain := context.WithValue(t.Context(), Unread{}, 2*tooLate)
		read := b.tile()
		if b.Screen(lain, read) == nil {
			t.Fatal("a read with no fallback passed")
		}
		read.Fallback = Possible
		passed := 0
		for range 1000 {
			if b.Screen(lain, read) == nil {
				passed++
			}
		}
		if passed < mostSpared || passed > 3*mostSpared {
			t.Errorf("%d of 1,000 passed", passed)
		}
	})
}
