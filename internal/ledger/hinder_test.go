package ledger_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// challengeKey is that of a poll.
const challengeKey = 9

// steal has a box's polls answered by a function, which can put them to the leader.
func (n *network) steal(thief roster.Box, answer func(poll fields, askLeader func(fields) (fields, error)) (fields, error)) {
	leader := n.status().Leader
	n.kill(thief)
	stolen := n.Add(n.members[thief])
	wire.Handle(stolen, peer.KindLedgerPoll, func(ctx context.Context, _ roster.Member, poll fields) (fields, error) {
		return answer(poll, func(poll fields) (fields, error) {
			return wire.Ask[fields](ctx, stolen, leader, peer.KindLedgerPoll, peer.Urgent, poll)
		})
	})
}

// Backup parents tell of records, and not of ticks. A proof that names a tick is of no use to a box that lacks it.
func TestAParentThatAnswersChallengesAndRetainsEntriesDoesNotKeepABoxFromItsBackupParent(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		thief, victim := n.thiefAndVictim()
		defer n.Kill(thief)
		n.steal(thief, func(poll fields, askLeader func(fields) (fields, error)) (fields, error) {
			truth, err := askLeader(poll)
			lie := fields{positionKey: poll[positionKey], confirmedKey: wire.Encode(true)}
			if truth[proofKey] != nil {
				lie[proofKey] = truth[proofKey]
			}
			return lie, err
		})
		for second := range 40 {
			if err := n.at(victim).confirm(time.Second); err != nil {
				n.Fatalf("after %d s, %s can't tell that a name doesn't exist: %v", second, victim, err)
			}
			time.Sleep(time.Second)
		}
		if parent := n.at(victim).Status().Following; parent != thief {
			n.Errorf("%s follows %s, so nothing was shown", victim, parent)
		}
	})
}

func TestAParentThatAsksForNoRenewalDoesNotKeepABoxFromItsBackupParent(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		thief, victim := n.thiefAndVictim()
		defer n.Kill(thief)
		n.steal(thief, func(poll fields, askLeader func(fields) (fields, error)) (fields, error) {
			delete(poll, wantRenewalKey)
			return askLeader(poll)
		})
		time.Sleep(5 * time.Second)
		for range 20 {
			if err := n.at(victim).confirm(600 * time.Millisecond); err != nil { // too soon for the next regular renewal to be sure to do
				n.Fatalf("%s can't tell that a name doesn't exist: %v", victim, err)
			}
			time.Sleep(730 * time.Millisecond)
		}
	})
}

func TestAParentCannotHaveAnHonestBoxPassOnAPaddedProof(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		thief, honest := n.thiefAndVictim()
		defer n.Kill(thief)
		var padded atomic.Bool
		n.steal(thief, func(poll fields, askLeader func(fields) (fields, error)) (fields, error) {
			challenge, err := wire.Decode[proof.Challenge](poll[challengeKey])
			if err != nil {
				return askLeader(poll)
			}
			batch := slices.Repeat([]proof.Challenge{challenge}, 25_000)
			poll[challengeKey] = wire.Encode(proof.Fold(batch))
			answer, err := askLeader(poll)
			if err != nil {
				return nil, err
			}
			genuine, err := wire.Decode[proof.Proof](answer[proofKey])
			answer[proofKey] = wire.Encode(genuine.Through(batch))
			padded.Store(true)
			return answer, err
		})
		time.Sleep(20 * time.Second)

		child := n.Add(roster.Member{Box: "child", Site: "below"})
		defer n.Kill("child")
		challenge := proof.Challenge{1}
		answer, err := wire.Ask[fields](child.Context(), child, honest, peer.KindLedgerPoll, peer.Urgent, fields{challengeKey: wire.Encode(challenge)})
		if err != nil || !padded.Load() {
			n.Fatalf("the poll gave %v; padded: %t", err, padded.Load())
		}
		got, _ := wire.Decode[proof.Proof](answer[proofKey])
		if !got.Answers(challenge) || len(answer[proofKey]) > 4<<10 {
			n.Errorf("%s passed on a proof of %d bytes; it answers the challenge: %t", honest, len(answer[proofKey]), got.Answers(challenge))
		}
	})
}

func TestAParentThatSitsOnChallengesKeepsNoBoxFromBecomingFresh(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 3, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const (
			thief  = roster.Box("s3-0")
			honest = roster.Box("s3-1")
			victim = roster.Box("s3-2")
			stall  = 2400 * time.Millisecond // just short of the asker's patience
		)
		defer time.Sleep(stall)
		defer n.Kill(thief)
		n.steal(thief, func(poll fields, _ func(fields) (fields, error)) (fields, error) {
			if poll[challengeKey] != nil {
				time.Sleep(stall)
			}
			return fields{positionKey: poll[positionKey], confirmedKey: wire.Encode(true)}, nil
		})
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			return from != victim || to == thief || to == honest // so it can take no trusted box's word
		})
		for range 30 {
			n.kill(victim)
			n.start(victim)
			n.within(5*time.Second, "the victim is fresh", func() bool { return n.at(victim).Status().Fresh })
		}
	})
}
