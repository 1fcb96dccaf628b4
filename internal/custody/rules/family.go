package rules

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// A Copyset is the first holders of a version.
type Copyset = [FloorBoxes]roster.Member

// A Family is the limited set of copysets from which first holders are drawn.
// Every box works out the same one from the roster, and a box that joins or leaves changes only a few copysets.
type Family struct {
	// members share the floor. The reserves, which are metered, take only what those can't.
	members, reserves []roster.Member
	// leaving are the boxes that are being drained.
	leaving  []roster.Member
	copysets []Copyset
	// largestFirst has the members by their capacity.
	largestFirst []roster.Member
	division
}

// NewFamily hashes the boxes onto a ring, each at as many points as its disk deserves, and at least one. Each point makes
// a copyset with the next boxes that are in other sites. That is three copysets for each box, and about a dozen co-holders to watch.
// More would give Choose more choice, and give boxes that fail together more chances to hold all of something.
func NewFamily(r *roster.Roster) *Family {
	f := &Family{members: slices.DeleteFunc(slices.Clone(r.Members()), func(m roster.Member) bool { return m.Draining })}
	f.leaving = slices.DeleteFunc(slices.Clone(r.Members()), func(m roster.Member) bool { return !m.Draining })
	if !Whole(f.members) {
		return f
	}
	f.largestFirst = slices.SortedFunc(slices.Values(f.members), func(a, b roster.Member) int { return cmp.Compare(capacity(b), capacity(a)) })
	f.setMeteredAside()
	f.division = divide(f.members)
	if slices.ContainsFunc(f.members, func(m roster.Member) bool { return m.Metered != f.members[0].Metered }) {
		return f // each floor needs a metered box, and is chosen one box at a time so as to have no more
	}
	type point struct {
		at  uint64
		box int
	}
	var ring []point
	for i, m := range f.members {
		// Each box rounds at a place of its own, so a change in the network's size moves few over the edge.
		for turn := range max(1, uint64(f.parts[m.Box]*float64(len(f.members))+uniform(m.Box, math.MaxUint64))) {
			ring = append(ring, point{roster.Score(m.Box, turn), i})
		}
	}
	slices.SortFunc(ring, func(a, b point) int { return cmp.Compare(a.at, b.at) })
	f.copysets = make([]Copyset, len(ring))
	for start := range ring {
		copyset := f.copysets[start][:0]
		for _, fits := range []func([]roster.Member, roster.Member) bool{f.admits, helps} {
			for step := 0; step < len(ring) && len(copyset) < FloorBoxes; step++ {
				if m := f.members[ring[(start+step)%len(ring)].box]; fits(copyset, m) {
					copyset = append(copyset, m)
				}
			}
		}
	}
	return f
}

// setMeteredAside makes reserves of the metered members, if the rest can make a floor.
func (f *Family) setMeteredAside() {
	unmetered := slices.DeleteFunc(slices.Clone(f.members), isMetered)
	if Whole(unmetered) && len(unmetered) < len(f.members) {
		f.reserves = slices.DeleteFunc(f.members, func(m roster.Member) bool { return !m.Metered })
		f.members = unmetered
	}
}

// Copysets lists the family. One that should hold more is listed more than once. Do not modify it.
func (f *Family) Copysets() []Copyset { return f.copysets }

// uniform is a box's Score, between 0 and 1.
func uniform(box roster.Box, key uint64) float64 {
	const fractionBits = 52 // of a float64
	return (float64(roster.Score(box, key)>>(64-fractionBits)) + 0.5) / (1 << fractionBits)
}

// byDisk sorts boxes by weighted rendezvous hashing: the chance of coming first is in proportion to the disk.
func byDisk(members []roster.Member, key uint64) []roster.Member {
	scores := make(map[roster.Box]float64, len(members))
	for _, m := range members {
		scores[m.Box] = diskScore(m, key)
	}
	slices.SortFunc(members, func(a, b roster.Member) int { return cmp.Compare(scores[b.Box], scores[a.Box]) })
	return members
}

func diskScore(m roster.Member, key uint64) float64 {
	return diskOf(m) / -math.Log(uniform(m.Box, key))
}

// keyOf is the same for the same boxes, in any order.
func keyOf(members []roster.Member) (key uint64) {
	for _, m := range members {
		key ^= roster.Score(m.Box, 0)
	}
	return key
}

// capacity takes a box that has not said how large its disk is to have room for anything.
func capacity(m roster.Member) int64 { return cmp.Or(m.DiskBytes, math.MaxInt64) }

// SmallestDisk is the least capacity of any member.
func (f *Family) SmallestDisk() int64 {
	if len(f.largestFirst) == 0 {
		return math.MaxInt64
	}
	return capacity(f.largestFirst[len(f.largestFirst)-1])
}

// MayFit reports whether the disks that are large enough for a version make a floor, leaving out some that are full.
func (f *Family) MayFit(bytes int64, full []roster.Member) bool {
	var floor []roster.Member
	for _, m := range f.largestFirst {
		if len(floor) == FloorBoxes || capacity(m) < bytes {
			break
		}
		if helps(floor, m) && !shares(full, m, boxOf) {
			floor = append(floor, m)
		}
	}
	return Whole(floor)
}
