package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

func TestAWatcherThatWaitsHoldsUpNoChangeAndThenHearsOfAllInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openBehind(t, func() error { return nil })
		began := time.Now()
		heard := make(chan object.Version, 2*maxUntold)
		r.WatchApart(func(c catalog.Change) {
			time.Sleep(time.Minute - time.Since(began))
			heard <- c.Record.Version
		})
		for v := range object.Version(2 * maxUntold) {
			r.announce(catalog.Change{Record: object.Record{Version: v}})
			if hasWaited := time.Since(began) > 0; hasWaited != (v >= maxUntold) {
				t.Fatalf("change %d was told after %v", v, time.Since(began))
			}
		}
		for v := range object.Version(2 * maxUntold) {
			if got := <-heard; got != v {
				t.Fatalf("it heard of %d in place of %d", got, v)
			}
		}
	})
}

func TestAWriteThatWaitsForTheProcessorShowsNoSickDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := make(chan error)
		r := openBehind(t, func() error { return <-answered })
		const starvedBy = 20
		r.Listened = func(since time.Time) time.Duration { return time.Since(since) / starvedBy }
		go follow(r)
		time.Sleep(hungAfter + time.Second)
		if r.Unrecorded() != nil || r.Unfit() != nil {
			t.Errorf("after a second's listening it says %v, and %v", r.Unrecorded(), r.Unfit())
		}
		time.Sleep(starvedBy * lateAfter)
		if r.Unfit() == nil {
			t.Error("a disk that hangs is never noticed")
		}
		answered <- nil
	})
}
