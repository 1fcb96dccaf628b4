package admission

import (
	"math"
	"time"
)

// A box may be short of CPU for another reason than its reads: its host gives it little, or it is
// catching up. Refusing a few reads then frees next to nothing, and each comes back as several tries.
// So reads need no turn while so few are offered that they can't be the load. They do need places.

const (
	// trickle is so many small reads a second as take a few hundredths of a core.
	trickle = 100
	// A read counts once more for each bytesPerRead, which cost as much to fetch and send as it does to begin.
	bytesPerRead = 64 << 10
	// offeredMemory is the time over which the rate is averaged.
	offeredMemory = 2 * time.Second
)

// A rate counts events, and forgets them over some time. The zero value has seen none.
type rate struct {
	events float64 // as of at
	at     time.Time
}

func (r *rate) add(events float64, now time.Time, memory time.Duration) {
	r.events = r.perSecond(now, memory)*memory.Seconds() + events
	r.at = now
}

func (r *rate) perSecond(now time.Time, memory time.Duration) float64 {
	return r.events * math.Exp(-now.Sub(r.at).Seconds()/memory.Seconds()) / memory.Seconds()
}

func (g *Gate) noteOfferedLocked(read Read) {
	g.offered.add(1+float64(read.Bytes/bytesPerRead), time.Now(), offeredMemory)
}

func (g *Gate) isTrickleLocked() bool {
	return g.offered.perSecond(time.Now(), offeredMemory) < trickle
}
