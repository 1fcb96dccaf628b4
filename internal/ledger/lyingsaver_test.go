package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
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

func TestAnOrdinaryBoxThatOnlySaysItHasSyncedAnEntryDoesNotCount(t *testing.T) {
	var symptom error
	simulate(t, shape{sites: 4, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		leader := n.status().Leader
		n.kill(without(n.status().Voters, leader)[0])
		defer n.claimEverySync("s3-0", leader)()
		_, err := n.at(leader).publish("maps/a", object.Condition{})
		if err == nil {
			symptom = errors.New("a write was acknowledged on two disks")
		} else if !errors.Is(err, ledger.ErrUnsaved) {
			n.Fatal(err)
		}
	})
	knownbug.Expect(t, "k10-stolen-box-says-it-has-synced", symptom)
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
