package ledger_test

import (
	"testing"
	"time"
)

func TestTheLeadIsNotPassedRoundWhenWhoeverHasItIsSlow(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		handovers := 0
		for range 4 {
			for _, box := range without(n.all, leader) {
				n.at(box).net.Straggled(leader, 0)
			}
			time.Sleep(12 * time.Second)
			if heir := n.status().Leader; heir != leader {
				leader = heir
				handovers++
			}
		}
		if handovers != 1 {
			n.Errorf("the lead changed hands %d times", handovers)
		}
	})
}
