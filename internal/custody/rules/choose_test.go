package rules

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestTheOnlyThreeOfThousandsOfBoxesThatHaveRoomAreChosenAtOnce(t *testing.T) {
	var members []roster.Member
	for i := range 4000 {
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: roster.Site(fmt.Sprint("s", i/8)), DiskBytes: 1000})
	}
	roomy := []roster.Box{"b1234", "b3999", "b7"}
	family := NewFamily(roster.New(members))
	for seed := range uint64(20) {
		chosen := family.Choose(Need{Bytes: 100, Seed: seed, Candidate: func(m roster.Member) Candidate {
			if slices.Contains(roomy, m.Box) {
				return Candidate{}
			}
			return Candidate{FloorBytes: 950}
		}})
		if !slices.Equal(slices.Sorted(slices.Values(Boxes(chosen))), roomy) {
			t.Fatalf("it chose %v", Boxes(chosen))
		}
	}
}
