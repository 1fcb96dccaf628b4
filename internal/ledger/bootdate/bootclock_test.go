package bootdate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheKernelsUptimeIsCountedOnFromOnlyWhileTheClocksHardlyMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernels := time.Hour
		c := bootClock{ask: func() time.Duration { return kernels }}
		c.uptime()
		kernels = 2 * time.Hour
		time.Sleep(readingLife / 2)
		if got := c.uptime(); got != time.Hour+readingLife/2 {
			t.Errorf("just after an answer, the uptime was %v", got)
		}
		time.Sleep(readingLife / 2)
		if got := c.uptime(); got != kernels {
			t.Errorf("once that was old, the uptime was %v", got)
		}
		for _, jump := range []time.Duration{-time.Second, time.Second} {
			if c.last.Load().holdsAt(time.Now().Add(jump)) {
				t.Errorf("an answer outlasted a jump of %v", jump)
			}
		}
	})
}
