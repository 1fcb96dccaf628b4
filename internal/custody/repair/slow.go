package repair

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

// A box that stays just inside every timeout could make each version wait in turn. So a slow one is remembered, and gone round.

const (
	// slowAnswer is how long a box may take over a question, or over a copy besides the time for its bytes, before it is slow.
	slowAnswer = 5 * time.Second
	// firstPatience is how long a repair waits for its first choice of a stand-in, besides the time for the bytes. That box is then slow,
	// and is given its full time if it is asked again. So a thin link costs a surplus of the copies that were under way, and no more.
	firstPatience = 3 * slowAnswer
	// slowFor is how long that is held against it.
	slowFor = 10 * time.Minute
)

// timeAnswer notes that a box is slow, if it has taken long over something that involved so many bytes.
func (rp *Repairer) timeAnswer(box roster.Box, began time.Time, bytes int64) {
	took := time.Since(began)
	if took < slowAnswer+transferTime(bytes) {
		return
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolderLocked(box)
	co.dawdled = time.Now()
	if took >= adoptionTime(bytes) {
		co.timedOut = time.Now()
	}
}

func (rp *Repairer) isSlowLocked(box roster.Box) bool {
	co := rp.coHolders[box]
	return co != nil && time.Since(co.dawdled) < slowFor
}

// isUntriedStandIn reports whether a box has no name for a version, and is not known to be slow.
func (rp *Repairer) isUntriedStandIn(h *holding, box roster.Box) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return h.standing(box) != custody.Named && !rp.isSlowLocked(box)
}

// slowLast moves the slow boxes to the end. One that is owed its copy back keeps its place, unless it has run out of time altogether.
func (rp *Repairer) slowLast(boxes []roster.Member, owed roster.Box) []roster.Member {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return moveLast(boxes, func(m roster.Member) bool {
		return rp.isSlowLocked(m.Box) && (m.Box != owed || time.Since(rp.coHolders[m.Box].timedOut) < slowFor)
	})
}

// moveLast keeps the order among those that match, and among the rest.
func moveLast(boxes []roster.Member, match func(roster.Member) bool) []roster.Member {
	var first, last []roster.Member
	for _, m := range boxes {
		if match(m) {
			last = append(last, m)
		} else {
			first = append(first, m)
		}
	}
	return append(first, last...)
}

// pollFor is pollHolders ahead of a plan. It waits no longer for a slow holder than for a dead one, and then presumes that
// it has its copy. Only letting go needs its word.
func (rp *Repairer) pollFor(ctx context.Context, h *holding, expected custody.Plan) custody.Situation {
	rp.mu.Lock()
	anySlow := slices.ContainsFunc(h.others, rp.isSlowLocked) || slices.ContainsFunc(h.names, rp.isSlowLocked)
	rp.mu.Unlock()
	if anySlow && expected.Action != custody.LetGo {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, suspectTimeout)
		defer cancel()
	}
	return rp.pollHolders(ctx, h)
}
