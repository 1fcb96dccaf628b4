package judge

import (
	"slices"
	"time"
)

// witnessLag is how long a holder may rely on a witness's word. A disk that is destroyed in that time may have been counted.
const witnessLag = 20 * time.Second

// floor follows a version from its acknowledgement until its release.
func (j *judge) floor(w *Write) {
	if w.Kind != Put || !w.Acknowledged() || j.parts[w] != nil {
		return
	}
	held := j.holdings[w]
	until := min(j.releasedAt(w.Version), j.End)
	// on lists the copies that may have been there at a time, or that the test had destroyed within lag of it.
	on := func(t, lag time.Duration) (boxes []string) {
		for _, h := range held {
			if h.Possible.has(t) || h.Destroyed && h.Possible.has(t-lag) || h.Destroyed && (Span{t - lag, t}).has(h.Possible.To) {
				boxes = append(boxes, h.Box)
			}
		}
		return boxes
	}
	if w.To < until {
		seen := on(w.To, w.To-w.From)
		j.require(Saved, Whole(seen) || Whole(append(seen, j.releasedDuringLook(w, until)...)), w.To, "%v had floor copies only on %v", w, on(w.To, 0))
	}
	for _, h := range held {
		gone := h.Possible.To + time.Nanosecond
		switch {
		case gone <= w.To || gone >= until:
		case !h.Destroyed && j.spareOn[spare{h.Write, h.Box}]: // a look can't tell which upload went, and dips can
		case !h.Destroyed:
			// Others that went between the same two looks are gone too, unless the test destroyed them.
			j.require(Placement, Whole(j.withThief(w, on(gone, witnessLag))), gone, "%s let go of %v, and left it only on %v", h.Box, w, on(gone, 0))
		default:
			j.repair(w, h, until, on)
		}
	}
}

type spare struct {
	write int
	box   string
}

// findSpares finds the uploads that were no release's file, though they had its bytes. A deploy uploads a file again
// when a try fails, and the first is collected in time. A spare is gone at the end, and another upload of the write has a whole floor.
// So does a box with a part, which is judged as its version's release begins.
func (j *judge) findSpares() {
	j.spares = map[string]bool{}
	j.spareOn = map[spare]bool{}
	type place struct{ upload, box string }
	last := map[place]Change{}
	uploadLeft := map[string][]string{}
	writeLeft := map[int]bool{}
	for _, c := range j.Changes {
		if w := &j.Writes[c.Write-1]; w.PartOf == 0 || c.At < j.releasedAt(w.Version) {
			last[place{c.Upload, c.Box}] = c
		}
	}
	for _, c := range last {
		if c.Came {
			uploadLeft[c.Upload] = append(uploadLeft[c.Upload], c.Box)
			writeLeft[c.Write] = writeLeft[c.Write] || Whole(uploadLeft[c.Upload])
		}
	}
	for _, c := range last {
		w := &j.Writes[c.Write-1]
		isSpare := isApp(w.Name) && uploadLeft[c.Upload] == nil || w.PartOf != 0 && !Whole(uploadLeft[c.Upload])
		if isSpare && writeLeft[c.Write] {
			j.spares[c.Upload] = true
			j.spareOn[spare{c.Write, c.Box}] = true
		}
	}
}

// dips replays the changes. Each time that a box deletes a copy, the rest must be a floor at that very moment.
func (j *judge) dips() {
	// until has, for each upload, how long each box's copy counts.
	until := map[string]map[string]time.Duration{}
	for _, c := range j.Changes {
		if until[c.Upload] == nil {
			until[c.Upload] = map[string]time.Duration{}
		}
		copies := until[c.Upload]
		w := &j.Writes[c.Write-1]
		switch {
		case c.Came:
			copies[c.Box] = Forever
		case copies[c.Box] != Forever: // it was no copy any more
		case c.Destroyed:
			copies[c.Box] = c.At + witnessLag
		default:
			delete(copies, c.Box)
			var left []string
			for box, end := range copies {
				if c.At <= end {
					left = append(left, box)
				}
			}
			if w.Acknowledged() && !j.spares[c.Upload] && c.At < j.releasedAt(w.Version) {
				j.require(Dipless, Whole(j.withThief(w, left)), c.At, "%s deleted %v at a moment when it was only on %v", c.Box, w, left)
			}
		}
	}
}

// releasedDuringLook lists the boxes that the look at a new version's copies reached only after its release. The kernel must have
// reported each one's copy before that look read the others, and its going only once the release had begun.
func (j *judge) releasedDuringLook(w *Write, released time.Duration) (boxes []string) {
	held := j.holdings[w]
	looked := w.To
	for _, h := range held {
		if h.Possible.has(w.To) {
			looked = max(looked, h.Certain.From)
		}
	}
	cameInTime := map[string]bool{}
	for _, c := range j.Changes {
		switch {
		case len(held) == 0 || c.Write != held[0].Write || slices.ContainsFunc(held, func(h Holding) bool { return h.Box == c.Box }):
		case c.Came:
			cameInTime[c.Box] = c.At <= looked
		case cameInTime[c.Box] && c.At >= released && released <= looked:
			boxes = append(boxes, c.Box)
		}
	}
	return boxes
}
