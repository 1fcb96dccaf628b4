package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// familyRings sets the family's size: this many trios for each box, which then has about four
// times as many fellows to watch. More rings give Choose more choice, and give boxes that
// fail together more chances to hold all of something.
const familyRings = 3

// A Trio is the first holders of a version.
type Trio = [FloorBoxes]roster.Member

// A Family is the limited set of trios (copysets) from which first holders are drawn.
// Every box works out the same one from the roster, and a box that joins or leaves changes only a few trios.
type Family struct {
	members []roster.Member
	trios   []Trio
	// shares is each site's share of the boxes, which stands for its share of the readers.
	shares map[roster.Site]float64
}

// NewFamily shuffles the boxes into rings. Each box makes a trio with the next boxes on a ring that are in other sites.
func NewFamily(r *roster.Roster) *Family {
	f := &Family{members: slices.DeleteFunc(slices.Clone(r.Members()), func(m roster.Member) bool { return m.Draining })}
	if !Whole(f.members) {
		return f
	}
	f.shares = map[roster.Site]float64{}
	for _, m := range f.members {
		f.shares[m.Site] += 1 / float64(len(f.members))
	}
	ring := slices.Clone(f.members)
	for turn := range uint64(familyRings) {
		slices.SortFunc(ring, func(a, b roster.Member) int {
			return cmp.Compare(roster.Score(a.Box, turn), roster.Score(b.Box, turn))
		})
		for start := range ring {
			f.trios = append(f.trios, trioAt(ring, start))
		}
	}
	return f
}

// Trios lists the family. Do not modify it.
func (f *Family) Trios() []Trio { return f.trios }

func trioAt(ring []roster.Member, start int) Trio {
	trio := []roster.Member{ring[start]}
	for _, newSitesOnly := range []bool{true, false} {
		for step := 1; step < len(ring) && len(trio) < FloorBoxes; step++ {
			m := ring[(start+step)%len(ring)]
			if helps(trio, m) && !(newSitesOnly && shares(trio, m, siteOf)) {
				trio = append(trio, m)
			}
		}
	}
	return Trio(trio)
}
