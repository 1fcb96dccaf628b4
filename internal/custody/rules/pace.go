package rules

import "time"

// Replacing a silent holder is a bet that it won't come back, so it is made slowly. These are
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
	spentUntil [2]time.Duration
}

// Allow reports whether a copy of so many bytes may be made now, and if so charges for it.
// now is any steady clock. A large copy goes at once, and is paid for afterwards.
func (p *Pace) Allow(now time.Duration, bytes int64, left int) bool {
	spent := &p.spentUntil[0]
	rate := int64(bytesPerSWithTwoLeft)
	if left < FloorBoxes-1 {
		spent = &p.spentUntil[1]
		rate = bytesPerSWithOneLeft
	}
	if *spent > now {
		return false
	}
	*spent = max(*spent, now-paceBurst) + time.Duration(max(bytes, leastChargeBytes)*int64(time.Second)/rate)
	return true
}

// MinorityFillPercent is the FillPercent if either the repairer or the recruit is in the minority.
const MinorityFillPercent = 50

// FillPercent is how full of floor copies a recruit may get for the sake of this plan. A bet
// on a silent holder mustn't leave publishes no room, least of all on the small side of a cut.
func (s Situation) FillPercent(p Plan) int {
	switch {
	case p.Action != Replace:
		return 100
	case s.InMinority:
		return MinorityFillPercent
	case len(p.Vouching) >= FloorBoxes-1:
		return 90
	}
	return 99 // all but the last of the room; and anything under 100 tells the recruit that this is a bet
}
