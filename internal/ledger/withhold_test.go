package ledger_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// fields is a poll, or its answer, as a thief handles it.
type fields map[int]cbor.RawMessage

// The keys of a poll and of its answer.
const (
	positionKey    = 1
	confirmedKey   = 4
	wantRenewalKey = 5 // of a poll
	afterKey       = 5 // of an answer
	provenAfterKey = 7
	proofKey       = 8
)

// thiefAndVictim finds an ordinary box that a box of another site follows, or else one that a site-mate follows.
func (n *network) thiefAndVictim() (thief, victim roster.Box) {
	for _, box := range n.all {
		parent := n.at(box).Status().Following
		if parent == "" || n.members[parent].Trusted {
			continue
		}
		thief = parent
		victim = box
		if n.members[parent].Site != n.members[box].Site {
			break
		}
	}
	return thief, victim
}

// A theft is a parent that passes on a voter's answers, until it begins to say that there is nothing new.
type theft struct {
	stolen peer.Network
	voter  roster.Box
	// proofToShow is given the proof that came with the news, and the last from before the lie.
	proofToShow func(latest, last cbor.RawMessage) cbor.RawMessage
	lying       atomic.Bool
	lastProof   atomic.Value
}

func (th *theft) answer(ctx context.Context, _ roster.Member, poll fields) (fields, error) {
	lying := th.lying.Load()
	if lying {
		delete(poll, wantRenewalKey)
	}
	truth, err := wire.Ask[fields](ctx, th.stolen, th.voter, peer.KindLedgerPoll, peer.Urgent, poll)
	if err != nil {
		return nil, err
	}
	if !th.lying.Load() {
		th.lastProof.Store(truth[proofKey])
		return truth, nil
	}
	lie := fields{positionKey: poll[positionKey], confirmedKey: wire.Encode(true), afterKey: wire.Encode(0), provenAfterKey: wire.Encode(0)}
	last, _ := th.lastProof.Load().(cbor.RawMessage)
	if shown := th.proofToShow(truth[proofKey], last); shown != nil {
		lie[proofKey] = shown
	}
	return lie, nil
}

func TestABoxThatReachesOnlyAThiefKnowsThatItMayBeBehind(t *testing.T) {
	t.Parallel()
	inOtherSite := shape{sites: 50, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}
	inSameSite := shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}
	noProof := func(_, _ cbor.RawMessage) cbor.RawMessage { return nil }
	oldProof := func(_, last cbor.RawMessage) cbor.RawMessage { return last }
	newProof := func(latest, _ cbor.RawMessage) cbor.RawMessage { return latest }
	for name, c := range map[string]struct {
		shape       shape
		proofToShow func(latest, last cbor.RawMessage) cbor.RawMessage
	}{
		"in another site, with an old proof":      {shape: inOtherSite, proofToShow: oldProof},
		"with no proof":                           {shape: inSameSite, proofToShow: noProof},
		"with a proof of entries that it retains": {shape: inSameSite, proofToShow: newProof},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.shape, func(n *network) {
				thief, victim := n.thiefAndVictim()
				leader := n.status().Leader
				n.kill(thief)
				th := &theft{stolen: n.Add(n.members[thief]), voter: leader, proofToShow: c.proofToShow}
				defer n.Kill(thief)
				wire.Handle(th.stolen, peer.KindLedgerPoll, th.answer)
				n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
					ends := []roster.Box{from, to}
					return !slices.Contains(ends, victim) || slices.Contains(ends, thief)
				})
				time.Sleep(20 * time.Second)
				if !n.at(victim).Status().Fresh || n.at(victim).confirm(time.Second) != nil {
					n.Fatalf("%s doesn't believe %s even while that tells the truth", victim, thief)
				}

				th.lying.Store(true)
				rec := n.publish(leader, "maps/a")
				acknowledged := time.Now()
				if n.at(victim).confirm(time.Second) == nil {
					n.Errorf("%s is sure that nothing has been published", victim)
				}
				time.Sleep(time.Until(acknowledged.Add(10 * time.Second)))
				for range 100 {
					if status := n.at(victim).Status(); status.Fresh || status.Position >= rec.Version {
						n.Fatalf("%v after %d was acknowledged, %s is at %d, and fresh: %t", time.Since(acknowledged), rec.Version, victim, status.Position, status.Fresh)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

func TestAParentThatProvesNothingKeepsNoBoxFromBecomingFresh(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 3, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const (
			thief  = roster.Box("s3-0")
			honest = roster.Box("s3-1")
			victim = roster.Box("s3-2")
		)
		n.kill(thief, victim)
		defer n.Kill(thief)
		wire.Handle(n.Add(n.members[thief]), peer.KindLedgerPoll, func(_ context.Context, _ roster.Member, poll fields) (fields, error) {
			return fields{positionKey: poll[positionKey], confirmedKey: wire.Encode(true)}, nil
		})
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			return from != victim || to == thief || to == honest // so it can take no trusted box's word
		})
		n.start(victim)
		n.within(15*time.Second, "the victim is fresh", func() bool { return n.at(victim).Status().Fresh })
	})
}
