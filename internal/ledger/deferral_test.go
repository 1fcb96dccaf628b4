package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// shortBatch is the longest that an entry takes to reach briskLeaf, while its readers want short batches.
const shortBatch = 250 * time.Millisecond

// deferringShape is busyShape with boxes that have work to do at once only for the names in one bucket.
func deferringShape() shape {
	s := busyShape()
	s.isNeeded = func(name object.Name) bool { return name.Bucket() == "led" }
	return s
}

// simulateDeferring runs a scenario in a busy ledger, once briskLeaf has its short batches.
func simulateDeferring(t *testing.T, scenario func(n *network, leaf, leader *run)) {
	simulate(t, deferringShape(), func(n *network) {
		defer n.keepBusy()()
		n.slowestAtBriskLeaf(8) // the wish climbs the tree
		scenario(n, n.at(briskLeaf), n.at(n.status().Leader))
	})
}

// deferOne changes a name until briskLeaf has deferred a change, and gives that record.
func (n *network) deferOne(name object.Name, isDeletion bool) object.Record {
	leader := n.status().Leader
	for range 100 {
		n.at(briskLeaf).ShortenBatches()
		time.Sleep(rand.N(shortBatch))
		rec := n.publish(leader, name)
		if isDeletion {
			var err error
			rec, err = n.at(leader).Delete(n.Context(), name, object.Condition{})
			n.must(err)
		}
		time.Sleep(shortBatch)
		synctest.Wait()
		if n.at(briskLeaf).Position() < rec.Version {
			return rec
		}
	}
	n.Fatal("nothing is deferred")
	return object.Record{}
}

// inEachPhase runs a step at different times between two beats, and keeps briskLeaf's batches short.
func (n *network) inEachPhase(step func(turn int)) {
	for turn := range 6 {
		n.at(briskLeaf).ShortenBatches()
		time.Sleep(130 * time.Millisecond)
		step(turn)
	}
}

func TestABoxTakesShortBatchesThatNobodyLooksAtTogetherAndNoLaterThanLongOnes(t *testing.T) {
	simulateDeferring(t, func(n *network, leaf, _ *run) {
		var batches, lastAt atomic.Int64
		leaf.Watch(func(ledger.Change) {
			if now := time.Now().UnixNano(); lastAt.Swap(now) != now {
				batches.Add(1)
			}
		})
		began := time.Now()
		slowest := n.slowestAtBriskLeaf(10)
		perSecond := float64(batches.Load()) / time.Since(began).Seconds()
		n.Logf("%.1f batches a second; the slowest record took %v", perSecond, slowest)
		if perSecond > 5 || slowest > 700*time.Millisecond {
			n.Error("the batches are many, or late")
		}
	})
}

func TestWhateverLooksForADeferredEntryHasItAtOnce(t *testing.T) {
	simulateDeferring(t, func(n *network, leaf, _ *run) {
		isFirst := func(found []object.Record, rec object.Record) bool {
			return len(found) > 0 && found[0].Version == rec.Version
		}
		for name, finds := range map[string]func(object.Record) bool{
			"Newest": func(rec object.Record) bool {
				found, _ := leaf.Newest(rec.Name)
				return found.Version == rec.Version
			},
			"First": func(rec object.Record) bool {
				found, _ := leaf.First("maps/", "")
				return found.Version == rec.Version
			},
			"FirstFile": func(rec object.Record) bool {
				found, isFound, _ := leaf.FirstFile("maps/", "")
				return found.Version == rec.Version || rec.Deleted && !isFound
			},
			"List":            func(rec object.Record) bool { return isFirst(leaf.List("maps/", "", 1), rec) },
			"ListWithQueries": func(rec object.Record) bool { return isFirst(leaf.ListWithQueries("maps/", "", 1), rec) },
			"Versions":        func(rec object.Record) bool { return isFirst(leaf.Versions("maps/", "", 0, 1), rec) },
			"Await":           func(rec object.Record) bool { return leaf.Await(n.Context(), rec.Version) == nil },
			"Confirm": func(rec object.Record) bool {
				return leaf.Confirm(n.Context(), func() bool { return leaf.Position() >= rec.Version }) == nil
			},
			"Expedite": func(rec object.Record) bool {
				defer leaf.Expedite()()
				synctest.Wait()
				return leaf.Position() >= rec.Version
			},
		} {
			for _, isDeletion := range []bool{false, true} {
				rec := n.deferOne("maps/a", isDeletion)
				asked := time.Now()
				if !finds(rec) || time.Since(asked) > 0 {
					n.Errorf("%s lacked version %d, or took %v", name, rec.Version, time.Since(asked))
				}
			}
		}
	})
}

func TestNoEntryIsDeferredThatABoxMustActOn(t *testing.T) {
	simulateDeferring(t, func(n *network, leaf, leader *run) {
		n.inEachPhase(func(int) {
			rec := n.publish(n.status().Leader, "led/a")
			n.seen(shortBatch, rec, []roster.Box{briskLeaf})
		})
		n.inEachPhase(func(int) {
			feed := draft("feeds/a")
			feed.Upload = feed.Upload.InSeries(n.status().Leader, true)
			leaf.ExpediteSeries(feed.Series())
			rec, err := leader.Commit(n.Context(), feed, object.Condition{}, leader.Ticket(time.Minute))
			n.must(err)
			n.seen(shortBatch, rec, []roster.Box{briskLeaf})
		})
		n.inEachPhase(func(turn int) {
			bucket := fmt.Sprint("maps", turn)
			n.must(leader.Configure(n.Context(), bucket, object.BucketChange{Private: new(true)}))
			n.within(shortBatch, "the bucket is closed", func() bool { return leaf.Bucket(bucket).Private })
		})
	})
}

func TestWhatIsDeferredIsTakenThoughTheBoxIsCutOff(t *testing.T) {
	simulateDeferring(t, func(n *network, _, _ *run) {
		rec := n.deferOne("maps/a", false)
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from != briskLeaf && to != briskLeaf })
		n.seen(500*time.Millisecond, rec, []roster.Box{briskLeaf})
	})
}

func TestNoLookUpWaitsLongForADiskThatTurnsSlowAndNoneOnceThatIsKnown(t *testing.T) {
	simulateDeferring(t, func(n *network, leaf, _ *run) {
		var delay atomic.Int64
		synctest.Wait()
		ledger.SlowWrites(leaf.Ledger, func() time.Duration { return time.Duration(delay.Load()) })
		lookUp := func() time.Duration {
			asked := time.Now()
			leaf.Newest("maps/a")
			return time.Since(asked)
		}
		n.deferOne("maps/a", false)
		delay.Store(int64(300 * time.Millisecond))
		if waited := lookUp() + lookUp(); waited != 50*time.Millisecond {
			n.Errorf("as the disk turned slow, two look-ups waited for %v", waited)
		}
		delay.Store(int64(20 * time.Millisecond))
		time.Sleep(time.Second)
		n.inEachPhase(func(int) {
			n.publish(n.status().Leader, "maps/a")
			time.Sleep(shortBatch)
			if waited := lookUp(); waited > 0 {
				n.Errorf("on a slow disk, a look-up waited for %v", waited)
			}
		})
	})
}
