package admission

import (
	"math"
	"time"
)

const (
	// lagMemory is the time over which the lag is averaged.
	lagMemory = 2 * time.Second
	// One look counts as a lag of at most mostLag, which lasted for at most mostLagSpell. So a pause or
	// two, however long, leave the mean under the target.
	mostLag      = 4 * targetLag
	mostLagSpell = lagMemory / 8
)

// A meanLag is how late the box has lately been. The zero value is prompt.
type meanLag struct {
	mean time.Duration
	at   time.Time
}

// add takes one look's lag, and returns the mean.
func (m *meanLag) add(lag time.Duration, now time.Time) time.Duration {
	spell := min(now.Sub(m.at), mostLagSpell)
	weight := 1 - math.Exp(-spell.Seconds()/lagMemory.Seconds())
	m.mean += time.Duration(weight * float64(min(lag, mostLag)-m.mean))
	m.at = now
	return m.mean
}

// Starved reports whether the box has been short of CPU for a second or more, by a flood or for any
// other reason. Work that goes on by itself should then be ended, and not just put off.
func (g *Gate) Starved() bool { return g.starved.Load() }
