package judge

import (
	"net/http"
	"slices"
	"time"
)

// exact: an answer is a refusal, or has the bytes of the one publish that has its version.
func (j *judge) exact(r *Read) {
	if r.Status == 0 {
		return
	}
	j.require(Exact, r.Flaw == "" && r.Content != Foreign, r.From, "%v had bytes that nobody published, or a flaw: %s", r, r.Flaw)
	if r.Pinned != 0 && r.served() && r.Version != r.Pinned {
		j.require(Exact, false, r.From, "%v is another version", r)
	}
	if r.Content <= 0 {
		return
	}
	w := &j.Writes[r.Content-1]
	if w.Version == 0 {
		w.Version = r.Version
	}
	if w.Refused() || w.From > r.To || w.Version != r.Version {
		j.require(Exact, false, r.From, "%v had the bytes of %v", r, w)
	}
}

// forward: a client with any one kind of memory never sees a name go back.
func (j *judge) forward() {
	type viewer struct {
		client int
		name   string
	}
	seen := map[viewer]*Read{}
	for i := range j.Reads {
		r := &j.Reads[i]
		if r.Memory == Nothing || r.Pinned != 0 || !r.served() && r.Status != http.StatusNotFound {
			continue
		}
		key := viewer{r.Client, r.Name}
		if r.toldAbsent() {
			last := seen[key]
			j.require(Forward, last == nil || j.lastDeletion(r) >= last.Version, r.From, "%v came after %v", r, last)
			continue
		}
		if last := seen[key]; last != nil {
			j.require(Forward, r.Version >= last.Version, r.From, "%v came after %v", r, last)
			if r.Version < last.Version {
				continue
			}
		}
		// A 416 has no ETag, and shows no bytes.
		if r.Memory != ETag || r.Status != http.StatusRequestedRangeNotSatisfiable {
			seen[key] = r
		}
	}
}

// candid: whatever the faults, an answer that lacks a version acknowledged 10 s ago says that it is stale.
// And with no faults, the newest version isn't called stale.
func (j *judge) candid(r *Read) {
	// A service's 404 doesn't say which deletion it met, so it is judged only if there was none.
	absent := r.Status == http.StatusNotFound && (r.Method != Call || j.lastDeletion(r) == 0)
	if r.Pinned != 0 || r.Status == http.StatusRequestedRangeNotSatisfiable || !r.served() && !absent {
		return
	}
	var missed *Write
	superseded := false
	for _, w := range j.writes[r.Name] {
		if w.Acknowledged() && w.Version > r.Version && w.To+VisibleIn <= r.From {
			missed = w
		}
		superseded = superseded || !w.Refused() && w.From <= r.To && (w.Version == 0 || w.Version > r.Version)
	}
	if missed != nil {
		j.require(Candid, r.Stale, r.From, "%v is not marked stale, and lacks %v", r, missed)
	} else if r.Stale && !superseded && !j.besideThief(r) {
		// An election may follow the last fault, and then its news has to spread.
		j.require(Candid, !j.calm(Span{r.From - 2*VisibleIn, r.To}), r.From, "%v is marked stale for no reason", r)
	}
}

// visible: a box that has had 10 s to hear of a version, and can reach a copy, serves it or a newer one.
// So a cut-off box goes on serving what it had heard of.
func (j *judge) visible(r *Read) {
	during := Span{r.From - VisibleIn, r.To}
	if !j.reaches(r.Box, r.Box, during) {
		return
	}
	due := j.dueBelow(unknownVersion, r, during)
	switch {
	case due == nil:
	case j.thiefMayHide(r, due):
	case r.toldAbsent():
		j.require(Visible, j.lastDeletion(r) >= due.Version, r.From, "%v lacks %v", r, due)
	case r.Pinned != 0:
		j.require(Visible, r.served() && !r.Broken || j.catchingUp(r) || j.releasedAt(r.Pinned) <= r.To, r.From, "%v failed to get %v", r, due)
	case r.served() && !r.Broken || r.Status == http.StatusNotFound:
		j.require(Visible, r.Version >= due.Version, r.From, "%v lacks %v", r, due)
	default:
		j.refusal(r, due, during)
	}
}

// dueBelow is the newest version below a number that a read's box must know of and could have had, or nil.
func (j *judge) dueBelow(number uint64, r *Read, during Span) (due *Write) {
	for _, w := range slices.Backward(j.writes[r.Name]) {
		if w.Acknowledged() && w.Version != 0 && w.Version < number && w.To <= during.From && (due == nil || w.Version > due.Version) &&
			(r.Pinned == 0 || r.Pinned == w.Version) && j.heard(r, w) && (w.Kind != Put || j.copyWithin(r.Box, w, during)) {
			due = w
		}
	}
	return due
}

