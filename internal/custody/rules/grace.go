package rules

import "time"

const (
	// ShortestGrace is how long a silent holder has to restart before its copies are made again, if one is left. Otherwise it has UsualGrace.
	ShortestGrace = 20 * time.Second
	UsualGrace    = 30 * time.Second
	// SteadyTime is how long a holder must have been back before its stand-in lets go, so that one which keeps coming and going is copied once.
	SteadyTime = 20 * time.Second
	// A box that can't hear most sites is probably the one that is cut off, and the rest are repairing already.
	minorityGraceFactor = 3

	// SpreadTime is how long a copyset's new holders have to become known to every box before a former one may let go.
	// It is the time in which any entry of the ledger is promised to be visible.
	SpreadTime = 10 * time.Second
)

// Third copies wait for a leader's return for leaderWaitPerBox for each box beyond smallNetwork, and
// for longestLeaderWait at most.
const (
	smallNetwork      = 200
	leaderWaitPerBox  = 75 * time.Millisecond
	longestLeaderWait = time.Minute
)

// LeaderWait is how long a network of so many boxes is without a leader before its holders make third
// copies by themselves. A large one always has some to make, and all its boxes would begin at once,
// just when the voters need quiet. Last copies never wait.
func LeaderWait(boxes int) time.Duration {
	return min(time.Duration(max(0, boxes-smallNetwork))*leaderWaitPerBox, longestLeaderWait)
}

// Grace is how long a holder may be silent before it is replaced, when so many copies are left.
func Grace(left int, inMinority bool) time.Duration {
	grace := UsualGrace
	if left < FloorBoxes-1 {
		grace = ShortestGrace
	}
	if inMinority {
		grace *= minorityGraceFactor
	}
	return grace
}
