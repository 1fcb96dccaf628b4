package catalog

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// TakesRoomForRepair reports whether a new version would leave the boxes too little room to replace one of them.
// That is tested at the publish's own place in the log, so no number of rival publishers can overshoot it.
func (s Summary) TakesRoomForRepair(r object.Record, members *roster.Roster) bool {
	return s.Format >= Format5 && r.FileBytes() > 0 && floorBoxes*(s.Bytes+r.Size) > members.RoomForPublishes()
}

// evictsAsMuch reports whether a bucket's quota would erase as many bytes as a command's record has.
func (s *step) evictsAsMuch(c Command) bool {
	bucket := c.Record.Name.Bucket()
	var bytes int64
	for _, r := range s.victims(bucket, s.quotaOf(bucket, c)-cost(c.Record)) {
		bytes += r.Size
	}
	return bytes >= c.Record.Size
}
