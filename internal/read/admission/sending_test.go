package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestInAnOverloadAConnectionThatIsStillSendingGetsNoFurtherCostlyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock), pace: pace{round: longRound}}
		enter := func(unsent context.Context, connection *atomic.Int32) error {
			return g.Enter(context.WithValue(t.Context(), SendingKey{}, &Sending{Unsent: unsent, Reads: connection}), Read{Bytes: filmBytes})
		}
		var busy, idle atomic.Int32
		unsent, noteSent := context.WithCancel(t.Context())
		if err := errors.Join(enter(unsent, &busy), enter(unsent, &busy)); err != nil {
			t.Fatalf("before the overload: %v", err)
		}
		g.overloadLocked()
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
