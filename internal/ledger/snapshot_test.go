package ledger_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// catalogueBytes is about what outrunTheLog publishes.
const catalogueBytes = 21 << 20

// outrunTheLog publishes more than the log keeps, waits until every box has trimmed it, and returns the last record.
func (n *network) outrunTheLog() object.Record {
	leader := n.status().Leader
	n.fill([]roster.Box{leader}, 256, 4000, 5<<10)
	time.Sleep(3 * time.Minute)
	return n.publish(leader, "maps/last")
}

// A snapshotTraffic counts the questions about snapshots, from box to box.
type snapshotTraffic struct {
	mu        sync.Mutex
	questions map[[2]roster.Box]int
}

// watchSnapshots counts each question, and then shows it to arriving, which may hold it up or break the network.
func (n *network) watchSnapshots(arriving func(from, to roster.Box, nth int)) *snapshotTraffic {
	traffic := &snapshotTraffic{questions: map[[2]roster.Box]int{}}
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if m.Kind != peer.KindLedgerSnapshot {
			return true
		}
		traffic.mu.Lock()
		traffic.questions[[2]roster.Box{from, to}]++
		nth := traffic.questions[[2]roster.Box{from, to}]
		traffic.mu.Unlock()
		arriving(from, to, nth)
		return true
	})
	return traffic
}

func (s *snapshotTraffic) count(counts func(from, to roster.Box) bool) (total int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for link, questions := range s.questions {
		if counts(link[0], link[1]) {
			total += questions
		}
	}
	return total
}

func TestASnapshotCrossesAnUplinkOnce(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 5, trusted: func(site, box int) bool { return site < 3 && box == 0 }}, func(n *network) {
		n.IsolateSites("s3")
		last := n.outrunTheLog()
		before := n.IntersiteBytes()
		n.Heal()
		took := n.seen(5*time.Second, last, n.all)
		crossed := n.IntersiteBytes() - before
		n.Logf("five boxes caught up in %v, for %d MB between sites", took, crossed>>20)
		if crossed > catalogueBytes*5/4 {
			n.Errorf("%d MB crossed between sites, for a catalogue of %d", crossed>>20, catalogueBytes>>20)
		}
	})
}

// Each source in turn is paused a third of the way through. They are trusted boxes, so each has a snapshot of its own.
func TestASnapshotGoesOnFromAnotherSourceWhereItStopped(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		laggard := n.thirdParties()[0]
		n.Isolate(laggard)
		last := n.outrunTheLog()
		const aThird = 55 // of the pages
		var mu sync.Mutex
		var paused []roster.Box
		n.watchSnapshots(func(from, to roster.Box, nth int) {
			mu.Lock()
			defer mu.Unlock()
			if from == laggard && nth == aThird && len(paused) < 2 {
				paused = append(paused, to)
				n.Pause(to)
			}
		})
		before := n.IntersiteBytes()
		n.Heal()
		n.CutOneWay(laggard, n.status().Leader) // or pausing its source might cost an election
		took := n.seen(15*time.Second, last, []roster.Box{laggard})
		crossed := n.IntersiteBytes() - before
		mu.Lock()
		defer mu.Unlock()
		n.Logf("caught up in %v, for %d MB, though %v were paused", took, crossed>>20, paused)
		if len(paused) == 0 || crossed > catalogueBytes*9/8 {
			n.Errorf("%d MB crossed, for a catalogue of %d, with %v paused", crossed>>20, catalogueBytes>>20, paused)
		}
	})
}

func TestASnapshotGoesOnAfterARestart(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 1}, func(n *network) {
		laggard := n.thirdParties()[0]
		n.Isolate(laggard)
		last := n.outrunTheLog()
		traffic := n.watchSnapshots(func(_, _ roster.Box, _ int) { time.Sleep(100 * time.Millisecond) })
		asked := func() int { return traffic.count(func(from, _ roster.Box) bool { return from == laggard }) }
		before := n.IntersiteBytes()
		n.Heal()
		n.within(10*time.Second, "most of the pages have come", func() bool { return asked() > 80 })
		n.kill(laggard)
		n.start(laggard)
		n.seen(5*time.Second, last, []roster.Box{laggard})
		if crossed := n.IntersiteBytes() - before; crossed > catalogueBytes*5/4 {
			n.Errorf("%d MB crossed, for a catalogue of %d", crossed>>20, catalogueBytes>>20)
		}
	})
}

// Seed 9810593 of the simulation: every box that had answered a poll was queued as a source, and each was waited for in turn.
func TestABoxWithAnEmptyDiskWaitsForNoSourceThatHasSinceBeenPaused(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		box, leader := n.thirdParties()[0], n.status().Leader
		n.kill(box)
		n.wipe(box)
		last := n.outrunTheLog()
		seeds := without(n.status().Voters, leader)[:2]
		n.all = slices.Concat(seeds, []roster.Box{leader}, n.all)
		n.watchSnapshots(func(_, to roster.Box, _ int) {
			if slices.Contains(seeds, to) {
				time.Sleep(1200 * time.Millisecond) // which is long enough to have heard from both
				n.Pause(seeds[0])
				n.Pause(seeds[1])
			}
		})
		n.start(box)
		n.all = n.all[3:]
		n.Logf("caught up in %v", n.seen(5*time.Second, last, []roster.Box{box}))
	})
}
