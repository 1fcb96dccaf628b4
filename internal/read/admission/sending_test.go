package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadWhoseSendingIsCostlyKeepsItsPlaceUntilItIsSentOrItsClientIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, want := range map[time.Duration]time.Duration{tick: tick, time.Minute: longestSend} {
			g := full(t)
			sending, cancel := context.WithTimeout(t.Context(), takes)
			g.LeaveOnceSent(context.WithValue(t.Context(), SendingKey{}, &Sending{Unsent: sending}))
			began := time.Now()
			if err := g.Enter(t.Context(), clipBytes); err != nil || time.Since(began) != want {
				t.Errorf("behind an answer that takes %v, the next read entered after %v: %v", takes, time.Since(began), err)
			}
			cancel()
		}
	})
}

// A lateClock has always the same lag.
type lateClock struct{ stoppedClock }

func (*lateClock) Lag() time.Duration { return targetLag }

func TestInALastingOverloadAConnectionThatIsStillSendingGetsNoFurtherCostlyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(lateClock), limit: leastLimit}
		enter := func(unsent context.Context, connection *atomic.Int32) error {
			return g.Enter(context.WithValue(t.Context(), SendingKey{}, &Sending{Unsent: unsent, Reads: connection}), clipBytes)
		}
		var busy, idle atomic.Int32
		unsent, noteSent := context.WithCancel(t.Context())
		if err := errors.Join(enter(unsent, &busy), enter(unsent, &busy)); err != nil {
			t.Fatalf("in a passing overload: %v", err)
		}
		g.shedding.Store(true)
		if onBusy, onIdle := enter(unsent, &busy), enter(unsent, &idle); !IsShed(onBusy) || onIdle != nil {
			t.Errorf("a busy connection got %v, and an idle one %v", onBusy, onIdle)
		}
		noteSent()
		synctest.Wait()
		if err := enter(t.Context(), &busy); err != nil {
			t.Errorf("once its answers were sent: %v", err)
		}
	})
}
