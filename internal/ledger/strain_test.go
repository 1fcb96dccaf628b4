package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

func TestBelowAStrainedLeaderConfirmationsStillComeAndCostTheVotersLittle(t *testing.T) {
	simulate(t, shape{sites: 20, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const span = 4 * time.Second
		all := func(peer.Message) bool { return true }
		time.Sleep(5 * time.Second)
		usual := n.pollsOfVoters(span, all)
		for range 4 {
			n.at(n.status().Leader).NoteLateness(time.Second) // simulated timers are never late
		}
		time.Sleep(span)
		if strained := n.pollsOfVoters(span, all); strained > usual/4 {
			n.Errorf("the voters were polled %d times, and usually %d", strained, usual)
		}
		for _, box := range n.all[:8] {
			n.require(n.at(box).confirm(1500 * time.Millisecond))
		}
	})
}
