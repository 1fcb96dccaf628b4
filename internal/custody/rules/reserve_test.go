package rules

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestThirdCopiesLeaveRoomForLastOnesOnDisksOfLikeSize(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcd" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	holders := []roster.Box{"a", "b", "c"}
	l := Layout{Roster: roster.New(members), Fill: map[roster.Box]int64{"d": 95}, Silent: map[roster.Box]bool{"c": true}}
	l.Plan([]object.Copyset{{ID: 1, Home: holders, Holders: holders, Versions: 1, Bytes: 5}})
	var symptom error
	if l.Fill["d"] == 100 {
		symptom = fmt.Errorf("third copies for a box that may return have filled the stand-in: %v", l.Fill)
	}
	knownbug.Expect(t, "repair-leaves-no-room-for-last-copies", symptom)
}

func TestThirdCopiesLeaveRoomForLastOnesWhenNotAllOfThemFit(t *testing.T) {
	var members []roster.Member
	for _, name := range "abcde" {
		members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name), DiskBytes: 100})
	}
	var sets []object.Copyset
	for i := range 140 {
		holders := []roster.Box{members[i%5].Box, members[(i+1)%5].Box, members[(i+2)%5].Box}
		sets = append(sets, object.Copyset{ID: object.CopysetID(i + 1), Home: holders, Holders: holders, Versions: 1, Bytes: 1})
	}
	l := Layout{Roster: roster.New(members), Fill: FillOf(sets), Silent: map[roster.Box]bool{"e": true}}
	l.Plan(sets)
	for _, m := range members[:4] {
		if l.Fill[m.Box] != 90 {
			t.Errorf("the disks are filled to %v", l.Fill)
		}
	}
}
