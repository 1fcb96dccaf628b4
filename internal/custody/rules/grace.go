package rules

import "time"

const (
	// ShortestGrace is how long a silent holder has to restart before its copies are made again, if one is left. Otherwise it has usualGrace.
	ShortestGrace = 20 * time.Second
	usualGrace    = 30 * time.Second
	// SteadyTime is how long a holder must have been back before its stand-in lets go, so that one which keeps coming and going is copied once.
	SteadyTime = 20 * time.Second
	// A box that can't hear most sites is probably the one that is cut off, and the rest are repairing already.
	minorityGraceFactor = 3

	// SpreadTime is how long a copyset's new holders have to become known to every box before a former one may let go.
	// It is the time in which any entry of the ledger is promised to be visible.
	SpreadTime = 10 * time.Second
)

// Grace is how long a holder may be silent before it is replaced, when so many copies are left.
func Grace(left int, inMinority bool) time.Duration {
	grace := usualGrace
	if left < FloorBoxes-1 {
		grace = ShortestGrace
	}
	if inMinority {
		grace *= minorityGraceFactor
	}
	return grace
}
