package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

// A box stops asking after another once they share nothing, so it can't take that one's past answers for present ones.
func TestFormerCoHoldersDoNotHideACutFromItsSmallSide(t *testing.T) {
	scenario(t, 6, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		stays := n.Box(rec.Holders[0]).Net.Self()
		moves := rec.Holders[1]
		var site []roster.Box
		for _, m := range n.Roster().In(stays.Site) {
			site = append(site, m.Box)
		}
		for _, to := range n.Names(slices.Concat(rec.Holders, site)...) {
			if err := n.Box(moves).Repairer.HandOn(t.Context(), rec, to); err != nil {
				t.Fatal(err)
			}
			moves = to
			time.Sleep(5 * time.Second)
		}
		n.IsolateSites(stays.Site)
		time.Sleep(55 * time.Second)
		if made := adopted(n, site...); made != 0 {
			t.Errorf("the site that was cut off made %d copies in its first minute", made)
		}
	})
}

// cutOffTwoHolders publishes versions with two holders in s0 and s1, and leaves those sites on the small side of a cut. It returns their boxes.
func cutOffTwoHolders(t *testing.T, n *custodytest.Network, versions, bytes int) []roster.Box {
	for _, third := range []roster.Box{"s2-0", "s3-0", "s4-0"} { // several, so that most of the co-holders fall silent
		publishOn(t, n, versions/3, bytes, "s0-0", "s1-0", third)
	}
	n.Log.SetLeader(false)
	n.IsolateSites("s0", "s1")
	return slices.Concat(custody.Boxes(n.Roster().In("s0")), custody.Boxes(n.Roster().In("s1")))
}

func TestALastCopyWaitsForNoPacingThoughMostSitesAreSilent(t *testing.T) {
	scenario(t, 10, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 40, 500_000, "s0-0", "s3-0", "s4-0")
		dead := n.Names()[3:]
		n.Log.SetLeader(false)
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(2 * deadline)
		for _, rec := range records {
			if holders := without(n.Holding(rec), dead...); len(holders) == 1 {
				t.Fatalf("version %d is only on %v", rec.Version, holders)
			}
		}
	})
}

// Every copy that the small side makes is surplus at the heal, and is announced to the whole network until it has gone.
func TestTheSmallSideOfACutMakesThirdCopiesSlowly(t *testing.T) {
	scenario(t, 8, 3, func(t *testing.T, n *custodytest.Network) {
		const bytes = 1_000_000
		small := cutOffTwoHolders(t, n, 30, bytes)
		const seconds = 15
		time.Sleep(custody.Grace(2, true) + seconds*time.Second)

		// A box fetches 50 KB a second, and pays for its last copy afterwards.
		share := ((seconds+1)*50_000/bytes + 1) * len(small)
		made := int(adopted(n, small...))
		if made == 0 || made > share {
			t.Errorf("it made %d copies in the %d s after its grace, and its share is %d", made, seconds, share)
		}
		t.Logf("it made %d copies, of %d allowed", made, share)
	})
}

// Most of the network really has gone, with its leader, so that nobody can revoke the dead.
func TestLastCopiesDoNotStaySingleForGoodOnDisksThatAreHalfFull(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		left := []roster.Box{"s0-0", "s1-0"}
		dead := n.Names(left...)
		for _, box := range left {
			occupy(t, n, box, roomy/100*60)
		}
		n.Log.SetLeader(false)
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(2 * time.Hour)
		if made := adopted(n, left...); made != 0 {
			t.Errorf("%d copies were made while it could well have been a cut", made)
		}
		time.Sleep(time.Hour + 10*time.Minute)
		for _, rec := range records {
			if holders := without(n.Holding(rec), dead...); len(holders) == 1 {
				t.Errorf("version %d is only on %v", rec.Version, holders)
			}
		}
	})
}

