package admission

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
)

// In a cut, a box serves the older version that it or its site has. But a read may turn to that only once its miss has found the cut, for
// which it needs a place, and a crowd at the start of a cut takes them all. So such reads have a reserve of their own.

const (
	// maxReserved is the reserve's places. They are not given up to newer reads.
	maxReserved = 1024
	// A read waits longestReserveWait for a reserve that is full. The reads that fill it find an ordinary cut in
	// half of that time, and the rest then need only moments.
	longestReserveWait = 6 * time.Second
	// A box that is short of CPU lets reads try the reserve only while under mostSpared are turned away in a second.
	// More would double its misses. The screen and the gate each count a read.
	mostSpared = 25
)

// A Fallback is what is known of an older version, or another encoding, that could answer a miss.
type Fallback int8

const (
	None     Fallback = iota
	Possible          // there is one. Nobody has looked for it, since that costs more than a refusal
	NotOnBox          // but a site-mate may have it. Such reads get half of the reserve, and don't wait for that
	OnBox
)

func (r Read) isForReserve() bool { return r.Fallback == NotOnBox || r.Fallback == OnBox }

// FallbackOf is what a version's record alone can tell.
func FallbackOf(rec *object.Record) Fallback {
	if rec.Previous != 0 || rec.Encoded != (object.Encoded{}) {
		return Possible
	}
	return None
}

// ErrNoRoom ends a miss that has no place. Its caller looks for the fallback and enters again, or calls Refuse.
var ErrNoRoom = object.Refuse(object.NotNow, "this box has no room for the read")

func (g *Gate) turnAway(ctx context.Context, read Read) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.mayTryReserveLocked(read) {
		return ErrNoRoom
	}
	return g.Refuse(ctx)
}

type reserve struct {
	taken int
	// fullAt is when a read last found all of maxReserved taken.
	fullAt time.Time
	// spared is the rate of the reads that a box which is short of CPU has let look for a fallback.
	spared rate
}

// take reports false if the reserve is full, or so many are taken as the present pace allows.
func (r *reserve) take(allowed int) bool {
	if r.taken >= maxReserved {
		r.fullAt = time.Now()
	}
	if r.taken >= min(allowed, maxReserved) {
		return false
	}
	r.taken++
	return true
}

// awaitsReserveLocked reports whether a line has formed for want of places. Its length and age then say nothing of the CPU.
func (g *Gate) awaitsReserveLocked(k kind) bool {
	return k == reserved && (g.Shedding() && g.isShortOfPlaces || time.Since(g.reserve.fullAt) < longestWait)
}

// isReserveShutLocked reports whether what is left of the reserve is kept for reads that are sure to be served.
func (g *Gate) isReserveShutLocked(read Read) bool {
	return read.Fallback == NotOnBox && g.reserve.taken+len(g.lines[reserved].waiting) >= maxReserved/2
}

// mayTryReserveLocked reports whether a read that has no room is worth the look for a fallback.
func (g *Gate) mayTryReserveLocked(read Read) bool {
	if read.Fallback != Possible {
		return false
	}
	if g.isShortOfPlaces || !g.Shedding() {
		return true
	}
	now := time.Now()
	g.reserve.spared.add(1, now, offeredMemory)
	return g.reserve.spared.perSecond(now, offeredMemory) < mostSpared
}
