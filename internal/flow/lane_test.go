package flow

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater/internal/object"
	"tidewater/internal/peer"
)

func TestAShortReadDoesNotWaitForALongOnesReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane()
		var long, short sync.WaitGroup
		var passed atomic.Int64
		for range 64 {
			long.Go(func() {
				_ = l.admit(t.Context(), Transfer{Class: peer.Bulk, Bytes: object.ChunkBytes, Deep: true})
				passed.Add(1)
			})
		}
		synctest.Wait()
		for range 12 {
			short.Go(func() { _ = l.admit(t.Context(), Transfer{Class: peer.Bulk, Bytes: object.ChunkBytes}) })
		}
		short.Wait()
		if n := passed.Load(); n > 4 {
			t.Errorf("%d of the long read's chunks went first", n)
		}
		long.Wait()
	})
}
