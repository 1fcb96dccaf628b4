package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestALeaseRunsFromTheConfirmationAndNotFromItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		l := newLease(new(Signal))
		go l.watch(ctx)
		asked := time.Now()
		time.Sleep(LeaseTime - time.Second)
		l.Confirm(asked, asked)
		if !l.Fresh(ctx) {
			t.Fatal("stale within its lease")
		}
		time.Sleep(time.Second)
		if l.Fresh(ctx) {
			t.Fatal("fresh after its lease")
		}
	})
}

// Nothing takes the lease's pulse here, so to it every sleep is a pause.
func TestAfterAPauseOnlyANewRoundTripCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLease(new(Signal))
		asked := time.Now()
		l.Confirm(asked, asked)
		time.Sleep(2 * time.Second)
		l.Confirm(asked, asked.Add(time.Second))
		if l.Fresh(t.Context()) {
			t.Fatal("an answer that lay in a buffer made it fresh")
		}
		time.Sleep(2 * time.Second)
		go func() {
			time.Sleep(10 * time.Millisecond)
			l.Confirm(time.Now(), time.Now().Add(-time.Second))
		}()
		if !l.Fresh(t.Context()) {
			t.Fatal("the first read did not wait for the round trip")
		}
	})
}
