package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestALeaderWhoseCommitsArePromptStaysWhateverOthersThinkOfIt(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		n.SetSlow(leader, true)
		for range 60 {
			for _, box := range without(n.all, leader) {
				n.at(box).net.Straggled(leader, 0)
			}
			n.timePublish(leader)
			time.Sleep(time.Second)
			if now := n.status().Leader; now != leader {
				n.Fatalf("the lead went to %s", now)
			}
		}
	})
}

func TestALeaderThatStopsHandsOverAndNoPublishWaitsLong(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		publisher := without(n.all, leader)[0]
		go n.at(leader).AwaitHandover(n.Context())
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

func TestALeaderThatStopsLeavesTheLeadWithTheVoterThatAnswersSoonest(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		n.SetSlow(others[0], true)
		n.SetFilter(func(from, _ roster.Box, _ peer.Message) bool {
			if from == others[1] || from == others[3] {
				time.Sleep(100 * time.Millisecond)
			}
			return true
		})
		time.Sleep(3 * time.Second)
		n.at(leader).AwaitHandover(n.Context())
		if now := n.at(leader).Status().Leader; now != others[2] {
			n.Errorf("%s leads, and not %s", now, others[2])
		}
		n.SetFilter(nil)
		time.Sleep(time.Second) // for the messages that are held up
	})
}

func TestALeaderWithNoHeirStopsWithoutWaiting(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		n.kill(without(n.all, leader)...)
		began := time.Now()
		n.at(leader).AwaitHandover(n.Context())
		if took := time.Since(began); took > 0 {
			n.Errorf("it waited for %v", took)
		}
	})
}
