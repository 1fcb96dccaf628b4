package repair_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	roomy = 1 << 30
	// deadline is the one promised for a repair, in synctest's time.
	deadline = 60 * time.Second
)

// scenario runs a test on a network of its own, in a time of its own.
func scenario(t *testing.T, sites, boxes int, play func(t *testing.T, n *custodytest.Network)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { play(t, custodytest.Start(t, 1, sites, boxes, roomy)) })
}

func adopted(n *custodytest.Network, boxes ...roster.Box) (copies int64) {
	for _, box := range boxes {
		copies += n.Box(box).Repairer.Status().Adopted
	}
	return copies
}

// moveAll hands each of a version's copies on to a box that never had it, so that its hint is all wrong.
func moveAll(t *testing.T, n *custodytest.Network, rec object.Record) {
	t.Helper()
	for _, from := range rec.Holders {
		moved := slices.ContainsFunc(n.Names(slices.Concat(rec.Holders, n.Holding(rec))...), func(to roster.Box) bool {
			return n.Box(from).Repairer.HandOn(t.Context(), rec, to) == nil
		})
		if !moved {
			t.Fatalf("%s could not hand version %d on", from, rec.Version)
		}
	}
}

func TestAWipedBoxGetsItsOwnCopiesBack(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		records := slices.Concat(n.Publish(60, 2000), n.Publish(3, 300_000), n.Publish(3, 0))
		had := len(n.Box("s1-0").Disk.Files("floor/"))
		n.Wipe("s1-0")
		time.Sleep(deadline)
		n.ExpectSettled()
		for _, rec := range records {
			if got, want := n.Holding(rec), slices.Sorted(slices.Values(rec.Holders)); !slices.Equal(got, want) {
				t.Errorf("version %d is on %v, not %v", rec.Version, got, want)
			}
		}
		if made := adopted(n, n.Names()...); had == 0 || made != int64(had) {
			t.Errorf("%d copies were lost, and %d made", had, made)
		}
	})
}

func TestTwoOfThreeHoldersAreWipedAtOnce(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(20, 2000)[0]
		n.Wipe(rec.Holders[0])
		n.Wipe(rec.Holders[1])
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestAWipeIsRepairedWhenEveryHintIsWrongAndEveryBoxHasForgotten(t *testing.T) {
	scenario(t, 4, 3, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(8, 2000)
		for _, rec := range records {
			moveAll(t, n, rec)
		}
		victim := n.Holding(records[0])[0]
		for _, box := range n.Names(victim) {
			n.Restart(box)
		}
		n.Wipe(victim)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestARestartOfEveryBoxCopiesNothingAndMovedCopiesCanBeLocated(t *testing.T) {
	scenario(t, 4, 3, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(8, 2000)
		for _, rec := range records {
			moveAll(t, n, rec)
		}
		for _, box := range n.Names() {
			n.Restart(box)
		}
		time.Sleep(10 * time.Second)
		for _, rec := range records {
			if got := slices.Sorted(slices.Values(n.Box("s0-0").Repairer.Holders(rec.Version))); !slices.Equal(got, n.Holding(rec)) {
				t.Errorf("version %d was located on %v, and is on %v", rec.Version, got, n.Holding(rec))
			}
		}
		time.Sleep(deadline)
		n.ExpectSettled()
		if made := adopted(n, n.Names()...); made != 0 {
			t.Errorf("%d copies were made", made)
		}
	})
}

func TestAnOldDiskLosesWhatWasErasedOrMovedAndGainsWhatItMissed(t *testing.T) {
	scenario(t, 3, 3, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(30, 2000)
		victim := records[0].Holders[0]
		old := n.Back(victim)
		for i, rec := range records {
			if i%3 == 0 {
				moveAll(t, n, rec)
			} else if i%3 == 1 {
				if _, err := n.Box("s0-0").Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
					t.Fatal(err)
				}
			}
		}
		n.Publish(30, 2000)
		n.Restore(victim, old)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestRotThatAReadMeetsIsReplaced(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 200_000)[0]
		box := n.Box(rec.Holders[0])
		if _, err := box.Floor.Chunk(rec, 1); err != nil {
			t.Fatal(err)
		}
		box.Disk.Rot("floor/", object.ChunkBytes)
		if _, err := box.Floor.Chunk(rec, 1); !errors.Is(err, store.ErrRotten) {
			t.Fatalf("the read gave %v", err)
		}
		time.Sleep(3 * time.Second)
		n.ExpectSettled()
	})
}

