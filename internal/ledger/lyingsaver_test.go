package ledger_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// claimEverySync replaces a box by one that has nothing, and says that it has synced whatever the leader has.
func (n *network) claimEverySync(thief, leader roster.Box) (stop func()) {
	n.kill(thief)
	wire.Handle(n.Add(n.members[thief]), peer.KindLedgerSave, func(_ context.Context, _ roster.Member, position object.Version) (catalog.Place, error) {
		_, historyID := n.at(leader).HistoryID(n.at(leader).Position())
		return catalog.Place{Position: position, HistoryID: historyID}, nil
	})
	return func() { n.Kill(thief) }
}

// threeVotersAndSpares has two trusted boxes in each of three sites, and two ordinary ones elsewhere.
var threeVotersAndSpares = shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}

func TestNoOrdinaryBoxIsAnEntrysThirdDiskWhereTrustedBoxesAreToSpare(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 1, trusted: func(site, _ int) bool { return site < 4 }}, func(n *network) {
		leader := n.status().Leader
		others := without(n.status().Voters, leader)
		n.kill(others[0])
		n.within(5*time.Minute, "it loses its seat", func() bool { return len(n.status().Voters) == 3 })
		n.publish(leader, "maps/a")
		defer n.claimEverySync("s4-0", leader)()
		defer n.claimEverySync("s5-0", leader)()
		n.kill(others[1])
		n.commitUnsaved(leader, "maps/b")
	})
}

func TestATrustedBoxWithNoSeatIsAnEntrysThirdDiskBeforeAnyOrdinaryOne(t *testing.T) {
	simulate(t, threeVotersAndSpares, func(n *network) {
		leader := n.status().Leader
		voters := n.status().Voters
		var ordinaryAsked atomic.Bool
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerSave && !n.members[to].Trusted {
				ordinaryAsked.Store(true)
			}
			return true
		})
		n.kill(without(voters, leader)[0])
		n.publish(leader, "maps/a")
		if ordinaryAsked.Load() {
			n.Errorf("with the voters %v, an ordinary box was asked", voters)
		}
	})
}

func TestTheLossOfASiteWithHalfOfTheTrustedBoxesStopsNoWrite(t *testing.T) {
	isTrusted := func(site, box int) bool { return site == 0 || site < 3 && box == 0 }
	simulate(t, shape{sites: 3, boxes: 2, trusted: isTrusted}, func(n *network) {
		n.kill("s0-1")
		n.within(5*time.Minute, "it has no seat", func() bool { return !slices.Contains(n.status().Voters, "s0-1") })
		n.settle(3)
		n.kill("s0-0")
		time.Sleep(20 * time.Second)
		n.publish("s1-0", "maps/a")
	})
}

func TestTwoOrdinaryBoxesStandInForAVoterThatIsDown(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		leader := n.status().Leader
		n.kill(without(n.status().Voters, leader)[0])
		defer n.claimEverySync("s3-0", leader)()
		n.Pause("s4-0")
		time.AfterFunc(400*time.Millisecond, func() { n.Resume("s4-0") })
		n.seen(0, n.publish(leader, "maps/a"), n.alive())
	})
}

func TestNoNumberOfOrdinaryBoxesStandsInForAMajorityOfTheVoters(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		leader := n.status().Leader
		for _, thief := range without(n.all, n.status().Voters...) {
			defer n.claimEverySync(thief, leader)()
		}
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindLedgerSave || to == leader || !n.members[to].Trusted
		})
		n.commitUnsaved(leader, "maps/a")
	})
}

func TestOneOrdinaryBoxIsTheSecondSiteIfNoOtherIsInReach(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 3, trusted: func(site, box int) bool { return site+box < 2 }}, func(n *network) {
		n.kill("s1-0", "s1-2")
		time.Sleep(5 * time.Second)
		n.seen(0, n.publish("s0-0", "maps/a"), n.alive())
	})
}
