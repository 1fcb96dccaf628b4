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
	if !r.served() && r.Status != http.StatusNotFound {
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
			lacks := r.Pinned == 0 && r.Version < w.Version && (w.Kind != Put || !r.served() || j.copyWithin(r.Box, w, during))
			j.require(CaughtUp, !lacks && !(w.Kind == Release && r.served() && r.Version == w.Target), r.From, "%v is from before %v, which the box had heard of", r, w)
		}
	}
}

// knew reports whether a box had heard of a write by some moment: because it took the write, or by promise 4.
func (j *judge) knew(box string, w *Write, by time.Duration) bool {
	return w.To < by && (w.Box == box || j.heard(&Read{Box: box, Span: Span{by, by}}, w))
}

// catchingUp reports whether a read was refused, for that stated reason, by a box that has lost its disk and
// has not since had 10 s in reach of each of a majority. What it once had may lie beyond a cut.
func (j *judge) catchingUp(r *Read) bool {
	if r.Status != http.StatusServiceUnavailable || r.Method != http.MethodHead && !strings.Contains(r.Note, "old or empty disk") {
		return false
	}
	return slices.ContainsFunc(j.Outages, func(loss Outage) bool {
		if loss.Box != r.Box || !loss.LosesDisk || loss.From > r.From {
			return false
		}
		reached := 0
		for box := range j.boxes {
			if j.firstSpell(r.Box, box, loss.To) <= r.From-VisibleIn {
				reached++
			}
		}
		return reached <= len(j.boxes)/2
	})
}
