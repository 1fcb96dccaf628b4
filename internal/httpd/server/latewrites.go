package server

import (
	"bytes"
	"time"
)

// floodWrites is how many writes must be late within a second for them to be a flood. Fewer are
// only held up by others, such as a crowd of readers, and keep their places.
const floodWrites = 256

// lateWrites keeps a flood of plain HTTP writes from standing in the port's line, where the gate
// for uploads can't see it, until each client has left before its turn.
type lateWrites struct {
	// count has those that were late since countedFrom, and lastCount those of the second before.
	countedFrom      time.Time
	count, lastCount int
	// abandonedAt is when the last was found whose client had given up.
	abandonedAt time.Time
}

// mustRefuse hears of a write that has waited for staleTime. A burst of those is begun in its turn,
// unless the box is refusing requests already or their clients are giving up.
func (w *lateWrites) mustRefuse(now, refusedAt time.Time, hasLeft bool) bool {
	if counted := now.Sub(w.countedFrom); counted >= time.Second {
		w.lastCount = w.count / int(counted/time.Second)
		w.count = 0
		w.countedFrom = now
	}
	w.count++
	if hasLeft {
		w.abandonedAt = now
	}
	isFailing := now.Sub(refusedAt) < refusingTime || now.Sub(w.abandonedAt) < refusingTime
	return isFailing && max(w.count, w.lastCount) > floodWrites
}

// isFloodWrite reports whether a newcomer is a write that must be turned away unread.
func (r *rounds) isFloodWrite(n pendingConn, first []byte) bool {
	waited := time.Since(n.accepted)
	if !beginsWrite(first) || waited < staleTime {
		return false
	}
	// An encoder closes at once, so only a long wait shows that a client has given up.
	hasLeft := waited >= r.timeouts.Header/2 && hasHungUp(n.tcp)
	return r.lateWrites.mustRefuse(time.Now(), r.refusedAt, hasLeft)
}

func beginsWrite(first []byte) bool {
	return bytes.HasPrefix(first, []byte("PUT ")) || bytes.HasPrefix(first, []byte("DELETE "))
}
