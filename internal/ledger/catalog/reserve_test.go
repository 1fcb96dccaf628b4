package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestFromFormat5NoEntryTakesTheRoomThatARepairNeeds(t *testing.T) {
	for format, want := range map[Format]int64{Format4: 64, Format5: 51} {
		c := open(t)
		c.do(BeginFormat(format, 0))
		for _, box := range "abcde" {
			c.do(Command{Op: OpEnrol, Member: roster.Member{Box: roster.Box(box), Trusted: true, DiskBytes: 40e6}})
		}
		for i := range byte(64) {
			c.do(Command{Op: OpPublish, Record: object.Record{Name: "clips/a", Upload: object.UploadID{1, i}, Size: 1e6}})
		}
		if got := c.Summary().Bytes / 1e6; got != want {
			t.Errorf("format %d took %d versions, want %d", format, got, want)
		}
	}
}

func TestAFullOriginBucketMakesWayThoughOnlyTheRoomForARepairIsLeft(t *testing.T) {
	s := newSite(t, "https://origin.example", 2*megabyte)
	s.order(BeginFormat(Format5, 0))
	for _, box := range "abcde" {
		s.order(Command{Op: OpEnrol, Member: roster.Member{Box: roster.Box(box), Trusted: true, DiskBytes: 10 * megabyte}})
	}
	s.answers(s.pull("a", megabyte), 0)
	s.answers(s.pull("b", megabyte), 0)
	other := Command{Op: OpPublish, Record: object.Record{Name: "clips/a", Size: megabyte}}
	for range 20 {
		s.order(other)
	}
	s.answers(s.pull("c", megabyte), 0)
	s.fetchesAgain("a", true)
	s.answers(s.order(other), object.NoRoom)
}
