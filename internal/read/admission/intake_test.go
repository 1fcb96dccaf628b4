package admission

import (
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
