package admission

import (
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
