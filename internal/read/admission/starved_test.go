package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLatenessThatLastsIsStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock)}
		lagFor := func(lag, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); g.Adjust(lag) {
				time.Sleep(tick + lag)
			}
		}
		lagFor(time.Minute, 2*time.Minute)
		if g.Starved() {
			t.Error("two pauses were taken for it")
		}
		lagFor(2*targetLag, 3*time.Second)
		lagFor(0, tick)
		if !g.Starved() || !g.Limited() {
			t.Error("three late seconds were not, or one prompt look ended it")
		}
		lagFor(0, 3*time.Second)
		if g.Starved() || g.Limited() {
			t.Error("it outlasted three prompt seconds")
		}
	})
}

// starvedGate has been late for some seconds, at a box that gets 100 requests a second.
func starvedGate() *Gate {
	g := &Gate{Clock: new(stoppedClock), Trickle: Trickle}
	for range 20 {
		time.Sleep(3 * targetLag)
		for range 30 {
			g.TakeUp()
		}
		g.Adjust(3 * targetLag)
	}
	return g
}

// The box gets 100 reads a second, and is always over a second late. Each read would take 10 s.
func TestAStarvedBoxHasFewReadsUnderWayAndRefusesTheRest(t *testing.T) {
	for name, enter := range map[string]func(context.Context, *Gate) error{
		"fetches": func(ctx context.Context, g *Gate) error { return g.Enter(ctx, 10_000) },
		"waits for the ledger": func(ctx context.Context, g *Gate) error {
			_, err := g.EnterToWait(ctx, 1)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := starvedGate()
				var unanswered, served atomic.Int64
				var most int64
				for range 3000 {
					g.Adjust(pause)
					g.TakeUp()
					unanswered.Add(1)
					go func() {
						defer unanswered.Add(-1)
						if enter(t.Context(), g) == nil {
							time.Sleep(10 * time.Second)
							g.Leave()
							served.Add(1)
						}
					}()
					time.Sleep(10 * time.Millisecond)
					most = max(most, unanswered.Load())
				}
				if most > starvedPlaces+starvedWaiting+1 || served.Load() < 2*starvedPlaces {
					t.Errorf("up to %d reads were unanswered at once, and %d were served", most, served.Load())
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestAStarvedBoxRefusesReadsOnlyWhileTheyQueueAheadOfItsGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := starvedGate()
		offer := func(unread time.Duration) (refused int64) {
			before := g.Shed()
			for range 200 {
				g.Adjust(3 * targetLag)
				g.TakeUp()
				if g.Enter(context.WithValue(t.Context(), Unread{}, unread), 10_000) == nil {
					time.AfterFunc(time.Second/2, g.Leave)
				}
				time.Sleep(10 * time.Millisecond)
			}
			return g.Shed() - before
		}
		before := offer(clientSilence / 2)
		during := offer(2 * clientSilence)
		after := offer(clientSilence / 2)
		if before != 0 || during != 200 || after != 0 {
			t.Errorf("of 200 reads it refused %d before, %d meanwhile and %d after", before, during, after)
		}
	})
}

func TestAReadThatHasWaitedForTheLedgerDoesNotQueueAgainToFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := starvedGate()
		placed, err := g.EnterToWait(t.Context(), 1)
		for range starvedPlaces - 1 {
			_ = g.Enter(t.Context(), 1)
		}
		if err != nil || g.Enter(placed, 1) != nil || g.inside != starvedPlaces+1 {
			t.Errorf("it got %v, and %d are inside", err, g.inside)
		}
	})
}
