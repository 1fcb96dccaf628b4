package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func lateBy(d time.Duration) *Budget { return New(func() time.Duration { return d }) }

// drain takes all that it can, and counts how often it could.
func drain(b *Budget, p Purpose, c Cost) (taken int) {
	for b.Take(p, c) {
		taken++
	}
	return taken
}

// perMinute is what a purpose can take in a minute, once it has spent its savings.
func perMinute(b *Budget, p Purpose, c Cost) (taken int) {
	drain(b, p, c)
	for range 600 {
		time.Sleep(100 * time.Millisecond)
		taken += drain(b, p, c)
	}
	return taken
}

func TestLatenessRemovesWorkButLeavesRepairAQuarter(t *testing.T) {
	message := Cost{Messages: 1}
	for name, c := range map[string]struct {
		late    time.Duration
		purpose Purpose
		cost    Cost
		want    int
	}{
		"messages":             {purpose: Hint, cost: message, want: 1200},
		"dials":                {purpose: Upkeep, cost: Cost{Dials: 1}, want: 12},
		"bytes":                {purpose: Guess, cost: Cost{Bytes: 16 << 10}, want: 60},
		"messages, late":       {late: 4 * calmLag, purpose: Hint, cost: message, want: 300},
		"guesses, barely late": {late: guessLag, purpose: Guess, cost: message},
		"repair, very late":    {late: time.Minute, purpose: Repair, cost: message, want: 15_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := perMinute(lateBy(c.late), c.purpose, c.cost); got < c.want-1 || got > c.want+1 {
				t.Errorf("%s: %d in a minute, want %d", name, got, c.want)
			}
		})
	}
}

func TestEachPurposeLeavesSomethingForThoseAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := lateBy(0)
		for _, p := range []Purpose{Guess, Hint, Upkeep, Repair} {
			if taken := drain(b, p, Cost{Messages: 1}); taken < 100 {
				t.Errorf("purpose %d got %d messages", p, taken)
			}
		}
	})
}

func TestWhatIsEarnedCanBeSpentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := lateBy(0)
		drain(b, Upkeep, Cost{Dials: 1})
		b.Earn(Upkeep, Cost{Dials: 2})
		if taken := drain(b, Upkeep, Cost{Dials: 1}); taken != 2 {
			t.Errorf("it took %d", taken)
		}
	})
}

func TestACostBeyondTheWholeShareHasItsTurnAndIsSoonForgiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := lateBy(0)
		huge := Cost{Bytes: 1 << 40}
		began := time.Now()
		for range 2 {
			if err := b.Wait(t.Context(), Repair, huge); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < time.Second || took > 2*time.Second {
			t.Errorf("the second waited %v", took)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if b.Wait(ctx, Repair, huge) == nil {
			t.Error("a third did not wait")
		}
	})
}
