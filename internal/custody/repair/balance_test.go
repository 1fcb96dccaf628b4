package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

// unequal is three depots of two boxes, whose disks are fifty times those of six stations.
func unequal(t *testing.T, play func(t *testing.T, n *custodytest.Network)) {
	t.Parallel()
	var members []roster.Member
	for i := range 12 {
		m := roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", i/2, i%2)), Trusted: true, DiskBytes: 1_000_000}
		if i >= 6 {
			m.Box = roster.Box(fmt.Sprintf("s%d-0", i))
			m.DiskBytes = 20_000
		}
		m.Site = roster.Site(m.Box[:len(m.Box)-2])
		members = append(members, m)
	}
	synctest.Test(t, func(t *testing.T) { play(t, custodytest.StartMembers(t, 1, members)) })
}

func expectFills(t *testing.T, n *custodytest.Network, boxes []roster.Box, least, most int64) {
	t.Helper()
	for _, box := range boxes {
		if usage := n.Box(box).Floor.Usage(); 100*usage.Floor < least*usage.Limit || 100*usage.Floor > most*usage.Limit {
			t.Errorf("the floor takes %d%% of %s, not %d to %d", 100*usage.Floor/usage.Limit, box, least, most)
		}
	}
}

func TestTheLossOfALargeDiskDoesNotFillTheSmallOnes(t *testing.T) {
	unequal(t, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(400, 1000) // a fifth of all the disks
		expectFills(t, n, n.Names(), 0, 30)
		n.Crash("s1-0")
		n.Crash("s1-1")
		time.Sleep(2 * deadline)
		for _, rec := range records {
			n.ExpectFloor(rec, "s1-0", "s1-1")
		}
		expectFills(t, n, n.Names("s0-0", "s0-1", "s2-0", "s2-1"), 0, 45)
	})
}

func TestBoxesThatJoinTakeTheirShareAndThenNothingMoves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 5, 2, 100_000)
		all := n.Roster().Members()
		n.Log.Edit(func([]roster.Member) []roster.Member { return slices.Clone(all[:6]) })
		time.Sleep(time.Second)
		n.Publish(130, 1000) // 65% of six disks, and 39% of ten
		n.Log.Edit(func([]roster.Member) []roster.Member { return slices.Clone(all) })
		time.Sleep(15 * time.Minute)
		expectFills(t, n, n.Names(), 25, 50) // a box takes copies until it is 85% as full as their giver
		n.ExpectSettled()
		made := adopted(n, n.Names()...)
		time.Sleep(15 * time.Minute)
		if made > 4*39*5/4 || adopted(n, n.Names()...) > made+made/20 {
			t.Errorf("%d copies were moved, where %d had to be, and then %d more", made, 4*39, adopted(n, n.Names()...)-made)
		}
	})
}

func TestABoxWhoseLimitIsLoweredHandsOnWhatIsOverAndNoMore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 3, 2, 80_000) // copysets move whole, and take their size from the disks
		n.Publish(100, 1000)
		limit := n.Box("s1-0").Disk.Used() / 2
		n.Resize("s1-0", limit)
		time.Sleep(2 * deadline)
		if used := n.Box("s1-0").Disk.Used(); used > limit || used < limit*3/4 {
			t.Errorf("it has %d bytes, and is allowed %d", used, limit)
		}
		n.ExpectSettled()
	})
}

func TestABoxWhoseLimitIsLoweredKeepsWhatNoOtherCanTake(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 1000)
		n.Resize("s1-0", 1000)
		time.Sleep(5 * deadline)
		n.ExpectSettled()
	})
}

// callOffADrain has one box leave, and another's drain called off once it is empty. For a quarter of an hour from then, it
// returns the longest that a version had a fourth copy, and the last time that any had.
func callOffADrain(t *testing.T) (longest, last time.Duration) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 4, 2, 100_000)
		records := n.Publish(60, 1000)
		n.Wipe("s3-1")
		n.Crash("s3-1")
		revoke(n, "s3-1")
		for _, draining := range []bool{true, false} {
			time.Sleep(deadline)
			n.Log.Edit(func(members []roster.Member) []roster.Member {
				members[0].Draining = draining
				return members
			})
		}
		calledOff := time.Now()
		lastAtFloor := map[int]time.Duration{}
		for time.Since(calledOff) < 15*time.Minute {
			time.Sleep(2 * time.Second)
			for i, rec := range records {
				if len(n.Holding(rec)) == custody.FloorBoxes {
					lastAtFloor[i] = time.Since(calledOff)
					continue
				}
				last = time.Since(calledOff)
				longest = max(longest, last-lastAtFloor[i])
			}
		}
		expectFills(t, n, []roster.Box{"s0-0"}, 10, 30)
		n.ExpectSettled()
	})
	return longest, last
}

func TestAfterADrainIsCalledOffNoFourthCopyOutlastsAMove(t *testing.T) {
	longest, last := callOffADrain(t)
	if longest > 2*custody.SpreadTime {
		t.Errorf("a version had a fourth copy for %v", longest)
	}
	if last > 10*time.Minute {
		t.Errorf("copies were still moving after %v", last)
	}
}

func TestARepairLeavesASmallDiskRoomForLastCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const smallDisk = 100_000
		large := []roster.Box{"s0-0", "s1-0", "s2-0"}
		members := []roster.Member{{Box: "s3-0", Site: "s3", Trusted: true, DiskBytes: smallDisk}}
		for _, box := range large {
			members = append(members, roster.Member{Box: box, Site: roster.Site(box[:2]), Trusted: true, DiskBytes: 1000 * smallDisk})
		}
		n := custodytest.StartMembers(t, 1, members)
		publishOn(t, n, 99, 1000, large...)
		n.Crash("s0-0")
		time.Sleep(3 * deadline)
		expectFills(t, n, []roster.Box{"s3-0"}, 89, 90)
		n.Crash("s1-0")
		time.Sleep(3 * deadline)
		expectFills(t, n, []roster.Box{"s3-0"}, 99, 99)
	})
}
