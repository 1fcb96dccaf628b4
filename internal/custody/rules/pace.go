package rules

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A silent holder may yet come back, so replacing it is speculative, and is done slowly. These rates are
// for each repairing box; a dozen co-holders share the work of replacing one.
const (
	bytesPerSWithTwoLeft = 1_000_000
	bytesPerSWithOneLeft = 4_000_000
	// leastChargeBytes stands for the messages and syncs that even a tiny copy costs.
	leastChargeBytes = 16_000
	// paceBurst is how much unused time may be saved up.
	paceBurst = 5 * time.Second
)

// A Pace bounds the rate at which one box has silent holders replaced. Versions with one
// copy left have an allowance of their own, so they never wait behind those with two.
type Pace struct {
	// Each allowance is used up until that time.
	twoLeftSpentUntil time.Duration
	oneLeftSpentUntil time.Duration
}

// Allow reports whether a copy of so many bytes may be made now, and if so charges for it.
// now is any steady clock. A large copy goes at once, and is paid for afterwards.
func (p *Pace) Allow(now time.Duration, bytes int64, left int) bool {
	spent, rate := p.allowance(left)
	if *spent > now {
		return false
	}
	*spent = max(*spent, now-paceBurst) + time.Duration(max(bytes, leastChargeBytes)*int64(time.Second)/rate)
	return true
}

// Refund gives back the charge for a copy that was not made, but for the part that stands for its messages.
func (p *Pace) Refund(bytes int64, left int) {
	spent, rate := p.allowance(left)
	*spent -= time.Duration(max(0, bytes-leastChargeBytes) * int64(time.Second) / rate)
}

func (p *Pace) allowance(left int) (spentUntil *time.Duration, bytesPerS int64) {
	if left < FloorBoxes-1 {
		return &p.oneLeftSpentUntil, bytesPerSWithOneLeft
	}
	return &p.twoLeftSpentUntil, bytesPerSWithTwoLeft
}

// IsUrgent reports whether a silent holder is to be replaced without waiting for a Share: one copy seems to be left.
//
// On the small side of a cut nearly every copy seems so, and almost none is. Each one made
// there has no name, and after the heal must be announced, counted and let go again.
func (s Situation) IsUrgent(p Plan) bool { return len(p.Vouching) < FloorBoxes-1 && !s.InMinority }

// How full of floor copies a recruit's disk may get, in percent. Anything under WholeDiskPercent also tells the recruit
// that the copy is speculative, so that it takes only the bandwidth that is spare.
const (
	// WholeDiskPercent is for a copy that is needed for certain.
	WholeDiskPercent = 100
	// lastCopyFillPercent is for replacing a silent holder when at most one copy is left.
	lastCopyFillPercent = 99
	// speculativeFillPercent is for replacing any other silent holder. The room between the two is the last copies' reserve.
	speculativeFillPercent = 90
	// cutFillPercent leaves the small side of a cut its demand copies, which are all that it has of most versions.
	cutFillPercent = 50
)

// longCut is how long the small side bets a last copy on its being a cut. The other sites may be gone for good, and with no leader nobody can say so.
// Most cuts are over far sooner, and a disk seldom dies in that time.
const longCut = 3 * time.Hour

// FillPercent is how full of floor copies a recruit may get for the sake of this plan. A speculative copy should leave room for publishes and
// last copies. It has that room only when no emptier box has been found, and all that is short would hardly dent it.
func (s Situation) FillPercent(p Plan, recruit roster.Member) int {
	switch {
	case p.Action != Replace:
		return WholeDiskPercent
	case s.InMinority:
		return MinorityFillPercent(len(p.Vouching), s.Short)
	case len(p.Vouching) < FloorBoxes-1 || s.Backlog.isSmallFor(recruit) && s.Short >= turns*turnLength:
		return lastCopyFillPercent
	}
	return speculativeFillPercent
}

const (
	// usualCoHolders is about how many boxes share a dead one's versions.
	usualCoHolders = 12
	// smallBacklog is the share of all disks that third copies may take from the reserve. No holder knows
	// the others' backlogs, so any more would let those with little to repair use up what the rest need.
	smallBacklog = 0.01
)

// A Backlog is the bytes that one holder has to repair, in a network of so many boxes.
type Backlog struct {
	Bytes int64
	Boxes int
}

// isSmallFor reports whether as much at each of a dead box's co-holders would be little among disks like a recruit's, whose reserve is at stake.
func (b Backlog) isSmallFor(recruit roster.Member) bool {
	return float64(b.Bytes)*float64(min(b.Boxes, usualCoHolders)) <= smallBacklog*diskOf(recruit)*float64(b.Boxes)
}

// MinorityFillPercent applies if either the repairer or the recruit is in the minority. So many copies are left, and the repair has been due for so long.
func MinorityFillPercent(left int, short time.Duration) int {
	if left < FloorBoxes-1 && short >= longCut {
		return lastCopyFillPercent
	}
	return cutFillPercent
}
