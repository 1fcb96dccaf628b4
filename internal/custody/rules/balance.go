package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// A copy is moved only to a box that is then emptier than its giver was, by both of these. They are about as wide as
	// the unevenness that Choose leaves, so a steady network moves next to nothing, and one whose disks are nearly empty nothing at all.
	leastGapPercent = 5
	mostOfGiver     = 0.85
	// outsiders is how many boxes may take a copy that has fallen out of the family. More even the disks better, in more copysets.
	outsiders = 4
	// maxBalanceTries bounds the copysets for which one pass seeks a box.
	maxBalanceTries = 512
)

// Ceiling is how full, in percent, a box may be after taking a copy from one whose floor has so many bytes.
// It is zero if that one has nothing to give. Each move lowers the fuller of two disks, so moves come to an end.
func Ceiling(floorBytes, limitBytes int64) (fillPercent int) {
	fill := 100 * min(1, float64(floorBytes)/float64(max(1, limitBytes)))
	return int(max(0, min(fill-leastGapPercent, fill*mostOfGiver)))
}

// CeilingAt turns a giver's Ceiling into one for a recipient, which may offer the floor more or less of its disk.
func (f *Family) CeilingAt(recipient, giver roster.Member, ceiling int) (fillPercent int) {
	return int(min(100*mostOfGiver, float64(ceiling)*(f.offered(recipient)/f.offered(giver))))
}

// Recipients lists the boxes that may take the giver's copy, beside two that stay, to even out the disks: those that make one
// of the family's copysets. If the version's own copyset is no longer one, as after much growth, a few outsiders follow.
// They depend on who stays and not on the version, so that moves make few new copysets.
func (f *Family) Recipients(giver roster.Box, staying []roster.Member) (recipients []roster.Member) {
	inFamily := false
	for i := range f.copysets {
		copyset := &f.copysets[i]
		first := placeIn(copyset, staying[0].Box)
		second := placeIn(copyset, staying[1].Box)
		if first < 0 || second < 0 {
			continue
		}
		const sumOfPlaces = 0 + 1 + 2
		third := copyset[sumOfPlaces-first-second]
		if third.Box == giver {
			inFamily = true
		} else if !shares(recipients, third, boxOf) {
			recipients = append(recipients, third)
		}
	}
	if inFamily {
		return recipients
	}
	others := slices.DeleteFunc(slices.Clone(f.members), func(m roster.Member) bool {
		return m.Box == giver || !f.admits(staying, m) || shares(recipients, m, boxOf)
	})
	return append(recipients, byDisk(others, keyOf(staying))[:min(len(others), outsiders)]...)
}

func placeIn(copyset *Copyset, box roster.Box) int {
	return slices.IndexFunc(copyset[:], func(m roster.Member) bool { return m.Box == box })
}

// Balance moves copysets from the fullest disks to much emptier ones, and from any that is over its size to wherever they fit.
// It leaves alone those that are moving already, or that demand has placed.
func (l Layout) Balance(sets []object.Copyset, f *Family) (plan []object.Assignment) {
	held := map[roster.Box][]object.Copyset{}
	for _, set := range sets {
		isAtRest := len(set.Former) == 0 && slices.Equal(set.Home, set.Holders) && Whole(l.staying(set.Holders))
		for _, m := range Members(set.Holders, l.Roster) {
			if isAtRest && set.Versions > 0 && l.mayGive(m, set) {
				held[m.Box] = append(held[m.Box], set)
			}
		}
	}
	byLoad := func(a, b roster.Member) int {
		load := func(m roster.Member) float64 { return float64(l.Fill[m.Box]) / (f.offered(m) * diskOf(m)) }
		return cmp.Compare(load(a), load(b))
	}
	givers := slices.Clone(f.members)
	for _, m := range givers {
		if l.Fill[m.Box] > capacity(m) { // the smallest first, so that little more goes than must
			slices.SortStableFunc(held[m.Box], func(a, b object.Copyset) int { return cmp.Compare(a.Bytes, b.Bytes) })
		}
	}
	moved := map[object.CopysetID]bool{}
	for range maxBalanceTries {
		givers = slices.DeleteFunc(givers, func(m roster.Member) bool { return len(held[m.Box]) == 0 || Ceiling(l.Fill[m.Box], capacity(m)) == 0 })
		if len(givers) == 0 {
			break
		}
		giver := slices.MaxFunc(givers, byLoad)
		set := held[giver.Box][0]
		held[giver.Box] = held[giver.Box][1:]
		takers := l.takers(set, giver, f)
		if moved[set.ID] || len(takers) == 0 || !l.mayGive(giver, set) {
			continue
		}
		holders := slices.Clone(set.Holders)
		holders[slices.Index(holders, giver.Box)] = slices.MinFunc(takers, byLoad).Box
		a := object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Home: holders, Holders: holders}
		l.charge(set, a)
		moved[set.ID] = true
		plan = append(plan, a)
	}
	return plan
}

func (l Layout) mayGive(m roster.Member, set object.Copyset) bool {
	return !set.Pinned || l.Fill[m.Box] > capacity(m)
}

// takers lists the boxes that would still be much emptier than the giver, with its copies of a copyset.
func (l Layout) takers(set object.Copyset, giver roster.Member, f *Family) []roster.Member {
	staying := slices.DeleteFunc(l.staying(set.Holders), func(m roster.Member) bool { return m.Box == giver.Box })
	if l.Fill[giver.Box] > capacity(giver) {
		return l.candidates(set, staying)
	}
	ceiling := Ceiling(l.Fill[giver.Box], capacity(giver))
	return slices.DeleteFunc(f.Recipients(giver.Box, staying), func(m roster.Member) bool {
		return m.Metered && !giver.Metered || !l.mayTake(m, set, staying) || l.Fill[m.Box]+set.Bytes > m.DiskBytes/100*int64(f.CeilingAt(m, giver, ceiling))
	})
}
