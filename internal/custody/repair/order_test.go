package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func breakLink(n *custodytest.Network, a, b roster.Box) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// expectRest fails if copies are still being made after some minutes.
func expectRest(t *testing.T, n *custodytest.Network) {
	t.Helper()
	time.Sleep(3 * deadline)
	before := adopted(n, n.Names()...)
	time.Sleep(5 * deadline)
	if made := adopted(n, n.Names()...) - before; made != 0 {
		t.Errorf("%d copies were made in five more idle minutes", made)
	}
}

func TestOneBrokenLinkCopiesNothingAndHidesNoDeath(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(10, 2000)
		ends := records[0].Holders[:2]
		breakLink(n, ends[0], ends[1])
		expectRest(t, n)
		n.ExpectSettled()

		n.Crash(ends[1])
		time.Sleep(deadline)
		expectFloors(n, records, ends[1])
	})
}

func TestABrokenLinkToAStandInWithNoNameComesToRest(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[2])
		time.Sleep(deadline)
		breakLink(n, rec.Holders[0], without(n.Holding(rec), rec.Holders...)[0])
		expectRest(t, n)
		n.ExpectFloor(rec, rec.Holders[2])
	})
}

func TestABrokenLinkBesideADeadHolderComesToRestWithNoLeader(t *testing.T) {
	scenario(t, 7, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[2])
		breakLink(n, rec.Holders[0], rec.Holders[1])
		expectRest(t, n)
		n.ExpectFloor(rec, rec.Holders[2])
	})
}

// The scenario above leads to this order in most runs. Here it is given outright.
func TestARecruitCountsAStandInThatOnlyTheOrderTellsItOf(t *testing.T) {
	scenario(t, 7, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		asker := rec.Holders[0]
		dead := rec.Holders[2]
		n.Log.SetLeader(false)
		n.Crash(dead)
		time.Sleep(deadline)
		standIn := without(n.Holding(rec), rec.Holders...)[0]
		recruit := n.Names(append([]roster.Box{standIn}, rec.Holders...)...)[0]
		before := adopted(n, recruit)
		asAskerHears := rec
		asAskerHears.Holders = []roster.Box{asker, standIn}
		n.Order(asker, recruit, asAskerHears)
		time.Sleep(deadline)
		if adopted(n, recruit) != before {
			t.Errorf("%s made a fourth copy, beside %v", recruit, without(n.Holding(rec), dead, recruit))
		}
	})
}

func TestTwoSitesThatCannotReachEachOtherComeToRest(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		for _, a := range []roster.Box{"s1-0", "s1-1"} {
			breakLink(n, a, "s2-0")
			breakLink(n, a, "s2-1")
		}
		expectRest(t, n)
		n.Heal()
		time.Sleep(2 * deadline)
		n.ExpectSettled()
	})
}

// pester has a thief order every copy from every box, twice a second, and returns the most that any disk gained.
func pester(n *custodytest.Network, thief roster.Box, records []object.Record, boxes []roster.Box) (mostBytes int64) {
	before := map[roster.Box]int64{}
	for _, box := range boxes {
		before[box] = n.Box(box).Floor.Usage().Floor
	}
	for range 30 {
		for _, box := range boxes {
			for _, rec := range records {
				n.Order(thief, box, rec)
			}
		}
		time.Sleep(500 * time.Millisecond)
		for _, box := range boxes {
			mostBytes = max(mostBytes, n.Box(box).Floor.Usage().Floor-before[box])
		}
	}
	return mostBytes
}

func TestAThiefsOrdersTakeAtMostATenthOfAnyDisk(t *testing.T) {
	const (
		diskBytes = 40_000
		thief     = roster.Box("s2-1")
	)
	for _, c := range []struct {
		says      custody.CopyState
		dead      []roster.Box
		mostBytes int64
	}{
		{says: custody.Holds, mostBytes: 0},
		{says: custody.Holds, dead: []roster.Box{"s1-0", "s0-1"}, mostBytes: diskBytes / 10},
	} {
		t.Run(fmt.Sprint("it says ", c.says, " with dead ", c.dead), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := custodytest.Start(t, 1, 3, 2, diskBytes)
				records := n.Publish(30, 1000)
				for _, box := range c.dead {
					n.Crash(box)
				}
				if len(c.dead) > 0 { // a named holder is believed about a floor that is really short
					records = slices.DeleteFunc(records, func(rec object.Record) bool { return slices.Contains(rec.Holders, thief) })
				}
				n.Crash(thief)
				n.Pretend(thief, c.says)
				gained := pester(n, thief, records, n.Names(append(c.dead, thief)...))
				if gained > c.mostBytes {
					t.Errorf("a disk of %d bytes gained %d", diskBytes, gained)
				}
			})
		})
	}
}

func TestADrainOfMoreThanItsCreditFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 4, 1, 40_000)
		n.Publish(36, 1000)
		err := n.Drain(t.Context(), "s1-0")
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestADrainFinishesThoughALinkBreaksWhileItsCreditIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 4, 1, 40_000)
		n.Crash("s3-0") // so that it must take all that the drained box has
		n.Publish(30, 1000)
		n.Restart("s3-0")
		time.Sleep(10 * time.Second)
		time.AfterFunc(time.Second, func() { breakLink(n, "s2-0", "s3-0") })
		expectDrained(t, n, "s1-0", 5*deadline)
	})
}
