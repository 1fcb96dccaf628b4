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
