package follow

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// targetRoster has 500 sites, named for their place along a line.
func targetRoster() (*roster.Roster, catalog.VoterSet) {
	var members []roster.Member
	for site := range 500 {
		boxes := 6
		if site%70 == 0 {
			boxes = 150
		}
		for i := range boxes {
			members = append(members, roster.Member{Box: roster.Box(fmt.Sprint(site, "-", i)), Site: roster.Site(fmt.Sprint(site)), Trusted: i == 1})
		}
	}
	voterSet := catalog.VoterSet{Leader: "0-1", Seats: []catalog.Seat{{Box: "0-1"}, {Box: "70-1"}, {Box: "140-1"}, {Box: "3-1"}, {Box: "4-1"}}}
	return roster.New(members), voterSet
}

// growTree gives each box its first choice of parent, among those that have room for it.
func growTree(all *roster.Roster, voterSet catalog.VoterSet, rtt func(from, to roster.Site) time.Duration) map[roster.Box]roster.Member {
	parents := map[roster.Box]roster.Member{}
	followers := map[roster.Box]*Follower{}
	for _, m := range all.Members() {
		followers[m.Box] = &Follower{farChildren: map[roster.Box]time.Time{}}
	}
	for _, m := range all.Members() {
		topology := Topology{Self: m, Roster: all, VoterSet: voterSet}
		topology.RTT = func(to roster.Site) (time.Duration, bool) { return rtt(m.Site, to), true }
		for m.Box != voterSet.Leader {
			parent, _ := all.Lookup(topology.Upstream()[0])
			parents[m.Box] = parent
			if parent.Site == m.Site || followers[parent.Box].admitChild(m.Box, len(all.In(parent.Site))-1) || slices.Contains(topology.Crowded, parent.Site) {
				break
			}
			topology.Crowded = append(topology.Crowded, parent.Site)
		}
	}
	return parents
}

func TestTheTreeOfTheTargetNetworkIsShallowAndEntersEachSiteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no child is forgotten, however slow the machine
		all, voterSet := targetRoster()
		parents := growTree(all, voterSet, func(_, to roster.Site) time.Duration {
			return time.Duration(roster.Score(to, 0)%80) * time.Millisecond // the same sites are nearest to all
		})
		children := map[roster.Box]int{}
		entries := map[roster.Site]int{}
		for box, parent := range parents {
			m, _ := all.Lookup(box)
			children[parent.Box]++
			if children[parent.Box] > 25 {
				t.Fatalf("%s has too many children", parent.Box)
			}
			if parent.Site == m.Site {
				continue
			}
			entries[m.Site]++
			if entries[m.Site] > 1 || !m.Trusted {
				t.Fatalf("%s should not be following %s", m.Box, parent.Box)
			}
		}
		for _, m := range all.Members() {
			hops := 0
			for box := m.Box; box != voterSet.Leader; box = parents[box].Box {
				hops++
				if hops > 5 {
					t.Fatalf("%s is more than five hops from the leader", m.Box)
				}
			}
		}
	})
}

func TestOnlyStewardsFollowVotersAndEveryBoxHangsBelowASteward(t *testing.T) {
	all, voterSet := targetRoster()
	stewards := []roster.Box{"5-1", "6-1", "210-1", "70-0"}
	parents := map[roster.Box]roster.Box{}
	for _, m := range all.Members() {
		topology := Topology{Self: m, Roster: all, VoterSet: voterSet, Stewards: stewards}
		topology.RTT = func(roster.Site) (time.Duration, bool) { return time.Millisecond, true }
		parents[m.Box] = topology.Upstream()[0]
	}
	voters := voterSet.Voters()
	for box := range parents {
		if slices.Contains(voters, box) {
			continue
		}
		above := box
		for hops := 0; !slices.Contains(stewards, above); hops++ {
			above = parents[above]
			if slices.Contains(voters, above) || hops > 4 {
				t.Fatalf("%s is below %s, after %d hops and no steward", box, above, hops)
			}
		}
		if parents[above] != voterSet.Leader {
			t.Fatalf("the steward %s follows %s", above, parents[above])
		}
	}
}

func TestACutOfANeighbourhoodBreaksFewLinksOfTheTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, voterSet := targetRoster()
		// The sites lie on a grid of 25 by 20, 3 ms apart, in no order of their names.
		place := func(site roster.Site) (x, y int) {
			n, _ := strconv.Atoi(string(site))
			n = n * 181 % 500
			return n % 25, n / 25
		}
		parents := growTree(all, voterSet, func(from, to roster.Site) time.Duration {
			x0, y0 := place(from)
			x1, y1 := place(to)
			return time.Duration(3 * math.Hypot(float64(x1-x0), float64(y1-y0)) * float64(time.Millisecond))
		})
		// 8% of the sites
		const (
			width  = 8
			height = 5
		)
		neighbourhood := func(site roster.Site) [2]int {
			x, y := place(site)
			return [2]int{x / width, y / height}
		}
		crossing := 0
		for box, parent := range parents {
			if m, _ := all.Lookup(box); neighbourhood(m.Site) != neighbourhood(parent.Site) {
				crossing++
			}
		}
		t.Logf("%d of the 500 sites follow a site in another neighbourhood", crossing)
		if crossing > 250 {
			t.Error("most sites would lose their parent if their neighbourhood were cut off")
		}
	})
}
