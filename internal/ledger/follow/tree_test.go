package follow

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

func TestTheTreeOfTheTargetNetworkIsShallowAndEntersEachSiteOnce(t *testing.T) {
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
	all := roster.New(members)
	voterSet := catalog.VoterSet{Leader: "0-1", Seats: []catalog.Seat{{Box: "0-1"}, {Box: "70-1"}, {Box: "140-1"}, {Box: "3-1"}, {Box: "4-1"}}}
	parents, children, entries := map[roster.Box]roster.Box{}, map[roster.Box]int{}, map[roster.Site]int{}
	for _, m := range members {
		if m.Box == voterSet.Leader {
			continue
		}
		rtt := func(to roster.Site) (time.Duration, bool) {
			return time.Duration(roster.Score(to, 0) % 80), true // the same voter is nearest to all
		}
		parent, _ := all.Lookup(Topology{Self: m, Roster: all, VoterSet: voterSet, RTT: rtt}.Upstream()[0])
		parents[m.Box] = parent.Box
		if children[parent.Box]++; children[parent.Box] > 25 {
			t.Fatalf("%s has too many children", parent.Box)
		}
		if parent.Site != m.Site {
			if entries[m.Site]++; entries[m.Site] > 1 || !m.Trusted {
				t.Fatalf("%s should not be following %s", m.Box, parent.Box)
			}
		}
	}
	for _, m := range members {
		for box, hops := m.Box, 0; box != voterSet.Leader; box = parents[box] {
			if hops++; hops > 5 {
				t.Fatalf("%s is more than five hops from the leader", m.Box)
			}
		}
	}
}
