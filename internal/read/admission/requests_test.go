package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundTakesUpExactlyItsTurnsOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock), AwaitRound: func() { time.Sleep(time.Second) }}
		for round, turns := range []int{mostScale * leastTurns[request], 122, leastTurns[request]} { // each long round cuts them
			taken := 0
			for taken <= turns && g.TakeUpOrQueue(func(time.Duration) {}) {
				taken++
			}
			if taken+min(round, 1) != turns { // the round before left one waiting
				t.Errorf("a round of %d turns took up %d", turns, taken)
			}
			time.Sleep(time.Second)
			synctest.Wait()
		}
	})
}

func BenchmarkTakingUpARequest(b *testing.B) {
	g := &Gate{Clock: new(stoppedClock)}
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			g.TakeUp()
		}
	})
}
