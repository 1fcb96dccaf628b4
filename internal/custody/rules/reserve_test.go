package rules

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueALastCopyFindsRoomForASecondAfterAnEarlierRepair(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcde" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	// repair gives the bytes that are planned for the only box that has room.
	repair := func(used int64, holders []roster.Box, silent map[roster.Box]bool) int64 {
		l := Layout{Roster: roster.New(members), Fill: map[roster.Box]int64{"a": 100, "b": 100, "c": 5, "d": 100, "e": used}, Silent: silent}
		l.Plan([]object.Copyset{{ID: 1, Home: holders, Holders: holders, Versions: 1, Bytes: 5}})
		return l.Fill["e"] - used
	}
	secondCopy := func(used int64) int64 {
		return repair(used, []roster.Box{"a", "c", "d"}, map[roster.Box]bool{"c": true, "d": true})
	}
	if secondCopy(95) != 5 {
		t.Fatal("a last copy got no second, though there was room")
	}
	third := repair(95, []roster.Box{"a", "b", "c"}, map[roster.Box]bool{"c": true})
	var symptom error
	if secondCopy(95+third) == 0 {
		symptom = fmt.Errorf("a third copy took the last %d bytes, and then a last copy got no second", third)
	}
	knownbug.Expect(t, "repair-leaves-no-room-for-last-copies", symptom)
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
