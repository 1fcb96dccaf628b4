package judge

import (
	"maps"
	"slices"
)

// An upload is the copies of one attempt to send a write's bytes: for each box, when it had one.
type upload map[string][]Span

// findRepeats finds the files of deploys that were saved more than once, as when the answer to the first upload was lost.
// A release links one of them, and a box serves no other, though the bytes are the same. The record doesn't say which,
// but it can't be one that was collected, or one that never had a floor.
func (j *judge) findRepeats() {
	all := map[*Write]map[string]upload{}
	for _, c := range j.Changes {
		w := &j.Writes[c.Write-1]
		if !isApp(w.Name) && w.PartOf == 0 || j.spares[c.Upload] {
			continue
		}
		if all[w] == nil {
			all[w] = map[string]upload{}
		}
		if all[w][c.Upload] == nil {
			all[w][c.Upload] = upload{}
		}
		all[w][c.Upload].enter(c)
	}
	j.repeats = map[*Write][]upload{}
	for w, uploads := range all {
		if len(uploads) > 1 {
			j.repeats[w] = slices.DeleteFunc(slices.Collect(maps.Values(uploads)), upload.neverSaved)
		}
	}
}

func (u upload) enter(c Change) {
	spans := u[c.Box]
	held := len(spans) > 0 && spans[len(spans)-1].To == Forever
	if c.Came && !held {
		u[c.Box] = append(spans, Span{c.At, Forever})
	} else if !c.Came && held {
		spans[len(spans)-1].To = c.At
	}
}

func (u upload) neverSaved() bool { return !Whole(slices.Collect(maps.Keys(u))) }

// on reports whether a box had a copy throughout.
func (u upload) on(box string, during Span) bool {
	return slices.ContainsFunc(u[box], func(s Span) bool { return s.has(during.From) && s.has(during.To) })
}
