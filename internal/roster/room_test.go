package roster

import (
	"fmt"
	"testing"
)

// Every box asks this for every publish. The rosters take turns, since a box's is seldom in the
// processor's cache.
func BenchmarkRoomForPublishesAmongFourThousand(b *testing.B) {
	var members []Member
	for i := range 4000 {
		members = append(members, Member{Box: Box(fmt.Sprint("box", i)), Site: "site", DiskBytes: 1 << 30})
	}
	var rosters []*Roster
	for range 40 {
		rosters = append(rosters, New(members))
	}
	for i := 0; b.Loop(); i++ {
		rosters[i%len(rosters)].RoomForPublishes()
	}
}
