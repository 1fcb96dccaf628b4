package orders

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestASegmentReachesEveryReaderAndCrossesEachUplinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 12, 20)
		root := w.boxes[0]
		readers := w.boxes[:11*20]
		root.stream(8, readers)
		w.takeCounts()
		mustHaveBeenSent(t, root.stream(1, readers), readers)
		into, _ := w.takeCounts()
		for site, bytes := range into {
			if bytes > segmentBytes*102/100 || site == "s0" || site == "s11" {
				t.Errorf("%d bytes went into %s", bytes, site)
			}
		}
	})
}

func TestTheBusiestBoxsWorkDoesNotGrowWithTheSitesThatOrder(t *testing.T) {
	busiest := map[int]int{}
	for _, sites := range []int{60, 500} {
		synctest.Test(t, func(t *testing.T) {
			w := newTown(t, sites, 1)
			mustHaveBeenSent(t, w.boxes[0].stream(20, w.boxes), w.boxes)
			into, handled := w.takeCounts()
			if most := slices.Max(slices.Collect(maps.Values(into))); most > 20*segmentBytes {
				t.Errorf("among %d sites, one took in %d bytes", sites, most)
			}
			busiest[sites] = slices.Max(slices.Collect(maps.Values(handled)))
			t.Logf("among %d sites the publisher handled %d messages, and the busiest box %d", sites, handled[w.boxes[0].name()], busiest[sites])
		})
	}
	if busiest[500] > busiest[60]*3/2 {
		t.Error("the busiest box's work grew by more than half")
	}
}

func TestNothingIsDeliveredWithoutACommittedRecordOfTheSameRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 3, 1)
		root := w.boxes[0]
		last := root.stream(4, w.boxes)
		u := root.sign()
		root.orders.Dispatch(u.draft, u.intent, u.hashes, u.chunks, nil)
		time.Sleep(time.Second)
		u.draft.Root[0]++
		other := w.commit(u.draft)
		time.Sleep(time.Second)
		for _, b := range w.boxes {
			newest := locked(b, func() object.Version { return slices.Max(slices.Collect(maps.Keys(b.delivered))) })
			if newest != last.Version || b.orders.Feeder(&other) != "" {
				t.Errorf("%s took the bytes for version %d's", b.name(), other.Version)
			}
		}
	})
}

func TestAnUnreadOrderLapsesAndTheNewsGoesBackToBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 6, 2)
		root := w.boxes[0]
		root.stream(5, w.boxes)
		for _, b := range w.boxes {
			if !b.isEager() {
				t.Errorf("%s has an order, and gets its news in batches", b.name())
			}
		}
		w.takeCounts()
		root.stream(15, nil)
		into, _ := w.takeCounts()
		for _, b := range w.boxes {
			eager := b.isEager()
			if wasted := into[b.net.Self().Site]; wasted > 4*segmentBytes || eager || b.orders.Stats().Standing != 0 {
				t.Errorf("%s: its site took in %d unread bytes, eager: %v, and it has %+v", b.name(), wasted, eager, b.orders.Stats())
			}
		}
	})
}

// relays splits the boxes but the root into those that are another's parent, and the rest.
func (w *town) relays(rec object.Record) (inner, leaves []*box) {
	for _, b := range w.boxes[1:] {
		if slices.ContainsFunc(w.boxes, func(child *box) bool { return child.parent(rec) == b.name() }) {
			inner = append(inner, b)
		} else {
			leaves = append(leaves, b)
		}
	}
	return inner, leaves
}

func TestATreeMendsWhenItsInnerBoxesFail(t *testing.T) {
	for name, fail := range map[string]func(w *town, inner []*box) (stillReading []*box){
		"they stop reading": func(*town, []*box) []*box { return nil },
		"they are killed": func(w *town, inner []*box) []*box {
			for _, b := range inner {
				w.Kill(b.name())
			}
			return nil
		},
		"one takes orders and sends nothing": func(w *town, inner []*box) []*box {
			w.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
				return from != inner[0].name() || m.Kind != peer.KindParcel
			})
			return inner
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newTown(t, 16, 2)
				root := w.boxes[0]
				inner, leaves := w.relays(root.stream(8, w.boxes))
				readers := append(fail(w, inner), leaves...)
				for range 10 {
					rec := root.stream(1, readers)
					for _, b := range leaves {
						if !b.wasSent(rec) && !locked(b, func() bool { return slices.Contains(b.fetched, rec.Version) }) {
							t.Fatalf("%s neither was sent version %d nor fetched it", b.name(), rec.Version)
						}
					}
				}
				mustHaveBeenSent(t, root.stream(1, readers), readers)
			})
		})
	}
}

func TestOrdersReturnToARestartedPublisherAndFollowAnEncoderToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 8, 2)
		root := w.boxes[0]
		readers := w.boxes[2:]
		root.stream(5, readers)
		root.net = w.Add(root.net.Self())
		root.start()
		mustHaveBeenSent(t, root.stream(3, readers), readers)
		w.Kill(root.name())
		mustHaveBeenSent(t, w.boxes[1].stream(3, readers), readers)
	})
}

