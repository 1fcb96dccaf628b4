package ledger_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestAWriteWaitsForAThirdBoxWhoseRoundTripTakesFourSeconds(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, trusted: func(int, int) bool { return true }}, func(n *network) {
		leader := n.status().Leader
		late := n.members[without(n.all, leader)[0]].Site
		n.SetRTT(func(a, b roster.Site) time.Duration {
			if a != b && (a == late || b == late) {
				return 4 * time.Second
			}
			return 10 * time.Millisecond
		})
		if _, err := n.at(leader).publish("maps/a", object.Condition{}); err != nil {
			n.Error(err)
		}
	})
}

func TestALeaderThatTakesMostUploadsHandsOverThoughAVoterWasJustRelieved(t *testing.T) {
	simulate(t, shape{sites: 16, boxes: 1, trusted: func(site, _ int) bool { return site < 7 }}, func(n *network) {
		follower := without(n.status().Voters, n.status().Leader)[0]
		n.publishAt([]roster.Box{follower}, 65*time.Second)
		before := n.status()
		if slices.Contains(before.Voters, follower) {
			n.Fatalf("%s is still among %v", follower, before.Voters)
		}
		n.publishAt([]roster.Box{before.Leader}, 65*time.Second)
		if n.status().Leader == before.Leader {
			n.Errorf("%s still leads", before.Leader)
		}
	})
}
