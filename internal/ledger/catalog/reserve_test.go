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
