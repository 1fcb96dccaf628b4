package rules

import "time"

const (
	// ShortestGrace is how long a silent holder has to restart before its copies are made again, if one is left. Otherwise it has usualGrace.
	ShortestGrace = 20 * time.Second
	usualGrace    = 30 * time.Second
	// maxFlaps caps the doubling of a flapping box's grace, at eight minutes.
	maxFlaps = 4
	// A box that can't hear most sites is probably the one that is cut off, and the rest are repairing already.
	minorityGraceFactor = 3

	// SpreadTime is how long a copyset's new holders have to become known to every box before a former one may let go.
	// It is the time in which any entry of the ledger is promised to be visible.
	SpreadTime = 10 * time.Second
)

// Grace is how long a holder may be silent before it is replaced, when so many copies are left.
// flaps counts the times lately that it came back from a long silence.
func Grace(left, flaps int, inMinority bool) time.Duration {
	grace := usualGrace
	if left < FloorBoxes-1 {
		grace = ShortestGrace
	}
	if inMinority {
		grace *= minorityGraceFactor
	}
	return grace << min(flaps, maxFlaps)
}
