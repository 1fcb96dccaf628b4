package scent

import "time"

// News is worth most where there are most readers to use it. So a box whose news keeps coming sends
// it as often as its reads pay for, and between times lets it gather.

const (
	// A box may take a step for each readsPerStep reads, and at least one in each slowestStep.
	readsPerStep = 16
	slowestStep  = 3 * tick
	// savedSteps let news that follows a quiet spell go at once.
	savedSteps = 16
	// stepsPerSpeech makes a gateway speak half as often as it tells its site-mates, since each time
	// it wakes a few dozen others.
	stepsPerSpeech = 2
)

// A pace is a token bucket of steps. It begins full.
type pace struct {
	spent float64
	// reads have come since at.
	reads int
	at    time.Time
}

// take spends steps, if there are so many.
func (p *pace) take(steps float64, now time.Time) bool {
	earned := max(float64(p.reads)/readsPerStep, float64(now.Sub(p.at))/float64(slowestStep))
	*p = pace{spent: max(0, p.spent-earned), at: now}
	if p.spent+steps > savedSteps {
		return false
	}
	p.spent += steps
	return true
}
