package publish

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"
)

func TestTransfersToAStalledHolderShareOneBoundAndEachKeepsAFewChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transfers = 30
		p := &Publisher{spareChunks: make(chan struct{}, spareChunks)}
		stalled := make(chan struct{})
		defer close(stalled)
		var onTheirWay atomic.Int32
		for range transfers {
			go func() {
				window := p.newWindow(new(errgroup.Group))
				for range 2 * windowChunks {
					window.start(func() error {
						onTheirWay.Add(1)
						<-stalled
						return nil
					})
				}
			}()
			synctest.Wait()
		}
		// One that has reached its own limit holds room for a chunk that it has yet to send.
		if got, most := onTheirWay.Load(), int32(transfers*ownChunks+spareChunks); got > most || got < most-transfers {
			t.Errorf("%d chunks are on their way, want nearly %d", got, most)
		}
	})
}
