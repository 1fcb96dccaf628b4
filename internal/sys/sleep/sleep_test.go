package sleep

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeginApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, began := Together(t.Context()), time.Now()
		For(ctx, 300*time.Millisecond)
		for _, want := range []time.Duration{time.Second, 2 * time.Second} {
			if Tick(ctx, time.Second); time.Since(began) != want {
				t.Errorf("woke after %v, not %v", time.Since(began), want)
			}
		}
	})
}
