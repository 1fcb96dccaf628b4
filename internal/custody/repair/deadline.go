package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A new holder has a deadline that goes by the catalogue alone, since it may be stolen. A co-holder waits for that before it complains,
// so an honest repair costs the planner nothing. The planner goes by its own clock, since the co-holder may be stolen too.

// fetchTime is how long the slowest holder that would not give up takes over some bytes, with time to begin.
func fetchTime(bytes int64) time.Duration {
	return max(stalledFor, stalledFor/2+time.Duration(bytes/slowestBytesPerS)*time.Second)
}

// burdens has, for each box, the bytes of its copysets that have changed hands. They all share its link.
type burdens struct {
	mu      sync.Mutex
	bytes   map[roster.Box]int64
	counted time.Time
}

// burdenOf is at most stalledFor old, and so covers any copyset that could be overdue.
func (rp *Repairer) burdenOf(box roster.Box) int64 {
	b := &rp.burdens
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.counted) < stalledFor {
		return b.bytes[box]
	}
	b.counted = time.Now()
	b.bytes = map[roster.Box]int64{}
	for _, set := range rp.cfg.Ledger.Copysets() {
		if len(set.Former) == 0 {
			continue
		}
		for _, holder := range set.Holders {
			b.bytes[holder] += max(set.Bytes, set.Versions*leastProgressBytes)
		}
	}
	return b.bytes[box]
}

// isOverdue reports whether a holder should have fetched a copyset in some time, and others may yet be tried in its place.
func (rp *Repairer) isOverdue(set object.Copyset, holder roster.Box, waited time.Duration) bool {
	mayBeReplaced := len(set.Former) > 0 && len(set.Former) < maxStalledFormers
	return mayBeReplaced && waited >= fetchTime(set.Bytes) && waited >= fetchTime(rp.burdenOf(holder))
}

// isDrainingFrom reports whether a box is waiting to leave a copyset, and other holders may yet be tried for its sake.
func (rp *Repairer) isDrainingFrom(set object.Copyset, box roster.Box) bool {
	m, _ := rp.cfg.Ledger.Roster().Lookup(box)
	return m.Draining && slices.Contains(set.Former, box) && len(set.Former) < maxStalledFormers
}

// A holdUp is when the planner first saw the holders which a copyset was given at some position, and first had a complaint of them.
type holdUp struct {
	changedAt        object.Version
	seen, complained time.Time
	// ousted are the latest that it has replaced on complaints. As former holders they would be first in line, and two thieves could take turns.
	ousted []roster.Box
}

func (rp *Repairer) holdUpLocked(set object.Copyset) holdUp {
	h := rp.holdUps[set.ID]
	if h.changedAt != set.ChangedAt {
		h = holdUp{changedAt: set.ChangedAt, seen: time.Now(), ousted: h.ousted[max(0, len(h.ousted)-maxStalledFormers):]}
		rp.holdUps[set.ID] = h
	}
	return h
}

// noteHandovers starts the clock of each copyset that has changed hands.
func (rp *Repairer) noteHandovers(sets []object.Copyset) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, set := range sets {
		if len(set.Former) > 0 {
			rp.holdUpLocked(set)
		}
	}
}

// hasHadTimeToFetch is isOverdue since the planner saw the handover, or for a later version since
// its first complaint. A drain does not wait for the holder's other copysets.
func (rp *Repairer) hasHadTimeToFetch(set object.Copyset, v object.Version, holder, complainant roster.Box) bool {
	rp.mu.Lock()
	h := rp.holdUpLocked(set)
	h.complained = cmp.Or(h.complained, time.Now())
	rp.holdUps[set.ID] = h
	rp.mu.Unlock()
	waited := time.Since(h.complained)
	if v < set.ChangedAt {
		waited = time.Since(h.seen)
	}
	return rp.isDrainingFrom(set, complainant) && waited >= fetchTime(set.Bytes) || rp.isOverdue(set, holder, waited)
}

func (rp *Repairer) noteOusted(id object.CopysetID, box roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.holdUps[id]
	if !slices.Contains(h.ousted, box) {
		h.ousted = append(h.ousted, box)
		rp.holdUps[id] = h
	}
}

func (rp *Repairer) wasOusted(id object.CopysetID, box roster.Box) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return slices.Contains(rp.holdUps[id].ousted, box)
}