func TestAWideLinkTakesTheTopOfTheTreeFromThinOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 10, 1)
		root := w.boxes[0]
		_, leaves := w.relays(root.stream(5, w.boxes))
		hub := leaves[len(leaves)-1]
		hub.change(func() { hub.speed = 20 * thinSpeed })
		rec := root.stream(12, w.boxes)
		mustHaveBeenSent(t, rec, w.boxes)
		if hub.parent(rec) != root.name() {
			t.Errorf("the widest site hangs from %s", hub.parent(rec))
		}
	})
}

func TestASiteWithAFloorCopyIsNotSentTheBytesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 6, 3)
		root := w.boxes[0]
		root.stream(5, w.boxes)
		for _, holder := range w.boxes[3:] {
			w.takeCounts()
			mustHaveBeenSent(t, root.stream(1, w.boxes, holder), w.boxes)
			if into, _ := w.takeCounts(); into[holder.net.Self().Site] > 1000 {
				t.Fatalf("%d bytes of parcels went into the site of %s", into[holder.net.Self().Site], holder.name())
			}
		}
	})
}

func TestAStolenBoxCanMakeNoOtherSiteKeepPassOnOrOrderAnything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 4, 2)
		root := w.boxes[0]
		thief := w.boxes[2]
		mate := w.boxes[3]
		stranger := w.boxes[7]
		expired := root.sign()
		time.Sleep(time.Minute)
		rec := root.stream(5, w.boxes[3:6])
		genuine := root.sign()
		unsigned := root.sign()
		root.change(func() { delete(root.signed, string(unsigned.intent)) })
		tampered := root.sign()
		tampered.chunks[0][0]++

		for what, push := range map[string]struct {
			upload
			to *box
		}{
			"an old upload":           {upload: expired, to: mate},
			"an unsigned upload":      {upload: unsigned, to: mate},
			"other bytes":             {upload: tampered, to: mate},
			"what it has not ordered": {upload: genuine, to: stranger},
		} {
			before := push.to.orders.Stats().ReceivedBytes
			l := wire.Encode(label{Intent: push.intent, Hashes: push.hashes})
			thief.orders.send(part{Upload: push.draft.Upload, Label: l, Data: push.chunks[0]}, push.to.name())
			time.Sleep(100 * time.Millisecond)
			if push.to.orders.Stats().ReceivedBytes != before {
				t.Errorf("%s took %s", push.to.name(), what)
			}
		}
		a, err := wire.Ask[answer](t.Context(), thief.net, stranger.name(), peer.KindOrder, peer.Urgent, request{Series: rec.Series(), Insists: true})
		if err != nil || a.Path != nil || stranger.orders.Stats().Standing != 0 {
			t.Errorf("a site that reads nothing answered an order with %+v, %v", a, err)
		}
	})
}

func TestNamesPublishedBeforeAnOrderMayStillBePrefetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 3, 1)
		reader := w.boxes[2]
		before := w.boxes[0].stream(3, nil)
		after := w.boxes[0].stream(3, []*box{reader})
		if reader.orders.Covers(&before) || !reader.orders.Covers(&after) {
			t.Errorf("the order covers the earlier name: %v; the later: %v", reader.orders.Covers(&before), reader.orders.Covers(&after))
		}
	})
}

func TestADeepBoxLeavesASilentParentAsSoonAsOneUnderThreeRelaysDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 8, 1)
		o := w.boxes[7].orders
		r := &standingOrder{root: w.boxes[0].net.Self(), shunned: map[roster.Box]time.Duration{}, isCalling: true}
		for _, above := range w.boxes[:7] {
			r.path = append(r.path, above.name())
		}
		for range 2 {
			o.mu.Lock()
			o.blameParentLocked(r)
			o.mu.Unlock()
			time.Sleep(3 * patiencePerRelay)
		}
		if len(r.shunned) == 0 {
			t.Error("it still waits for its parent")
		}
	})
}

func TestABoxSeeksNoParentUntilItsBudgetHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		root := w.boxes[0]
		reader := w.boxes[1]
		reader.orders.net.Budget().Spend(budget.Hint, budget.Cost{Messages: 1e6})
		root.stream(5, w.boxes)
		if received := reader.orders.Stats().ReceivedBytes; received > 0 {
			t.Errorf("%d bytes came by order", received)
		}
		reader.orders.net.Budget().Earn(budget.Hint, budget.Cost{Messages: 1e6})
		mustHaveBeenSent(t, root.stream(3, w.boxes), w.boxes)
	})
}

func TestLongObjectsAreOrderedOnlyAfterSeveralAreReadInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		w.size = 2 * object.StartBytes
		root := w.boxes[0]
		readers := w.boxes[1:]
		for range 4 {
			root.stream(3, nil)
			root.stream(1, readers)
		}
		if received := readers[0].orders.Stats().ReceivedBytes; received > 0 {
			t.Errorf("reads of every fourth object brought %d bytes by order", received)
		}
		w.folder = "live/film"
		mustHaveBeenSent(t, root.stream(4, readers), readers)
	})
}

