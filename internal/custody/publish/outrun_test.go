package publish_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestTheFourthBoxStandsInForADeadHolderThoughItWasTooSlowAtFirst(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		const midStream = 60
		var slow, dead atomic.Value
		var pieces atomic.Int64
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			if m.Kind != peer.KindStage || to == "s0-0" {
				return true
			}
			if slow.CompareAndSwap(nil, to) {
				time.Sleep(5 * time.Second)
			} else if pieces.Add(1) == midStream {
				dead.Store(to)
				go n.Crash(to)
			}
			return true
		})
		rec, err := n.Try("s0-0", n.Upload(streamed))
		if err != nil {
			t.Fatal(err)
		}
		n.ExpectFloor(rec, dead.Load().(roster.Box))
	})
}
