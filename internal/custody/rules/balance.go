package rules

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

const (
	// A copy is moved only to a box that is then emptier than its giver was, by both of these. They are about as wide as
	// the unevenness that Choose leaves, so a steady network moves next to nothing, and one whose disks are nearly empty nothing at all.
	leastGapPercent = 5
	mostOfGiver     = 0.85
	// outsiders is how many boxes may take a copy that has fallen out of the family. More even the disks better, in more copysets.
	outsiders = 4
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