func TestRotThatNobodyReadsIsFound(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(40, 2000)
		time.Sleep(deadline)
		n.Box("s0-0").Disk.Rot("floor/", 7)
		n.Box("s2-1").Disk.Rot("floor/", 9)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestRotIsReplacedOnADiskWithNoRoomToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 3, 1, 10_000)
		n.Publish(2, 5000)
		n.Box("s1-0").Disk.Rot("floor/", 0)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestCheckReportsRotAndMissingCompanions(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(2, 2000)
		box := n.Box("s0-0")
		box.Disk.Rot(custodytest.Path(records[0]), 0)
		n.Crash("s1-0")
		found, err := box.Repairer.Check(t.Context())
		if err != nil || found.Copies != 2 || !slices.Equal(found.Rotten, []object.Version{records[0].Version}) || len(found.BelowFloor) != 2 {
			t.Errorf("found %+v, %v", found, err)
		}
		if status := box.Repairer.Status(); status.BelowFloor != 2 || status.SilentCoHolders != 1 {
			t.Errorf("status is %+v", status)
		}
	})
}

func TestADarkSiteIsReplacedAndItsReturnIsUndone(t *testing.T) {
	scenario(t, 5, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(60, 2000)
		n.Crash("s2-0")
		n.Crash("s2-1")
		time.Sleep(deadline)
		for _, rec := range records {
			n.ExpectFloor(rec, "s2-0", "s2-1")
		}
		n.Restart("s2-0")
		n.Restart("s2-1")
		time.Sleep(deadline)
		n.ExpectSettled()
		for _, rec := range records {
			if got := n.Holding(rec); !slices.Equal(got, slices.Sorted(slices.Values(rec.Holders))) {
				t.Errorf("version %d stayed on the stand-in: %v", rec.Version, got)
			}
		}
	})
}

func TestASilentBoxIsReplacedAtABoundedRate(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(100, 600_000) // and each box may replace 1 MB a second, with five saved up
		n.Crash("s3-0")
		lost := int64(len(n.Box("s3-0").Disk.Files("floor/")))
		for adopted(n, n.Names()...) == 0 {
			time.Sleep(time.Second)
		}
		time.Sleep(4 * time.Second)
		if made := adopted(n, n.Names()...); made*600_000 > 3*11_000_000 || made >= lost {
			t.Errorf("%d of %d copies were made in the first five seconds", made, lost)
		}
		time.Sleep(deadline)
		if made := adopted(n, n.Names()...); made != lost {
			t.Errorf("%d of %d copies were made in the end", made, lost)
		}
	})
}

func TestShortOutagesCopyNothing(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(40, 2000)
		for range 10 {
			n.IsolateSites("s1")
			time.Sleep(18 * time.Second)
			n.Heal()
			time.Sleep(5 * time.Second)
		}
		if made := adopted(n, n.Names()...); made != 0 {
			t.Errorf("%d copies were made", made)
		}
	})
}

func TestAFlappingSiteIsCopiedOnceAndNotEachTime(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(40, 2000)
		held := int64(len(n.Box("s1-0").Disk.Files("floor/")) + len(n.Box("s1-1").Disk.Files("floor/")))
		for range 10 {
			n.IsolateSites("s1")
			time.Sleep(55 * time.Second)
			n.Heal()
			time.Sleep(20 * time.Second)
		}
		time.Sleep(deadline)
		n.ExpectSettled()
		if made := adopted(n, n.Names()...); made == 0 || made > held*3/2 {
			t.Errorf("the site holds %d copies, and ten outages made %d", held, made)
		}
	})
}

func TestTheSmallSideOfACutDoesNotFillItsDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 6, 2, 100_000)
		n.Publish(160, 1000) // the disks are 40% full
		small := []roster.Box{"s0-0", "s0-1", "s1-0", "s1-1"}
		n.Isolate(small...)
		time.Sleep(deadline)
		if made := adopted(n, small...); made != 0 {
			t.Errorf("the small side made %d copies in the first minute", made)
		}
		time.Sleep(5 * time.Minute)
		for _, box := range small {
			if used := n.Box(box).Disk.Used(); used > 55_000 {
				t.Errorf("%s has filled to %d bytes", box, used)
			}
		}
		n.Heal()
		time.Sleep(2 * deadline)
		n.ExpectSettled()
	})
}

func TestADeadHolderIsReplacedThoughEveryDiskIsNearlyFull(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		stage, err := n.Box(n.Names(rec.Holders...)[0]).Floor.Stage(roomy / 100 * 95)
		if err != nil {
			t.Fatal(err)
		}
		defer stage.Discard()
		n.Crash(rec.Holders[0])
		time.Sleep(2 * deadline)
		expectCopies(t, n, rec, 3, rec.Holders[0])
	})
}

func TestADeadHolderOfMuchIsReplacedThoughEveryDiskIsNearlyFull(t *testing.T) {
	t.Parallel()
	var made int64
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 4, 1, 100_000)
		publishOn(t, n, 4, 1000, "s0-0", "s1-0", "s2-0")
		occupy(t, n, "s3-0", 91_000)
		n.Crash("s0-0")
		time.Sleep(3 * deadline)
		made = adopted(n, "s3-0")
	})
	if made < 4 {
		t.Errorf("%d of 4 copies were made, and all would fit", made)
	}
}