func TestTheSmallSideOfACutMakesThirdCopiesAtItsShareOfTheNetworksRate(t *testing.T) {
	scenario(t, 8, 3, func(t *testing.T, n *custodytest.Network) {
		small := cutOffTwoHolders(t, n, 400, 100)
		const boxes = 1000
		n.Log.Edit(func(members []roster.Member) []roster.Member { // the rest of a large network, all beyond the cut
			for i := len(members); i < boxes; i++ {
				members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("far-", i)), Site: "far"})
			}
			return members
		})
		const seconds = 120
		time.Sleep(custody.Grace(2, true) + seconds*time.Second)

		// A box may have saved up five seconds, and pays for its last copy afterwards.
		const networkCopiesPerS = 50
		share := (seconds+5)*networkCopiesPerS*len(small)/boxes + len(small)
		made := int(adopted(n, small...))
		if made == 0 || made > share {
			t.Errorf("it made %d copies in the %d s after its grace, and its share is %d", made, seconds, share)
		}
		t.Logf("it made %d copies, of %d allowed", made, share)
	})
}

// The small versions are fetched first, and the wait for each large one is a minute.
func TestAStandInLetsGoSoonAfterAHealThoughItWasFetchingSlowly(t *testing.T) {
	scenario(t, 6, 2, func(t *testing.T, n *custodytest.Network) {
		holders := []roster.Box{"s0-0", "s1-0", "s2-0"}
		publishOn(t, n, 5, 2000, holders...)
		publishOn(t, n, 6, 3_000_000, holders...)
		n.Log.SetLeader(false)
		n.IsolateSites("s0")
		for began := time.Now(); adopted(n, "s0-1") == 0; time.Sleep(time.Second) {
			if time.Since(began) > 3*deadline {
				t.Fatal("no box stood in")
			}
		}
		n.Heal()
		n.Log.SetLeader(true)
		time.Sleep(deadline / 2)
		n.ExpectSettled()
	})
}

func TestTheSmallSideOfACutHurriesOnlyLastCopiesAndOnlyToTheirFloor(t *testing.T) {
	scenario(t, 8, 3, func(t *testing.T, n *custodytest.Network) {
		const bytes = 1_000_000
		records := n.Publish(120, bytes)
		small := slices.Concat(custody.Boxes(n.Roster().In("s0")), custody.Boxes(n.Roster().In("s1")))
		n.Log.SetLeader(false)
		n.IsolateSites("s0", "s1")
		const seconds = 15
		time.Sleep(custody.Grace(1, true) + seconds*time.Second)

		paced := 0
		for _, rec := range records {
			had := len(without(rec.Holders, n.Names(small...)...))
			has := len(without(n.Holding(rec), n.Names(small...)...))
			if has > custody.FloorBoxes {
				t.Errorf("it has %d copies of version %d", has, rec.Version)
			}
			if had > 1 {
				paced += has - had
			}
		}
		share := ((seconds+1)*50_000/bytes + 1) * len(small)
		if made := adopted(n, small...); made == 0 || paced > share {
			t.Errorf("it made %d copies in the %d s after its grace, of which %d had to fit its share of %d", made, seconds, paced, share)
		}
	})
}

// An even sample of the roster is the first box of every site, or else the second. Each case kills those of most sites.
func TestADeadBoxInEachOfMostSitesDoesNotHoldUpALastCopy(t *testing.T) {
	for place := range 2 {
		t.Run(fmt.Sprint("box ", place), func(t *testing.T) {
			scenario(t, 8, 2, func(t *testing.T, n *custodytest.Network) {
				var dead []roster.Box
				for site := range 5 {
					dead = append(dead, roster.Box(fmt.Sprintf("s%d-%d", site, place)))
				}
				rec := publishOn(t, n, 1, 2000, dead[0], dead[4], "s7-0")[0]
				n.Log.SetLeader(false)
				for _, box := range dead {
					n.Crash(box)
				}
				time.Sleep(deadline)
				n.ExpectFloor(rec, dead...)
			})
		})
	}
}

func TestHalfOfEachOfMostSitesDoesNotHoldUpALastCopy(t *testing.T) {
	for place := range 4 {
		t.Run(fmt.Sprint("from box ", place), func(t *testing.T) {
			scenario(t, 8, 4, func(t *testing.T, n *custodytest.Network) {
				var dead []roster.Box
				for site := range 6 {
					dead = append(dead, roster.Box(fmt.Sprintf("s%d-%d", site, place)), roster.Box(fmt.Sprintf("s%d-%d", site, (place+1)%4)))
				}
				rec := publishOn(t, n, 1, 2000, dead[0], dead[4], "s7-0")[0]
				n.Log.SetLeader(false)
				for _, box := range dead {
					n.Crash(box)
				}
				time.Sleep(deadline)
				n.ExpectFloor(rec, dead...)
			})
		})
	}
}
