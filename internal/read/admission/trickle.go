package admission

import (
	"context"
	"math"
	"time"

	"harborline.example/tidewater/internal/api"
)

// A box may be short of CPU for another reason than its reads: its host gives it little, or it is
// catching up. Refusing a few reads then frees next to nothing, and each comes back as several tries.
// So while so few are offered that they can't be the whole load, the gate's limit does not apply.
//
// But a read that waits is work too: its timers, its interim answers, and the tries that its client
// adds at other boxes. At a starved box that work makes more reads wait. So there a trickle has a
// fixed number of places, whatever the lag, and a short queue.

const (
	// Trickle is so many small reads a second as take a few hundredths of a core.
	Trickle = 300
	// At a starved box starvedPlaces reads may be under way, and starvedWaiting more may queue.
	starvedPlaces  = 64
	starvedWaiting = 64
	// Under fewRequests a second of any kind, or fewReads first tries at the gate, the ledger and upkeep
	// are most of the load. Those reads may be any late, and have fewReadsPlaces.
	fewRequests    = 60
	fewReads       = 16
	fewReadsPlaces = 160
	// clientSilence is how long a client waits for a sign before it asks another box too.
	clientSilence = time.Second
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

func (g *Gate) areReadsFewLocked() bool {
	now := time.Now()
	firstTries := g.firstTries.perSecond(now)
	return firstTries < fewReads || max(firstTries, g.requests.perSecond(now)) < fewRequests
}

// countRequestsLocked adds those that have been taken up since the last Adjust. Hits are among them, which pass no gate.
func (g *Gate) countRequestsLocked() {
	now := time.Now()
	reads := g.requests.perSecond(now)*offeredMemory.Seconds() + float64(g.takenUp.Swap(0))
	g.requests = offered{reads: min(reads, 2*fewRequests*offeredMemory.Seconds()), at: now}
}

// noteOfferedLocked counts a read that has come to a gate that has a limit.
func (g *Gate) noteOfferedLocked(ctx context.Context, bytes int64) {
	now := time.Now()
	g.offered.add(bytes, now)
	if api.TryOf(ctx) == 1 && g.firstTries.perSecond(now) < 2*fewRequests { // so a flood is soon forgotten
		g.firstTries.add(0, now)
	}
}

// hasTricklePlaceLocked reports whether a read may enter in spite of the limit.
func (g *Gate) hasTricklePlaceLocked() bool {
	switch {
	case !g.isTrickleLocked():
		return false
	case !g.Starved():
		return true
	case g.areReadsFewLocked():
		return g.inside < fewReadsPlaces
	}
	return g.inside < starvedPlaces
}

// isLosingLocked reports whether a read shows that requests are queueing ahead of the gate, where
// it can't count them. Each of their clients soon asks again, so that queue never clears by itself.
func (g *Gate) isLosingLocked(unread time.Duration) bool {
	isFromAPause := unread > time.Since(g.woke)
	return g.Starved() && unread > clientSilence && !isFromAPause && !g.areReadsFewLocked()
}

// hasFloodDwindledLocked reports whether a lasting overload has been only a trickle for a calmSpell. Call it at each Adjust.
func (g *Gate) hasFloodDwindledLocked() bool {
	if !g.Shedding() || !g.hasTricklePlaceLocked() {
		g.dwindledAt = time.Now()
	}
	return time.Since(g.dwindledAt) >= calmSpell
}
