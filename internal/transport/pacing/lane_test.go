package pacing

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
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

func TestASiteMateThatFillsTheUplinkDoesNotShutThisBoxOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkTime = 5 * time.Millisecond
		l, chunk := newLane(), Transfer{Class: peer.Bulk, Bytes: object.ChunkBytes}
		l.pace.measure(object.ChunkBytes, chunkTime, time.Now())
		var passed atomic.Int64
		var reads sync.WaitGroup
		for i := range 100 {
			l.yield(chunk, time.Now())
			if i == 20 {
				for range 12 {
					reads.Go(func() {
						_ = l.admit(t.Context(), chunk)
						passed.Add(1)
					})
				}
			}
			time.Sleep(chunkTime)
		}
		if n := passed.Load(); n < 12 {
			t.Errorf("only %d chunks passed beside the mate's 80", n)
		}
		reads.Wait()
	})
}