// browse publishes a page in each of many folders every five seconds. Each reader reads one page in so many.
func (b *box) browse(rounds, folders int, readers []*box, oneIn int) {
	random := rand.New(rand.NewPCG(1, uint64(b.position)))
	for range rounds {
		for folder := range folders {
			b.folder = fmt.Sprint("pages/", folder)
			rec := b.publish(5 * time.Second / time.Duration(folders))
			for _, reader := range readers {
				if random.IntN(oneIn) == 0 {
					reader.orders.Read(&rec)
				}
			}
		}
	}
}

func TestABoxWhoseOrdersGoUnreadStopsPlacingThemButStillOrdersAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		w.size = 2000
		root := w.boxes[0]
		readers := w.boxes[1:]
		root.browse(20, 50, readers, 12)
		w.takeCounts()
		root.browse(20, 50, readers, 12)
		if into, _ := w.takeCounts(); into["s1"] > 20*50*w.size/4 {
			t.Errorf("%d of %d bytes were sent to a box that reads a twelfth of them", into["s1"], 20*50*w.size)
		}
		w.folder = "live/match"
		mustHaveBeenSent(t, root.stream(5, readers), readers)
	})
}

func TestAThinSeriesIsRenewedSeldomAndADeadChildIsStillForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		w.size = 2000
		root := w.boxes[0]
		readers := w.boxes[1:]
		root.stream(10, readers)
		var renewals atomic.Int32
		w.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindOrder {
				renewals.Add(1)
			}
			return m.Kind != peer.KindOrderEnd
		})
		for range 120 {
			mustHaveBeenSent(t, root.stream(1, readers), readers)
		}
		if n := renewals.Load(); n > 5 {
			t.Errorf("the order was renewed %d times in two minutes", n)
		}
		root.stream(120, nil)
		if standing := root.orders.Stats().Standing; standing != 0 {
			t.Error("the publisher still sends to a child whose goodbye was lost")
		}
	})
}

func TestShortOrdersDoNotFallOnThePublisherAsTheSitesGrow(t *testing.T) {
	asked := map[int]int{}
	for _, sites := range []int{160, 480} {
		synctest.Test(t, func(t *testing.T) {
			w := newTown(t, sites, 1)
			w.size = 50_000
			root := w.boxes[0]
			root.stream(2, nil)
			w.takeCounts()
			for readers := range slices.Chunk(w.boxes[1:], sites/8) {
				root.stream(2, readers)
				root.stream(6, nil)
			}
			_, handled := w.takeCounts()
			asked[sites] = handled[root.name()]
		})
	}
	t.Logf("the publisher's messages, by the number of sites: %v", asked)
	if asked[480] > asked[160]*3/2 {
		t.Error("they grew by more than half")
	}
}

func TestOnlyAReadOfANameThatHasJustBeenRewrittenShortensTheLedgersBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		reader := w.boxes[1]
		shortens := func(isRewrite bool, after time.Duration) bool {
			draft := w.boxes[0].sign().draft
			draft.Upload = draft.Upload.InSeries(w.boxes[0].name(), isRewrite)
			rec := w.commit(draft)
			time.Sleep(after)
			before := reader.shortenings
			reader.orders.Read(&rec)
			return reader.shortenings > before
		}
		if shortens(false, 0) || shortens(true, 5*time.Second) || !shortens(true, 200*time.Millisecond) {
			t.Error("the wrong reads shortened them")
		}
	})
}

func TestNoOrderIsPlacedWhileItsChanceDoesNotPayThePrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		w.size = 2 * object.StartBytes
		readers := w.boxes[1:]
		readers[0].change(func() { readers[0].leastChance = 0.9 })
		w.boxes[0].stream(8, readers)
		if standing := readers[0].orders.Stats().Standing; standing != 0 {
			t.Errorf("it has %d orders", standing)
		}
		readers[0].change(func() { readers[0].leastChance = 0.5 })
		mustHaveBeenSent(t, w.boxes[0].stream(2, readers), readers)
	})
}

func TestAStarvedBoxLeavesItsTreesAndTheRestAreStillSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 20, 1)
		root := w.boxes[0]
		root.stream(8, w.boxes)
		starved := w.boxes[2:8]
		for _, b := range starved {
			b.isStarved.Store(true)
		}
		root.stream(8, w.boxes)
		w.takeCounts()
		mustHaveBeenSent(t, root.stream(2, w.boxes), w.boxes[8:])
		into, _ := w.takeCounts()
		for _, b := range starved {
			if bytes := into[b.net.Self().Site]; bytes > 0 {
				t.Errorf("%s was sent %d bytes", b.name(), bytes)
			}
			b.isStarved.Store(false)
		}
		root.stream(8, w.boxes)
		mustHaveBeenSent(t, root.stream(1, w.boxes), w.boxes)
	})
}
