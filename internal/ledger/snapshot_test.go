package ledger_test

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// catalogueBytes is more than the log keeps, and makes about 160 pages.
const catalogueBytes = 21 << 20

// The scenarios share one network, since filling its catalogue takes most of the time. Only its five voters see that happen.
func TestSnapshots(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 3, trusted: func(site, box int) bool { return site < 5 && box == 0 }}, func(n *network) {
		s := n.status()
		n.kill(without(n.all, s.Voters...)...)
		n.fill([]roster.Box{s.Leader}, 256, 700, catalogueBytes/700)
		time.Sleep(3 * time.Minute) // for the logs to be trimmed
		last := n.publish(s.Leader, "maps/last")

		for _, scenario := range []func(object.Record){n.crossesAnUplinkOnce, n.resumesAfterARestart, n.resumesFromAnotherSource, n.waitsForNoPausedSource, n.outlastsAThief, n.isNotPassedOnToARevokedBox} {
			scenario(last)
			n.SetFilter(nil)
			n.Heal()
			n.kill(without(n.alive(), s.Voters...)...)
			for _, voter := range s.Voters {
				n.Resume(voter)
			}
			n.settle(5)
			time.Sleep(4 * time.Minute) // for every box to forget who has failed it
		}
	})
}

// onSnapshotQuestion shows each question about a snapshot to arriving, which may hold it up or break the network.
func (n *network) onSnapshotQuestion(arriving func(from, to roster.Box)) {
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindLedgerSnapshot {
			arriving(from, to)
		}
		return true
	})
}

// meter returns a check that little more than one catalogue has crossed between sites since the call.
func (n *network) meter() (check func(scenario string, took time.Duration)) {
	before := n.IntersiteBytes()
	return func(scenario string, took time.Duration) {
		crossed := n.IntersiteBytes() - before
		n.Logf("%s: caught up in %v, for %d MB between sites", scenario, took, crossed>>20)
		if crossed > catalogueBytes*9/8 {
			n.Errorf("%s: %d MB crossed between sites, for a catalogue of %d", scenario, crossed>>20, catalogueBytes>>20)
		}
	}
}

func (n *network) crossesAnUplinkOnce(last object.Record) {
	site := n.inSite("s5-0")
	n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
		return slices.Contains(site, from) == slices.Contains(site, to)
	})
	n.start(site...)
	time.Sleep(20 * time.Second)
	check := n.meter()
	n.SetFilter(nil)
	check("a site after a heal", n.seen(5*time.Second, last, site))
}

