package rules

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// planTries bounds the search for an order in which all copysets fit. Only a network that is nearly full needs more than one.
const planTries = 8

// Plan gives an assignment for each copyset that needs one, and can have one. Room goes first to those with the fewest holders
// left, then to those that the fewest boxes could take, and then to the largest. If some are crowded out by the others, it tries again with those ahead.
func (l Layout) Plan(sets []object.Copyset) (plan []object.Assignment) {
	type need struct {
		set                      object.Copyset
		left, places, crowdedOut int
	}
	l.shortfall = l.findShortfall()
	var needs []need
	for _, set := range sets {
		if l.NeedsHolders(set) {
			staying := l.staying(set.Holders)
			needs = append(needs, need{set: set, left: len(staying), places: len(l.candidates(set, staying))})
		}
	}
	if len(needs) == 0 {
		return nil
	}
	fill := maps.Clone(l.Fill)
	for range planTries {
		slices.SortStableFunc(needs, func(a, b need) int {
			return cmp.Or(a.left-b.left, b.crowdedOut-a.crowdedOut, a.places-b.places, cmp.Compare(b.set.Bytes, a.set.Bytes))
		})
		clear(l.Fill)
		maps.Copy(l.Fill, fill)
		plan = nil
		allFit := true
		for i, n := range needs {
			a, isChange := l.Assign(n.set, "")
			if isChange {
				plan = append(plan, a)
			} else if n.places > 0 && n.left < FloorBoxes {
				needs[i].crowdedOut++
				allFit = false
			}
		}
		if allFit {
			break
		}
	}
	return plan
}

// NeedsHolders reports whether a copyset is short of holders that are staying, or has a stand-in whose place may be due back.
func (l Layout) NeedsHolders(set object.Copyset) bool {
	if set.Versions == 0 {
		return false
	}
	for place, box := range set.Home {
		if box != set.Holders[place] && (!l.Silent[box] || l.isLeaving(box)) {
			return true
		}
	}
	return !Whole(l.staying(set.Holders))
}

func (l Layout) findShortfall() float64 {
	var needed, room float64
	for _, bytes := range l.Fill {
		needed += float64(bytes)
	}
	for _, m := range l.Roster.Members() {
		if !m.Draining && !l.Silent[m.Box] {
			room += float64(capacity(m))
		}
	}
	return max(0, needed/max(1, room)-1)
}

// IsLastCopy reports whether a copyset is down to one holder.
func (l Layout) IsLastCopy(set object.Copyset) bool { return len(l.staying(set.Holders)) == 1 }

// Split finds holders for single versions of a copyset that fits nowhere whole, up to so many and the smallest first.
func (l Layout) Split(set object.Copyset, files []object.FloorFile, most int) (plan []object.Assignment) {
	slices.SortFunc(files, func(a, b object.FloorFile) int { return cmp.Compare(a.Size, b.Size) })
	for _, f := range files[:min(len(files), most)] {
		set.Bytes = f.Size
		a, isChange := l.Assign(set, "")
		if !isChange {
			break
		}
		a.Only = f.Version
		plan = append(plan, a)
	}
	return plan
}
