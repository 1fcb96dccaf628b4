package rules

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestARepairThatFitsMayUseTheLastOfADisk(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcd" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	holders := []roster.Box{"a", "b", "c"}
	l := Layout{Roster: roster.New(members), Fill: map[roster.Box]int64{"d": 95}, Silent: map[roster.Box]bool{"c": true}}
	l.Plan([]object.Copyset{{ID: 1, Home: holders, Holders: holders, Versions: 1, Bytes: 5}})
	if l.Fill["d"] != 100 {
		t.Errorf("a third copy that fits was not planned: %v", l.Fill)
	}
}

func TestThirdCopiesLeaveRoomForLastOnesWhenNotAllOfThemFit(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcdef" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	var sets []object.Copyset
	for i := range 162 {
		holders := []roster.Box{members[i%6].Box, members[(i+1)%6].Box, members[(i+2)%6].Box}
		sets = append(sets, object.Copyset{ID: object.CopysetID(i + 1), Home: holders, Holders: holders, Versions: 1, Bytes: 1})
	}
	l := Layout{Roster: roster.New(members), Fill: FillOf(sets), Silent: map[roster.Box]bool{"a": true, "d": true}}
	l.Plan(sets)
	for _, m := range members {
		if !l.Silent[m.Box] && l.Fill[m.Box] != 90 {
			t.Errorf("the disks are filled to %v", l.Fill)
		}
	}
}

func TestARepairThatNearlyFitsLeavesNoRoomUnused(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcd" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	var sets []object.Copyset
	for i := range 101 {
		holders := slices.Delete(Boxes(members), i%4, i%4+1)
		sets = append(sets, object.Copyset{ID: object.CopysetID(i + 1), Home: holders, Holders: holders, Versions: 1, Bytes: 1})
	}
	l := Layout{Roster: roster.New(members), Fill: FillOf(sets), Silent: map[roster.Box]bool{"d": true}}
	l.Plan(sets)
	if l.Fill["a"] != 100 {
		t.Errorf("the disks are filled to %v", l.Fill)
	}
}
