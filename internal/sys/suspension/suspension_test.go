package suspension

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTimeThatTheMonotonicClockMissedIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		booted := time.Now()
		var asleep time.Duration
		m := NewMeter(func() time.Duration { return time.Since(booted) + asleep })
		time.Sleep(time.Hour)
		if got := m.Total(); got != 0 {
			t.Errorf("an hour of running counts as %v", got)
		}
		for range 10 {
			asleep += least / 2
			m.Total()
		}
		if got := m.Total(); got != asleep {
			t.Errorf("short suspensions of %v in all count as %v", asleep, got)
		}
	})
}

func TestAStallAmongTheReadingsIsNoSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		booted := time.Now()
		m := NewMeter(func() time.Duration {
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return time.Since(booted)
		})
		if got := m.Total(); got != 0 {
			t.Errorf("a starved machine seems to have been suspended for %v", got)
		}
	})
}