// occupy has a box's floor take up so many bytes more, for the rest of a test.
func occupy(t *testing.T, n *custodytest.Network, box roster.Box, bytes int64) {
	t.Helper()
	stage, err := n.Box(box).Floor.Stage(bytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stage.Discard() })
}

// publishOn publishes while only some boxes are up.
func publishOn(t *testing.T, n *custodytest.Network, versions, bytes int, boxes ...roster.Box) (records []object.Record) {
	t.Helper()
	for _, box := range n.Names(boxes...) {
		n.Crash(box)
	}
	for range versions {
		rec, err := n.Try(boxes[0], n.Upload(bytes))
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, rec)
	}
	for _, box := range n.Names(boxes...) {
		n.Restart(box)
	}
	time.Sleep(deadline)
	return records
}

func TestThirdCopiesLeaveRoomForLastOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const disk = 100_000
		n := custodytest.Start(t, 1, 8, 1, disk)
		rec := publishOn(t, n, 1, 5000, "s3-0", "s4-0", "s5-0")[0]
		publishOn(t, n, 95, 1000, "s0-0", "s1-0", "s2-0")
		for _, box := range n.Names("s0-0", "s1-0", "s2-0") {
			occupy(t, n, box, disk/100*92-n.Box(box).Floor.Usage().Floor)
		}
		n.Crash("s0-0") // the others have room for less than half of its copies
		time.Sleep(3 * deadline)
		n.Crash("s3-0")
		n.Crash("s4-0")
		time.Sleep(3 * deadline)
		if holders := without(n.Holding(rec), "s3-0", "s4-0"); len(holders) < 2 {
			t.Errorf("version %d is only on %v", rec.Version, holders)
		}
	})
}

func TestARevokedBoxIsReplacedWithNoGrace(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		n.Crash("s1-1")
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			return slices.DeleteFunc(members, func(m roster.Member) bool { return m.Box == "s1-1" })
		})
		time.Sleep(18 * time.Second)
		for _, rec := range records {
			n.ExpectFloor(rec, "s1-1")
		}
	})
}

func TestWatchingCostsTheSameForManyVersionsAsForFew(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		idleBytes := func() int64 {
			time.Sleep(deadline)
			before := n.IntersiteBytes()
			time.Sleep(10 * time.Minute)
			return n.IntersiteBytes() - before
		}
		n.Publish(50, 10)
		few := idleBytes()
		n.Publish(500, 10)
		many := idleBytes()
		t.Logf("ten idle minutes cost %d bytes with 50 versions, and %d with 550", few, many)
		if few == 0 || many > few*3/2 {
			t.Fail()
		}
	})
}

func TestManyDeadBoxesInLiveSitesAreNotMistakenForACut(t *testing.T) {
	scenario(t, 3, 3, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(60, 2000)
		dead := []roster.Box{"s0-1", "s0-2", "s1-0", "s1-1", "s2-0"}
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(deadline)
		for _, rec := range records {
			if slices.ContainsFunc(rec.Holders, func(box roster.Box) bool { return !slices.Contains(dead, box) }) {
				n.ExpectFloor(rec, dead...)
			}
		}
	})
}

func TestABoxWhoseOnlyCoHoldersDieDoesNotTakeThatForACut(t *testing.T) {
	for _, boxes := range []int{1, 2} {
		t.Run(fmt.Sprint(boxes, " in a site"), func(t *testing.T) {
			scenario(t, 6, boxes, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(1, 2000)[0]
				n.Crash(rec.Holders[0])
				n.Crash(rec.Holders[1])
				time.Sleep(deadline)
				n.ExpectFloor(rec, rec.Holders[:2]...)
			})
		})
	}
}

func TestThreeCopiesInOneSiteAreStillShortAfterARestart(t *testing.T) {
	scenario(t, 2, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 1000)[0]
		home := siteOf(n, "s0-0")
		newcomer := n.Box(without(siteOf(n, "s1-0"), rec.Holders...)[0]).Net.Self()
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			return slices.DeleteFunc(members, func(m roster.Member) bool { return m.Site == newcomer.Site })
		})
		for _, box := range without(n.Names(home...), newcomer.Box) {
			n.Crash(box)
		}
		time.Sleep(deadline)
		n.Log.ChangeCustody(object.CustodyChange{Assignments: []object.Assignment{{Copyset: rec.Copyset, Seen: n.Log.Copyset(rec).ChangedAt, Home: home, Holders: home}}})
		time.Sleep(deadline)
		expectCopies(t, n, rec, len(home), n.Names(home...)...)
		for _, box := range home {
			n.Restart(box)
		}
		time.Sleep(deadline)

		n.Log.Edit(func(members []roster.Member) []roster.Member { return append(members, newcomer) })
		time.Sleep(2 * deadline)
		if !slices.Contains(n.Holding(rec), newcomer.Box) {
			t.Errorf("there is a second site, and the version is on %v", n.Holding(rec))
		}
	})
}
