package ledger_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// briskLeaf is two hops from a voter, in busyShape.
const briskLeaf = "s6-2"

// slowestAtBriskLeaf publishes some records while briskLeaf's readers want short batches, and gives
// the longest that one took to get there.
func (n *network) slowestAtBriskLeaf(records int) (slowest time.Duration) {
	for range records {
		n.at(briskLeaf).ShortenBatches()
		time.Sleep(370 * time.Millisecond)
		slowest = max(slowest, n.seen(2*time.Second, n.publish(n.status().Leader, "maps/a"), []roster.Box{briskLeaf}))
	}
	return slowest
}

func TestShortBatchesCostOneMessageEachAndEndWithTheReadsThatWantThem(t *testing.T) {
	simulate(t, busyShape(), func(n *network) {
		defer n.keepBusy()()
		n.slowestAtBriskLeaf(8) // the wish climbs the tree
		var polls, pushes atomic.Int64
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			switch {
			case from == briskLeaf && m.Kind == peer.KindLedgerPoll:
				polls.Add(1)
			case to == briskLeaf && m.Kind == peer.KindLedgerPush:
				pushes.Add(1)
			}
			return true
		})
		began := time.Now()
		slowest := n.slowestAtBriskLeaf(30)
		perSecond := float64(2*polls.Load()+pushes.Load()) / time.Since(began).Seconds()
		n.Logf("%.1f messages a second; the slowest record took %v", perSecond, slowest)
		if slowest > 200*time.Millisecond || perSecond > 14 {
			n.Error("the batches are long, or dear")
		}
		time.Sleep(20 * time.Second)
		pushes.Store(0)
		time.Sleep(5 * time.Second)
		if pushes.Load() > 0 {
			n.Errorf("long after its last read, the box was pushed %d batches", pushes.Load())
		}
	})
}

func TestPushesThatAreLostForgedOrOutOfOrderCostTimeAndNoFreshness(t *testing.T) {
	spoilPushes(t, busyShape())
}

func TestDeferredPushesThatAreLostForgedOrOutOfOrderCostTimeAndNoFreshness(t *testing.T) {
	spoilPushes(t, deferringShape())
}

func spoilPushes(t *testing.T, s shape) {
	for name, spoil := range map[string]func(turn int64, push peer.Message) (isDelivered bool){
		"all are lost":  func(int64, peer.Message) bool { return false },
		"some are lost": func(turn int64, _ peer.Message) bool { return turn%5 != 0 },
		"some are forged": func(turn int64, push peer.Message) bool {
			if turn%5 == 0 {
				push.Body[len(push.Body)/2]++
			}
			return true
		},
		"some are overtaken": func(turn int64, _ peer.Message) bool {
			if turn%5 == 0 {
				time.Sleep(300 * time.Millisecond)
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, s, func(n *network) {
				defer n.keepBusy()()
				var pushes atomic.Int64
				n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
					return to != briskLeaf || m.Kind != peer.KindLedgerPush || spoil(pushes.Add(1), m)
				})
				for range 20 {
					n.slowestAtBriskLeaf(1)
					if !n.fresh(n.all) {
						n.Fatal("a box lost its lease")
					}
				}
				n.SetFilter(nil)
				time.Sleep(time.Second) // for those that are being held up
				if pushes.Load() < 20 {
					n.Errorf("only %d batches were pushed", pushes.Load())
				}
			})
		})
	}
}