func (n *network) isNotPassedOnToARevokedBox(last object.Record) {
	const revoked = "s5-1"
	n.require(n.at(n.status().Leader).Revoke(n.Context(), revoked))
	stolen := n.Add(n.members[revoked])
	defer n.Kill(revoked)
	var asked atomic.Int32
	n.onSnapshotQuestion(func(from, _ roster.Box) {
		if from != revoked {
			asked.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
	})
	box := n.loner()
	n.within(10*time.Second, "a part has come", func() bool { return asked.Load() > 16 })
	if _, err := wire.Ask[fields](n.Context(), stolen, box, peer.KindLedgerSnapshot, peer.Bulk, fields{}); err == nil {
		n.Error("a revoked box was offered the snapshot that another was taking")
	}
	n.seen(10*time.Second, last, []roster.Box{box})
}

// loner starts a box whose site-mates are dead, with an empty disk, and these boxes for its seeds.
func (n *network) loner(seeds ...roster.Box) roster.Box {
	const box = "s5-0"
	n.wipe(box)
	all := n.all
	n.all = slices.Concat(seeds, all)
	n.start(box)
	n.all = all
	return box
}

func (n *network) resumesAfterARestart(last object.Record) {
	var asked atomic.Int32
	n.onSnapshotQuestion(func(_, _ roster.Box) {
		asked.Add(1)
		time.Sleep(100 * time.Millisecond)
	})
	check := n.meter()
	box := n.loner()
	n.within(10*time.Second, "a good part has come", func() bool { return asked.Load() > 64 })
	n.kill(box)
	n.start(box)
	check("a restart", n.seen(5*time.Second, last, []roster.Box{box}))
}

// Two sources in turn are paused a third of the way through.
func (n *network) resumesFromAnotherSource(last object.Record) {
	const aThird = 55 // of the pages
	s := n.status()
	var mu sync.Mutex
	asked := map[roster.Box]int{}
	paused := 0
	n.onSnapshotQuestion(func(_, to roster.Box) {
		mu.Lock()
		defer mu.Unlock()
		asked[to]++
		if asked[to] == aThird && paused < 2 {
			paused++
			n.Pause(to)
		}
	})
	check := n.meter()
	box := n.loner(without(s.Voters, s.Leader)[:3]...) // pausing the leader would cost an election
	check("two sources paused", n.seen(15*time.Second, last, []roster.Box{box}))
	mu.Lock()
	defer mu.Unlock()
	if paused < 2 {
		n.Errorf("%d sources were paused, not two", paused)
	}
}

// Seed 9810593 of the simulation: every box that had answered a poll was queued as a source, and each was waited for in turn.
func (n *network) waitsForNoPausedSource(last object.Record) {
	s := n.status()
	doomed := without(s.Voters, s.Leader)[:2]
	n.onSnapshotQuestion(func(_, to roster.Box) {
		if slices.Contains(doomed, to) {
			time.Sleep(1200 * time.Millisecond) // which is long enough to have heard from both
			n.Pause(doomed[0])
			n.Pause(doomed[1])
		}
	})
	check := n.meter()
	box := n.loner(doomed[0], doomed[1], s.Leader)
	check("sources paused before they gave anything", n.seen(5*time.Second, last, []roster.Box{box}))
}

func TestALiarThatAsksForSnapshotsFromTheFutureStopsNoCatchingUp(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, box int) bool { return site < 3 && box == 0 }}, func(n *network) {
		const (
			liar   = roster.Box("s2-1")
			victim = roster.Box("s3-1")
		)
		n.kill(liar, victim, "s3-0")
		n.fill([]roster.Box{"s0-0"}, 256, 700, catalogueBytes/700)
		time.Sleep(3 * time.Minute) // for the logs to be trimmed
		last := n.publish("s0-0", "maps/last")

		stolen := n.Add(n.members[liar])
		var asking sync.WaitGroup
		defer time.Sleep(time.Minute) // for its last questions to arrive
		defer asking.Wait()
		defer n.Kill(liar)
		asking.Go(func() {
			for i := 0; stolen.Context().Err() == nil; i++ {
				after := []object.Version{n.at("s0-0").Position(), 1 << 60}[i%2]
				for _, to := range without(n.all, liar) {
					stolen.Send(to, peer.Message{Kind: peer.KindLedgerSnapshot, Body: wire.Encode(map[int]any{3: after})})
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		n.start(victim)
		n.seen(5*time.Second, last, []roster.Box{victim})
	})
}

// The thief asks the honest box's only source, a relay, for whatever might spoil its transfers or crowd them out.
func (n *network) outlastsAThief(last object.Record) {
	const (
		relay  = "s5-1"
		stolen = "s5-2"
	)
	n.wipe(relay)
	n.start(relay)
	n.seen(10*time.Second, last, []roster.Box{relay})
	thief := n.Add(n.members[stolen])
	var asking sync.WaitGroup
	defer asking.Wait()
	defer n.Kill(stolen)
	keepAsking := func(question func() map[int]any) {
		asking.Go(func() {
			for sleep.For(thief.Context(), 5*time.Millisecond) {
				asking.Go(func() {
					_, _ = wire.Ask[struct{}](thief.Context(), thief, relay, peer.KindLedgerSnapshot, peer.Bulk, question())
				})
			}
		})
	}
	const (
		page    = 1
		after   = 3
		follows = 106
	)
	keepAsking(func() map[int]any { return map[int]any{after: last.Version << 8} })
	keepAsking(func() map[int]any { return map[int]any{after: n.at(relay).Position() - 1} })
	keepAsking(func() map[int]any { return map[int]any{follows: true} })
	keepAsking(func() map[int]any {
		id := catalog.NewRequestID()
		return map[int]any{page: sha256.Sum256(id[:])}
	})
	time.Sleep(time.Second)

	n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from != "s5-0" || to == relay })
	box := n.loner(relay)
	n.Logf("beside a thief: caught up in %v", n.seen(5*time.Second, last, []roster.Box{box}))
}

func TestAnOutcomeFromASnapshotSaysSoUntilTheWatchersHaveHeardOfThat(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := n.thirdParties()[0]
		away := n.at(box)
		n.Isolate(box)
		erased := n.hold(leader, "maps/erased")
		n.release(leader, erased)
		fate := func() ledger.Fate {
			return away.Outcomes([]ledger.Provenance{{Upload: erased.upload, Ticket: erased.ticket}})[0]
		}
		atReset := make(chan ledger.Fate, 1)
		away.Watch(func(c ledger.Change) {
			if c.Reset && len(atReset) == 0 {
				atReset <- fate()
			}
		})
		n.fill([]roster.Box{leader}, 256, 4000, 5<<10) // more than the log keeps
		time.Sleep(3 * time.Minute)
		n.Heal()
		n.within(time.Minute, "it has the snapshot", func() bool { return len(atReset) > 0 && !fate().MayBeUntold })
		if first := <-atReset; first.Outcome != ledger.Never || !first.MayBeUntold {
			n.Errorf("before the watchers had heard, the fate was %+v", first)
		}
	})
}

func TestAnOutcomeFromAnErasureSaysSoUntilTheWatchersHaveHeardOfThat(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := n.at(n.thirdParties()[0])
		erased := n.hold(leader, "maps/erased")
		fate := func() ledger.Fate {
			return box.Outcomes([]ledger.Provenance{{Upload: erased.upload, Ticket: erased.ticket}})[0]
		}
		atErasure := make(chan ledger.Fate, 1)
		box.Watch(func(c ledger.Change) {
			if c.Erased && len(atErasure) == 0 {
				atErasure <- fate()
			}
		})
		n.release(leader, erased)
		n.within(time.Minute, "it has the erasure", func() bool { return len(atErasure) > 0 && !fate().MayBeUntold })
		if first := <-atErasure; !first.MayBeUntold {
			n.Errorf("before the watchers had heard, the fate was %+v", first)
		}
	})
}
