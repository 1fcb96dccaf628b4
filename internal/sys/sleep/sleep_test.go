package sleep

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeginApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := Together(t.Context())
		began := time.Now()
		For(ctx, 300*time.Millisecond)
		for _, want := range []time.Duration{time.Second, 2 * time.Second} {
			Tick(ctx, time.Second)
			if time.Since(began) != want {
				t.Errorf("woke after %v, not %v", time.Since(began), want)
			}
		}
	})
}
