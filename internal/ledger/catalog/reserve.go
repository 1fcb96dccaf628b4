package catalog

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// TakesRoomForRepair reports whether a new version would leave the boxes too little room to replace one of them.
// That is tested at the publish's own place in the log, so no number of rival publishers can overshoot it.
func (s Summary) TakesRoomForRepair(r object.Record, members *roster.Roster) bool {
	return s.Format >= Format5 && r.Size > 0 && floorBoxes*(s.Bytes+r.Size) > members.RoomForPublishes()
}
