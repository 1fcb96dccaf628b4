package publish_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// slowDown holds each piece for a box for seconds, as a lossy link does. The box answers pings all the while.
func slowDown(n *custodytest.Network, box roster.Box) {
	n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
		if to == box && m.Kind == peer.KindStage {
			time.Sleep(5 * time.Second)
		}
		return true
	})
}

func TestPublishesGoRoundASlowBoxAndThenAvoidIt(t *testing.T) {
	scenario(t, 10, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Publish(50, 200_000)
		slowDown(n, "s4-0")
		var took []time.Duration
		for range 30 {
			began := time.Now()
			if _, err := n.Try("s0-0", n.Upload(200_000)); err != nil {
				t.Fatal(err)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		if took[29] > 2*time.Second || took[26] > 2*took[15] {
			t.Errorf("in simulated time they took %v", took)
		}
		time.Sleep(time.Minute)
		n.ExpectSettled()
	})
}

func TestASlowBoxIsStillUsedWhenThereIsNoOther(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		slowDown(n, "s2-0")
		n.Publish(2, 200_000)
		n.Publish(1, streamed)
		n.ExpectSettled()
	})
}
