package rules

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestASilentHoldersStandInIsInANewSiteStaysPutAndGoesWhenItReturns(t *testing.T) {
	home := []roster.Box{"s0-0", "s1-0", "s2-0"}
	for id := range object.CopysetID(50) {
		set := object.Copyset{ID: id, Home: home, Holders: home, Versions: 1, Bytes: 1000}
		l := Layout{Roster: roster.New(network(6, 3)), Fill: map[roster.Box]int64{}, Silent: map[roster.Box]bool{"s1-0": true}}
		a, _ := l.Assign(set, "")
		if a.Holders[1] < "s3" || !slices.Equal(a.Home, home) {
			t.Fatalf("the assignment is %+v", a)
		}
		set = set.After(a, 1)
		l.Fill[a.Holders[1]] = 9e8
		if again, isChange := l.Assign(set, ""); isChange {
			t.Fatalf("the holders went on from %v to %v", a.Holders, again.Holders)
		}
		l.Silent = nil
		if back, _ := l.Assign(set, ""); !slices.Equal(back.Holders, home) {
			t.Fatalf("after the return the holders are %v", back.Holders)
		}
	}
}

func TestOnlyTheRoverMovesToAnOrdinaryBoxAndItsSuccessorIsTheRoverNext(t *testing.T) {
	members := roster.New(network(5, 1))
	holders := []roster.Box{"s0-0", "s1-0", "s2-0"}
	set := object.Copyset{Home: holders, Holders: holders}
	to, _ := members.Lookup("s3-0")
	for _, from := range members.Members() {
		a, allowed := Move(set, 1, from.Box, to, members)
		if allowed != (from.Box == "s2-0") || allowed && object.Rover(a.Holders) != to.Box {
			t.Errorf("from %s: allowed %t, to %v", from.Box, allowed, a.Holders)
		}
	}
}

func TestAPublisherAmongThousandsMeetsAFewNewBoxesForEachRotation(t *testing.T) {
	f := NewFamily(roster.New(network(500, 8)))
	met := map[roster.Box]bool{}
	const rotations = 50
	for publish := range uint64(64 * rotations) {
		need := Need{Bytes: 1, Seed: publish, Rotation: 1 + publish/64, Candidate: func(roster.Member) Candidate { return Candidate{} }}
		for _, m := range f.Choose(need) {
			met[m.Box] = true
		}
	}
	if len(met) < 2*rotations || len(met) > FloorBoxes*(rotations+workingCopysets) {
		t.Errorf("%d rotations met %d boxes", rotations, len(met))
	}
}
