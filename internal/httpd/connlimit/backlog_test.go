package connlimit

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestEachPieceThatAClientTakesLetsOneRequestBeginAndCatchingUpLetsAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Backlog{turn: make(chan struct{}, 1)}
		var begun atomic.Int32
		expect := func(want int32, when string) {
			synctest.Wait()
			if begun.Load() != want {
				t.Errorf("%d requests had begun %s, and not %d", begun.Load(), when, want)
			}
		}
		b.Add(2 * maxBacklogBytes)
		for range 10 {
			go func() {
				b.AwaitTurn(t.Context())
				begun.Add(1)
			}()
		}
		expect(0, "before anything was taken")
		b.Taken(1)
		expect(1, "after one piece")
		b.Taken(maxBacklogBytes)
		expect(10, "once the backlog was small")
	})
}
