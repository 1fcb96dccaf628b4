package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func (r *run) confirm(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(r.net.Context(), limit)
	defer cancel()
	return r.Confirm(ctx, func() bool { return false })
}

func TestAConfirmationCoversEveryAcknowledgedRecord(t *testing.T) {
	simulate(t, shape{sites: 8, boxes: 3}, func(n *network) {
		n.SetRTT(farApart)
		time.Sleep(5 * time.Second)
		leader := n.status().Leader
		var slowest time.Duration
		confirmEverywhere := func(boxes []roster.Box, limit time.Duration) {
			rec := n.publish(leader, object.Name(fmt.Sprint("maps/", time.Now().UnixNano())))
			began := time.Now()
			var wg sync.WaitGroup
			for _, box := range boxes {
				wg.Go(func() {
					if err := n.at(box).confirm(limit); err != nil || n.at(box).Position() < rec.Version {
						n.Errorf("%s got %v at %d, after %d was acknowledged", box, err, n.at(box).Position(), rec.Version)
					}
				})
			}
			wg.Wait()
			slowest = max(slowest, time.Since(began))
			time.Sleep(130 * time.Millisecond)
		}
		for range 10 {
			confirmEverywhere(n.all, 400*time.Millisecond)
		}
		n.Logf("the slowest took %v", slowest)
		relay := n.thirdParties()[0]
		n.Pause(relay)
		confirmEverywhere(without(n.all, relay), time.Second)
		n.Logf("with a relay paused, %v", slowest)
	})
}

func TestNobodyConfirmsOnTheSmallSideOfACutThoughItsLeaseHolds(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]func(*network) []roster.Box{
		"third parties": (*network).thirdParties,
		"the leader":    func(n *network) []roster.Box { return n.inSite(n.status().Leader) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 7, boxes: 2}, func(n *network) {
				cutOff := side(n)
				n.Isolate(cutOff...)
				for _, box := range cutOff {
					if !n.fresh(cutOff) || n.at(box).confirm(time.Second) == nil {
						n.Fatalf("%s is stale already, or sure of itself", box)
					}
				}
			})
		})
	}
}

func TestAFloodOfConfirmationsCostsTheVotersNoMoreThanATrickle(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 3}, func(n *network) {
		var raft, polls atomic.Int64
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindRaft {
				raft.Add(1)
			} else if n.members[from].Site != n.members[to].Site {
				polls.Add(1)
			}
			return true
		})
		const seconds = 2
		var wg sync.WaitGroup
		for range seconds * 200 {
			for _, box := range n.all {
				wg.Go(func() {
					if err := n.at(box).confirm(500 * time.Millisecond); err != nil {
						n.Error(box, err)
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
		}
		wg.Wait()
		n.Logf("for 4,200 a second: %d of Raft's messages a second, and %d others between sites", raft.Load()/seconds, polls.Load()/seconds)
		if raft.Load() > seconds*8*25 || polls.Load() > seconds*6*25 { // 20 a second, and the regular lease renewals, on each link
			n.Error("that is too many")
		}
	})
}
