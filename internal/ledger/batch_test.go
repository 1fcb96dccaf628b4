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

// busyShape has five voters, a trusted box that doesn't vote, and a site with none that is trusted.
func busyShape() shape {
	return shape{sites: 7, boxes: 3, trusted: func(site, box int) bool { return site < 6 && box == 0 }}
}

// keepBusy publishes fifty records a second at the leader, until stop.
func (n *network) keepBusy() (stop func()) {
	leader := n.at(n.status().Leader)
	var stopping atomic.Bool
	var publishes sync.WaitGroup
	publishes.Go(func() {
		for i := 0; !stopping.Load(); i++ {
			publishes.Go(func() {
				if _, err := leader.publish(object.Name(fmt.Sprint("busy/", i)), object.Condition{}); err != nil {
					n.Error(err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	time.Sleep(3 * time.Second)
	return func() {
		stopping.Store(true)
		publishes.Wait()
	}
}

func TestABusyLedgerReachesEachBoxInAFewBatchesASecond(t *testing.T) {
	simulate(t, busyShape(), func(n *network) {
		n.SetRTT(farApart)
		defer n.keepBusy()()
		var polls atomic.Int64
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			if from == "s6-2" && m.Kind == peer.KindLedgerPoll {
				polls.Add(1)
			}
			return true
		})
		began := time.Now()
		var slowest time.Duration
		for range 20 {
			slowest = max(slowest, n.seen(time.Second, n.publish(n.status().Leader, "maps/a"), n.all))
			time.Sleep(130 * time.Millisecond)
		}
		perSecond := float64(polls.Load()) / time.Since(began).Seconds()
		n.Logf("%.1f polls a second; the slowest record was known everywhere after %v", perSecond, slowest)
		if perSecond > 3 {
			n.Error("the news does not come in batches")
		}
	})
}

// The round trip between sites is 20 ms, and a batch gathers for 550.
func TestWhoeverWaitsForAnEntryNeverWaitsForABatch(t *testing.T) {
	t.Parallel()
	const leaf = "s6-2" // two hops from a voter
	for name, wait := range map[string]func(*network, object.Record) error{
		"a read that has seen it": func(n *network, rec object.Record) error {
			return n.at(leaf).Await(context.Background(), rec.Version)
		},
		"a read that would get 404": func(n *network, _ object.Record) error {
			return n.at(leaf).Confirm(context.Background(), func() bool { return false })
		},
		"a read that watches for it": func(n *network, rec object.Record) error {
			defer n.at(leaf).Expedite()()
			n.seen(time.Second, rec, []roster.Box{leaf})
			return nil
		},
		"a publisher at a box that doesn't vote": func(n *network, _ object.Record) error {
			publisher := without([]roster.Box{"s0-0", "s1-0", "s2-0", "s3-0", "s4-0", "s5-0"}, n.status().Voters...)[0]
			_, err := n.at(publisher).publish("maps/b", object.Condition{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, busyShape(), func(n *network) {
				defer n.keepBusy()()
				for range 10 {
					rec := n.publish(n.status().Leader, "maps/a")
					began := time.Now()
					err := wait(n, rec)
					if took := time.Since(began); err != nil || took > 120*time.Millisecond {
						n.Errorf("it waited for %v: %v", took, err)
					}
					time.Sleep(370 * time.Millisecond)
				}
			})
		})
	}
}

func TestOnlyAnOrderedSeriesEndsABatchEarlyAndOnlyWhileItIsOrdered(t *testing.T) {
	const leaf = "s6-2" // two hops from a voter
	simulate(t, busyShape(), func(n *network) {
		defer n.keepBusy()()
		var polls atomic.Int64
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if from == leaf && m.Kind == peer.KindLedgerPoll || to == leaf && m.Kind == peer.KindLedgerPush {
				polls.Add(1)
			}
			return true
		})
		follow := func(isOrdered bool, records int) (slowest time.Duration, pollsPerSecond float64) {
			began := time.Now()
			polls.Store(0)
			for range records {
				if isOrdered {
					// These uploads' ids are random, so each may be of either series.
					n.at(leaf).ExpediteSeries(object.Series{Path: "feeds/a", Rewrites: true})
					n.at(leaf).ExpediteSeries(object.Series{Path: object.Name("feeds/a").Folder()})
				}
				time.Sleep(370 * time.Millisecond)
				slowest = max(slowest, n.seen(time.Second, n.publish(n.status().Leader, "feeds/a"), []roster.Box{leaf}))
			}
			return slowest, float64(polls.Load()) / time.Since(began).Seconds()
		}
		follow(true, 10) // the wish climbs the tree
		if slowest, rate := follow(true, 10); slowest > 120*time.Millisecond || rate > 8 {
			n.Errorf("with an order, a record took %v, and the box took %.1f batches a second", slowest, rate)
		}
		follow(false, 10)
		// Challenges are counted too, and come in bunches, so a few seconds would not give the rate.
		if _, rate := follow(false, 40); rate > 3 {
			n.Errorf("long after its order, the box took %.1f batches a second", rate)
		}
	})
}

func TestAStoppedRelayCostsABusyLedgerUnderTwoSeconds(t *testing.T) {
	simulate(t, busyShape(), func(n *network) {
		n.SetRTT(farApart)
		time.Sleep(settled)
		defer n.keepBusy()()
		n.Pause("s6-0")
		var slowest time.Duration
		for range 8 {
			slowest = max(slowest, n.seen(2*time.Second, n.publish(n.status().Leader, "maps/a"), without(n.all, "s6-0")))
		}
		n.Logf("the slowest record was known everywhere after %v", slowest)
	})
}
