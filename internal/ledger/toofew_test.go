package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestTwoVotersTakeOrdersButNoPublishUntilThereIsAThird(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		leader := n.status().Leader
		others := without(n.status().Voters, leader)
		n.kill(others[0])
		n.within(time.Minute, "the dead box loses its seat", func() bool { return len(n.status().Voters) == 3 })
		n.must(n.at(leader).Revoke(n.Context(), others[1]))
		n.kill(others[1])
		_, err := n.at(leader).publish("menus/today", object.Condition{})
		if reason(err) != object.NotNow {
			n.Errorf("with the voters %v, a publish gave %v", n.status().Voters, err)
		}
		n.must(n.at(leader).Set(n.Context(), "an-order", []byte("yes")))
		n.start(others[0])
		n.settle(3)
		n.publish(leader, "menus/today")
	})
}

// giveRosterOrder has a box acknowledge an order that even one voter takes, and waits until some others have it.
func (n *network) giveRosterOrder(box roster.Box, others []roster.Box) {
	n.Helper()
	n.must(n.at(box).Uninvite(n.Context(), "a-token"))
	position := n.at(box).Position()
	n.within(10*time.Second, "the order spreads", func() bool { return n.each(others, func(r *run) bool { return r.Position() >= position }) })
}

func TestTheOnlyVoterThatAnEarlierBuildLeftTakesOnlyChangesToTheRoster(t *testing.T) {
	simulate(t, onlyTheFirstIsTrusted(2, 2), func(n *network) {
		n.kill(n.all...)
		n.start(n.all...)
		n.within(10*time.Second, "all are fresh again", func() bool { return n.fresh(n.all) })
		_, published := n.at(soleVoter).publish("menus/today", object.Condition{})
		set := n.at(soleVoter).Set(n.Context(), "an-order", []byte("yes"))
		if reason(published) != object.NotNow || reason(set) != object.NotNow {
			n.Errorf("a publish gave %v, and an order %v", published, set)
		}
		n.giveRosterOrder(soleVoter, n.all)
	})
}
