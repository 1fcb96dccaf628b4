package intake

import "harborline.example/tidewater/internal/object"

// partsOnTheirWay is the most that a large upload holds of disks and quotas unknown to the ledger,
// which judges each of its parts.
const partsOnTheirWay = 3 * object.PartBytes

func isLarge(size int64) bool { return size > object.MaxBytes }

// unrecordedBytes is how much of a body of some length the ledger may have yet to hear of.
func unrecordedBytes(size int64) int64 {
	if isLarge(size) {
		return partsOnTheirWay
	}
	return size
}
