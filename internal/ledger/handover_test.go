package ledger_test

import (
	"testing"
	"time"
)

func TestASlowLeaderHandsOverAndNoPublishWaitsLong(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		publisher := without(n.all, leader)[0]
		n.SetSlow(leader, true)
		for began := time.Now(); time.Since(began) < 3*time.Second; {
			if took := n.timePublish(publisher); took > 500*time.Millisecond {
				n.Errorf("a publish took %v", took)
			}
		}
		if n.status().Leader == leader {
			n.Errorf("%s still leads", leader)
		}
	})
}

func TestTheLeadGoesOnlyToAVoterThatIsNotSlow(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		for _, box := range append(others, leader) {
			n.SetSlow(box, true)
		}
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			if now := n.status().Leader; now != leader {
				n.Fatalf("the lead went to %s, though all are slow", now)
			}
		}
		n.SetSlow(others[2], false)
		n.within(2*time.Second, "the one good voter leads", func() bool { return n.status().Leader == others[2] })
	})
}

func TestALeaderThatStopsGracefullyLeavesASuccessor(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		n.SetSlow(leader, true)
		n.at(leader).AwaitHandover(n.Context())
		if now := n.at(leader).Status().Leader; now == leader {
			n.Errorf("%s still leads", leader)
		}
	})
}

func TestALeaderWithNoHeirStopsWithoutWaiting(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		n.kill(without(n.all, leader)...)
		n.SetSlow(leader, true)
		began := time.Now()
		n.at(leader).AwaitHandover(n.Context())
		if took := time.Since(began); took > 0 {
			n.Errorf("it waited for %v", took)
		}
	})
}