// mayFail reports whether a read may be refused or broken off, though the version due could be had.
// rulesOut says whether the client's cookie keeps a version from it. Nothing excuses a running box that hangs up without a word.
func (j *judge) mayFail(r *Read, due *Write, during Span, rulesOut func(*Read, *Write) bool) bool {
	hungUp := r.Status == 0 && r.To-r.From < VisibleIn // no client gives up sooner
	if r.Broken && j.releasedAt(r.Version) <= r.To {
		return true
	} else if j.calm(during) || hungUp {
		return false
	}
	// The client may have seen something newer, which a fault hides; and so may it hide the rest of a newer version.
	if r.Least > due.Version || r.Broken && r.Version > due.Version || r.Memory == Cookies && rulesOut(r, due) {
		return true
	}
	if j.serviceOutOfReach(r, during) || r.Confirmed && r.Status == http.StatusServiceUnavailable {
		return true
	}
	if !j.mayBeReplacedBy(r, due.Version) {
		return false
	}
	// Nothing from before a deletion stands in for a version that is out of reach. What came before a released version does.
	if slices.ContainsFunc(j.writes[r.Name], func(w *Write) bool { return w.From <= r.To && j.mayDelete(w, due.Version) }) {
		return true
	}
	if j.releasedAt(due.Version) > r.To {
		return false
	}
	older := j.dueBelow(due.Version, r, during)
	return older == nil || j.mayFail(r, older, during, rulesOut)
}

// mayDelete reports whether a write may have recorded a deletion at or above a version. A release does only if its target is the newest.
func (j *judge) mayDelete(w *Write, least uint64) bool {
	switch {
	case w.Kind == Put || w.Refused():
		return false
	case w.Acknowledged():
		return w.Version >= least
	}
	return w.Kind == Delete || !slices.ContainsFunc(j.writes[w.Name], func(later *Write) bool {
		return later.Acknowledged() && later.Version > w.Target && later.To < w.From
	})
}

// confirmed: whatever the faults, an answer to a publisher's signed read has every write that was acknowledged before it began.
func (j *judge) confirmed(r *Read) {
	if !r.Confirmed || !r.served() && r.Status != http.StatusNotFound {
		return
	}
	missed := slices.ContainsFunc(j.writes[r.Name], func(w *Write) bool { return w.Acknowledged() && w.Version > r.Version && w.To < r.From })
	j.require(Confirmed, !missed, r.From, "%v was signed by a publisher, and is not current", r)
}

// copyWithin reports whether a box could reach a floor copy throughout. A release is no excuse for an older version,
// unless it was of one that had been replaced, and there is a fault to hide the newer.
func (j *judge) copyWithin(box string, w *Write, during Span) bool {
	if parts := j.parts[w]; parts != nil {
		return !slices.ContainsFunc(parts, func(part *Write) bool { return !j.copyWithin(box, part, during) })
	}
	olderWillDo := j.releasedAt(w.Version) <= during.To && !j.calm(during) && j.mayBeReleasedAsOlder(w, during.To)
	reachable := func(h Holding, at time.Duration) bool {
		released := !h.Destroyed && h.Possible.To >= j.releasedAt(w.Version) && !olderWillDo && !j.mayHaveMoved(w, h)
		return h.Possible.From <= at && (at <= h.Possible.To || released) && !(h.Destroyed && h.Possible.To <= during.To) &&
			(released || h.Certain.To >= during.To || j.calm(during)) && j.reaches(box, h.Box, during)
	}
	for _, u := range j.repeats[w] {
		inReach := slices.ContainsFunc(j.holdings[w], func(h Holding) bool { return u.on(h.Box, during) && reachable(h, during.From) })
		if !inReach && !j.calm(during) {
			return false // the release may link this one
		}
	}
	return slices.ContainsFunc(j.holdings[w], func(h Holding) bool { return reachable(h, during.From) })
}

// mayBeReleasedAsOlder reports whether a version may have been released by then with no deletion, since a later put had replaced it.
func (j *judge) mayBeReleasedAsOlder(w *Write, by time.Duration) bool {
	return slices.ContainsFunc(j.writes[w.Name], func(release *Write) bool {
		return release.Target == w.Version && release.Kind == Release && !release.Refused() && release.From <= by && !j.mayDelete(release, 1)
	})
}

// mayHaveMoved reports whether a copy left a whole floor behind, before any release that is known to have taken effect.
func (j *judge) mayHaveMoved(w *Write, gone Holding) bool {
	at := gone.Possible.To
	var left []string
	for _, h := range j.holdings[w] {
		if h.Possible.has(at + time.Nanosecond) {
			left = append(left, h.Box)
		}
	}
	return Whole(left) && !slices.ContainsFunc(j.writes[w.Name], func(release *Write) bool {
		return release.Target == w.Version && release.Acknowledged() && release.From <= at
	})
}
