package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// forgetApplied leaves a stopped voter its seat, and the replica of its last backUp, as if it had not applied anything since.
func (n *network) forgetApplied(box roster.Box) {
	seat := filepath.Join(n.config(box).Dir, "seat")
	content, err := os.ReadFile(seat)
	n.require(err)
	n.restore(box)
	n.require(os.WriteFile(seat, content, 0o600))
}

func TestVotersThatCopyALogWithTwoChangesOfSeatsElectNobodyByTheSeatsBeforeBoth(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		stayed := others[:2]
		away := others[2:]
		n.seen(10*time.Second, n.publish(leader, "maps/before"), n.all)
		for _, box := range stayed {
			n.backUp(box)
		}
		n.kill(away...)
		n.settle(3)
		n.kill(n.alive()...)
		for _, box := range stayed {
			n.forgetApplied(box)
		}

		// The two that lost their seats copy the log, and sit, before the two that have it hear from anyone.
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			return slices.Contains(away, from) && (m.Kind == peer.KindLedgerStanding || m.Kind == peer.KindLedgerLend)
		})
		n.start(others...)
		time.Sleep(5 * time.Second)

		// Two of the last three seats are on one side, and three of the first five on the other.
		side := []roster.Box{leader, stayed[0]}
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			isWithin := slices.Contains(side, from) && slices.Contains(side, to)
			isBeyond := !slices.Contains(side, from) && !slices.Contains(side, to)
			return isWithin || isBeyond && m.Kind == peer.KindRaft
		})
		n.start(leader)
		last := n.at(leader).Position()
		time.Sleep(2 * time.Second)
		for _, box := range append(stayed[:2:2], leader) {
			n.require(n.at(box).Vouch(n.Context()))
		}
		n.within(30*time.Second, "the two go on", func() bool { return n.at(leader).Position() > last })
		time.Sleep(10 * time.Second)
		for _, box := range without(n.all, side...) {
			if position := n.at(box).Position(); position > last {
				n.Errorf("both sides have committed entries after %d: %s is at %d", last, box, position)
			}
		}

		n.SetFilter(nil)
		n.settle(5)
		n.seen(10*time.Second, n.publish(leader, "maps/after"), n.all)
	})
}
