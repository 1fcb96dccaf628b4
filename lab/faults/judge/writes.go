package judge

import (
	"cmp"
	"net/http"
	"slices"
)

// order: no number is given twice, and a write that was acknowledged before another began has the lower.
func (j *judge) order() {
	var numbered []*Write
	for i := range j.Writes {
		w := &j.Writes[i]
		j.require(Exact, w.Flaw == "", w.From, "%v had a flaw: %s", w, w.Flaw)
		if w.Version != 0 && !w.Refused() && w.PartOf == 0 {
			numbered = append(numbered, w)
		}
	}
	slices.SortFunc(numbered, func(a, b *Write) int { return cmp.Compare(a.Version, b.Version) })
	var lastBegun *Write // of those with lower numbers
	for i, w := range numbered {
		if i > 0 {
			j.require(Ordered, numbered[i-1].Version != w.Version, w.From, "%v has the number of %v", w, numbered[i-1])
			j.require(Ordered, !w.Acknowledged() || w.To >= lastBegun.From, w.From, "%v ended before %v began", w, lastBegun)
		}
		if i == 0 || w.From > lastBegun.From {
			lastBegun = w
		}
	}
}

// condition: a conditional write takes effect only if its condition held at its place in the order,
// and gets 412 only if there was a moment at which it may not have.
func (j *judge) condition(w *Write) {
	if w.IfMatch == 0 && !w.IfAbsent {
		return
	}
	var before *Write // the last that is known to come before it
	var others []*Write
	for _, o := range j.writes[w.Name] {
		if o == w || o.Refused() {
			continue
		}
		others = append(others, o)
		precedes := o.Version < w.Version || w.Version == 0 && o.Acknowledged() && o.To < w.From
		if o.Version != 0 && precedes && (before == nil || o.Version > before.Version) {
			before = o
		}
	}
	// since reports whether a write may have come between a version and this one.
	since := func(version uint64, match func(*Write) bool) bool {
		return slices.ContainsFunc(others, func(o *Write) bool {
			return match(o) && (o.Version > version && w.Version == 0 || o.Version == 0 && !o.Acknowledged()) && (o.From <= w.To || !w.Acknowledged())
		})
	}
	puts := func(o *Write) bool { return o.Kind == Put }
	deletes := func(o *Write) bool { return o.Kind != Put }
	present := before != nil && before.Kind == Put
	switch failed := w.Status == http.StatusPreconditionFailed; {
	case failed && w.IfAbsent:
		j.require(Ordered, present || since(versionOf(before), puts), w.From, "%v was told that the name exists, after %v", w, before)
	case failed:
		j.require(Ordered, since(w.IfMatch, func(o *Write) bool { return o.From <= w.To }) || j.releasedAt(w.IfMatch) <= w.To,
			w.From, "%v was told that version %d is not the newest", w, w.IfMatch)
	case w.Version == 0:
	case w.IfAbsent:
		j.require(Ordered, !present || since(before.Version, deletes) || j.releasedAt(before.Version) <= w.To, w.From,
			"%v required an absent name, and came after %v", w, before)
	default:
		j.require(Ordered, versionOf(before) <= w.IfMatch && w.IfMatch < w.Version, w.From,
			"%v required version %d, and came after %v", w, w.IfMatch, before)
	}
}

func versionOf(w *Write) uint64 {
	if w == nil {
		return 0
	}
	return w.Version
}
