package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABoxThatStaysFarBehindRationsRequestsForAsLongAsTheyQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock)}
		g.Adjust(time.Second)
		g.Adjust(time.Second)
		for range intakePlaces {
			g.intake <- struct{}{}
		}
		time.AfterFunc(2*calmSpell, func() { <-g.intake })

		waited := g.TakeUp()

		if waited != 2*calmSpell {
			t.Errorf("a request waited %v for a place", waited)
		}
		if !g.Adjust(0) {
			t.Error("the limit went while requests were queueing")
		}
		time.Sleep(calmSpell)
		g.Adjust(0)
		if g.rationing.Load() {
			t.Error("the rationing outlasted the queue")
		}
	})
}

func TestOnePauseOrAnOrdinaryOverloadRationsNothing(t *testing.T) {
	g := &Gate{Clock: new(stoppedClock)}
	for _, lag := range []time.Duration{time.Minute, 3 * targetLag, 3 * targetLag, 3 * targetLag} {
		g.Adjust(lag)
		if g.rationing.Load() {
			t.Fatalf("it began after a lag of %v", lag)
		}
	}
}

func TestRationingEndsThoughAnOrdinaryOverloadGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock)}
		g.Adjust(time.Second)
		g.Adjust(time.Second)
		for range intakePlaces - 1 {
			g.intake <- struct{}{}
		}
		for began := time.Now(); time.Since(began) < calmSpell; {
			g.intake <- struct{}{}
			time.AfterFunc(3*targetLag, func() { <-g.intake })
			g.TakeUp()
			g.Adjust(0)
		}
		if g.rationing.Load() {
			t.Error("waits that would never have begun it kept it up")
		}
	})
}

func TestRationedRequestsDoNotPileUpBehindTheGatesLock(t *testing.T) {
	g := &Gate{Clock: new(stoppedClock)}
	g.Adjust(time.Second)
	g.Adjust(time.Second)
	var requests sync.WaitGroup
	var takenUp atomic.Int32
	g.mu.Lock()
	for range 4 * intakePlaces {
		requests.Go(func() {
			g.TakeUp()
			takenUp.Add(1)
		})
	}
	for range 10_000 {
		runtime.Gosched()
	}
	if n := takenUp.Load(); n > 0 {
		t.Errorf("%d requests went on to hold memory, while the gate could answer none", n)
	}
	g.mu.Unlock()
	requests.Wait()
}

// standingQueue gives a rationing gate with no free place, from whose queue turnsPerPass requests have come after a wait.
func standingQueue(wait time.Duration) *Gate {
	g := &Gate{Clock: new(stoppedClock)}
	g.Adjust(time.Second)
	g.Adjust(time.Second)
	for range intakePlaces {
		g.intake <- struct{}{}
	}
	for range turnsPerPass {
		time.AfterFunc(wait, func() { <-g.intake })
		late := context.WithValue(context.Background(), Unread{}, g.TakeUp())
		g.Screen(late, 1<<20)
		g.intake <- struct{}{}
	}
	return g
}

func TestAShareOfNewRequestsPassesAQueueThatRefusingDoesNotClear(t *testing.T) {
	for wait, wantPasses := range map[time.Duration]int{tooLate: 0, shortWait: 1, 2 * pause: 1} {
		synctest.Test(t, func(t *testing.T) {
			g := standingQueue(wait)
			time.AfterFunc(time.Minute, func() { <-g.intake })
			passes := 0
			for g.TakeUp() == 0 && passes <= wantPasses {
				passes++
			}
			if passes != wantPasses {
				t.Errorf("%d requests passed a queue of %v, want %d", passes, wait, wantPasses)
			}
		})
	}
}

func TestReadsThatPassTheQueueHaveAllTheGatesPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := standingQueue(2 * pause)
		if !g.Shedding() {
			t.Fatal("so long a queue was not taken for a lasting overload")
		}
		for i := range leastLimit {
			if err := g.Enter(t.Context(), 1<<20); err != nil {
				t.Fatalf("read %d: %v", i, err)
			}
		}
	})
}

func TestReadsThatStayTooLateAreRationedThoughNothingLags(t *testing.T) {
	for unread, wantsRationing := range map[time.Duration]bool{tooLate: false, 2 * tooLate: true} {
		synctest.Test(t, func(t *testing.T) {
			g := &Gate{Clock: new(stoppedClock)}
			screen := func(unread time.Duration) {
				g.Screen(context.WithValue(t.Context(), Unread{}, unread), 1<<20)
			}
			g.Adjust(0)
			for range 2 * floodReads {
				screen(2 * pause)
			}
			for began := time.Now(); time.Since(began) <= calmSpell; time.Sleep(targetLag) {
				if g.rationing.Load() {
					t.Fatalf("rationing began after only %v", time.Since(began))
				}
				screen(unread)
				g.Adjust(0)
			}
			if g.rationing.Load() != wantsRationing {
				t.Errorf("reads lay for %v, and rationing is %v", unread, !wantsRationing)
			}
		})
	}
}
