package ledger_test

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestBelowLateVotersConfirmationsStillComeAndCostTheVotersLittle(t *testing.T) {
	simulate(t, shape{sites: 20, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const span = 4 * time.Second
		all := func(peer.Message) bool { return true }
		time.Sleep(5 * time.Second)
		usual := n.pollsOfVoters(span, all)
		for _, voter := range n.status().Voters {
			n.lagging.Store(voter, true)
		}
		n.pollsOfVoters(span, all)
		if strained := n.pollsOfVoters(span, all); strained > usual/3 {
			n.Errorf("the voters were polled %d times, and usually %d", strained, usual)
		}
		for _, box := range n.all[:8] {
			n.require(n.at(box).confirm(1500 * time.Millisecond))
		}
	})
}

func TestAStolenParentCannotTellTheBoxesBelowItToRest(t *testing.T) {
	const gapKey = 51
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		thief, victim := n.thiefAndVictim()
		leader := n.status().Leader
		n.kill(thief)
		stolen := n.Add(n.members[thief])
		defer n.Kill(thief)
		wire.Handle(stolen, peer.KindLedgerPoll, func(ctx context.Context, _ roster.Member, poll fields) (fields, error) {
			delete(poll, wantRenewalKey)
			answer, err := wire.Ask[fields](ctx, stolen, leader, peer.KindLedgerPoll, peer.Urgent, poll)
			if err == nil {
				answer[gapKey] = wire.Encode(10_000)
			}
			return answer, err
		})
		time.Sleep(10 * time.Second)
		for range 10 {
			if parent := n.at(victim).Status().Following; parent != thief {
				n.Fatalf("%s follows %s", victim, parent)
			}
			n.require(n.at(victim).confirm(600 * time.Millisecond)) // which is time to ask a backup parent
			time.Sleep(170 * time.Millisecond)
		}
	})
}
