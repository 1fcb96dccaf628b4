package admission

import (
	"math"
	"time"
)

// A box may be short of CPU for another reason than its reads: its host gives it little, or it is
// catching up. Refusing a few reads then frees next to nothing, and each comes back as several tries.
// So the gate holds up and refuses none while so few are offered that they can't be the load.

const (
	// Trickle is so many small reads a second as take a few hundredths of a core.
	Trickle = 100
	// A read counts once more for each bytesPerRead, which cost as much to fetch and send as it does to begin.
	bytesPerRead = 64 << 10
	// offeredMemory is the time over which the rate is averaged.
	offeredMemory = 2 * time.Second
)

// offered is the reads that have lately come to the gate. The zero value has seen none.
type offered struct {
	reads float64 // as of at
	at    time.Time
}

func (o *offered) add(bytes int64, now time.Time) {
	o.reads = o.perSecond(now)*offeredMemory.Seconds() + 1 + float64(bytes/bytesPerRead)
	o.at = now
}

func (o *offered) perSecond(now time.Time) float64 {
	return o.reads * math.Exp(-now.Sub(o.at).Seconds()/offeredMemory.Seconds()) / offeredMemory.Seconds()
}

func (g *Gate) isTrickleLocked() bool { return g.offered.perSecond(time.Now()) < g.Trickle }

// hasFloodDwindledLocked reports whether a lasting overload has been only a trickle for a calmSpell. Call it at each Adjust.
func (g *Gate) hasFloodDwindledLocked() bool {
	if !g.Shedding() || !g.isTrickleLocked() {
		g.dwindledAt = time.Now()
	}
	return time.Since(g.dwindledAt) >= calmSpell
}
