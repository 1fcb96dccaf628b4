package roster

import (
	"math"
	"slices"
)

const (
	// floorBoxes is how many copies each version has.
	floorBoxes = 3
	// One part in leftOverShare of each disk is taken to be too scattered for a repair to use, since copies move in whole copysets.
	leftOverShare = 32
)

// RoomForPublishes is how many bytes of floor copies the boxes may take, and still have room to replace the largest.
// Where every box holds everything, or a disk's size is unknown, nothing is set aside. Some boxes may be left out.
//
// The ledger's entries go by this, so it can change only with their format.
func (r *Roster) RoomForPublishes(without ...Box) int64 {
	if len(without) == 0 {
		return r.roomForPublishes
	}
	return r.findRoomForPublishes(without)
}

func (r *Roster) findRoomForPublishes(without []Box) int64 {
	bytes, largest, boxes := r.sumDisks(without)
	if bytes == math.MaxInt64 {
		return bytes
	}
	bytes -= largest
	if boxes == floorBoxes+1 { // each of the rest would hold everything
		return bytes
	}
	return bytes - bytes/leftOverShare
}

// RoomWithout is how many bytes of floor copies the boxes may take, and still have room to replace some.
func (r *Roster) RoomWithout(boxes []Box) int64 {
	bytes, _, _ := r.sumDisks(boxes)
	return bytes
}

// sumDisks is of the boxes that are staying. The sum is math.MaxInt64 where nothing is set aside.
func (r *Roster) sumDisks(without []Box) (bytes, largest int64, boxes int) {
	const mostBytes = 1 << 48 // so that no sum overflows
	for i := range r.members {
		m := &r.members[i]
		if m.Draining || slices.Contains(without, m.Box) {
			continue
		}
		if m.DiskBytes <= 0 || m.DiskBytes > mostBytes {
			return math.MaxInt64, 0, 0
		}
		boxes++
		bytes += m.DiskBytes
		largest = max(largest, m.DiskBytes)
	}
	if boxes <= floorBoxes {
		return math.MaxInt64, 0, 0
	}
	return bytes, largest, boxes
}
