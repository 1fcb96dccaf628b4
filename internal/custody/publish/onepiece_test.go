package publish_test

import (
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestABodyOfAFewChunksIsSavedByOneCallToEachHolder(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		var calls atomic.Int32
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindStage {
				calls.Add(1)
			}
			return true
		})
		for _, size := range []int{1, object.ChunkBytes + 1, 8 * object.ChunkBytes} {
			calls.Store(0)
			if _, err := n.Try("s0-0", n.Upload(size)); err != nil || calls.Load() > 3 {
				t.Errorf("%d bytes took %d calls, and gave %v", size, calls.Load(), err)
			}
		}
		n.ExpectSettled()
	})
}
