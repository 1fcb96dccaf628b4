package judge

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// caughtUp: a box that has lost its disk gives no answer that it would not have given before, however it is cut off.
// It serves nothing that it knew to be deleted or released, and no older version where the one that it knew is in reach.
func (j *judge) caughtUp(r *Read) {
	if !r.served() && r.Status != http.StatusNotFound || r.toldAbsent() {
		return
	}
	for _, loss := range j.Outages {
		if loss.Box != r.Box || !loss.LosesDisk || loss.From > r.From {
			continue
		}
		during := Span{r.From - VisibleIn, r.To}
		for _, w := range j.writes[r.Name] {
			if !w.Acknowledged() || !j.knew(r.Box, w, loss.From) {
				continue
			}
			lacks := r.Pinned == 0 && r.Version < w.Version && (w.Kind != Put || !r.served() || j.copyWithin(r.Box, w, during) && !j.thiefMayHide(r, w))
			j.require(CaughtUp, !lacks && !(w.Kind == Release && r.served() && r.Version == w.Target), r.From,
				"%v is from before %v, which the box had heard of", r, w)
		}
	}
}

// knew reports whether a box had heard of a write by some moment: because it took the write, or by promise 4.
func (j *judge) knew(box string, w *Write, by time.Duration) bool {
	return w.To < by && (w.Box == box || j.heard(&Read{Box: box, Span: Span{by, by}}, w))
}

// catchingUp reports whether a read was refused, for that stated reason, by a box that may have yet to catch up.
func (j *judge) catchingUp(r *Read) bool {
	stated := strings.Contains(r.Note, "old or empty disk")
	if r.Status != http.StatusServiceUnavailable || !stated && (r.Method != http.MethodHead || j.hasServed(r)) {
		return false
	}
	return j.mayBeCatchingUp(r.Box, r.From)
}

// mayBeCatchingUp reports whether a box has lost its disk, and has not since had 10 s in reach of each of a majority.
// What it once had may lie beyond a cut.
func (j *judge) mayBeCatchingUp(box string, at time.Duration) bool {
	return slices.ContainsFunc(j.Outages, func(loss Outage) bool {
		if loss.Box != box || !loss.LosesDisk || loss.From > at {
			return false
		}
		reached := 0
		for other := range j.boxes {
			if j.firstSpell(box, other, loss.To) <= at-VisibleIn {
				reached++
			}
		}
		return reached <= len(j.boxes)/2
	})
}

// hasServed reports whether a read's box had served another since its last outage, and so had caught up.
// The refusal of a HEAD has no body to give its reason, so this is all that can be held against it.
func (j *judge) hasServed(r *Read) bool {
	var since time.Duration
	for _, o := range j.Outages {
		if o.Box == r.Box && o.From <= r.To {
			since = max(since, o.To)
		}
	}
	return slices.ContainsFunc(j.Reads, func(before Read) bool {
		answered := before.served() || before.Status == http.StatusNotFound && before.Version != 0
		return before.Box == r.Box && before.Method != Call && answered && since < before.From && before.To < r.From
	})
}
