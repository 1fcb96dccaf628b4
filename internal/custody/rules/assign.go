package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// sampledBoxes is how many boxes from anywhere are considered for a copyset. It is enough to find room in a new site.
	sampledBoxes = 64
	// fillSteps is how finely disks are told apart by their fill. Boxes whose catalogues differ a little then choose alike.
	fillSteps = 20
	// A box counts as so many steps fuller if it is a site-mate of an ordinary box that is missing, since boxes that stand together are stolen
	// together; if it is in a holder's site; or if its disk is standInRatio times smaller than all of the holders'.
	missingSitePrice = 2
	sameSitePrice    = 3
	smallDiskPrice   = 4
	standInRatio     = 4
	// One part in lastCopiesShare of such a disk is kept for copysets that are down to one holder. Any large box's repair could fill it.
	lastCopiesShare = 10
	// Where not all third copies fit anyway, every disk keeps as much as is lacking beyond leastShortfall, up to that part. So a repair that nearly fits is not held back.
	leastShortfall = 1.0 / 32
)

// A Layout is what holders are chosen by. All of it but Unwilling and Reluctant comes from the catalogue, so no ordinary box has a say.
type Layout struct {
	Roster *roster.Roster
	// Fill is the room that each box's copysets take. Assign and Balance keep it up to date.
	Fill map[roster.Box]int64
	// Silent boxes are stood in for until they return.
	Silent map[roster.Box]bool
	// Unwilling, if set, says which boxes are to be given nothing more, and Reluctant which are to stand in only if no other can.
	Unwilling, Reluctant func(roster.Box) bool
	// shortfall is set by Plan: how much more room three copies of everything would take than the staying boxes have, as a share of that.
	shortfall float64
}

// FillOf adds up, for each box, the room that the copysets take of which it is a holder.
func FillOf(sets []object.Copyset) map[roster.Box]int64 {
	fill := map[roster.Box]int64{}
	for _, set := range sets {
		for _, box := range set.Holders {
			fill[box] += set.Bytes
		}
	}
	return fill
}

// Sample picks up to n boxes, spread evenly over the roster and so over its sites. Every box gets the same for the same key,
// at a cost that does not depend on the size of the roster.
func Sample(r *roster.Roster, key uint64, n int) []roster.Member {
	return sampleOf(r.Members(), key, n)
}

func sampleOf(all []roster.Member, key uint64, n int) []roster.Member {
	sample := make([]roster.Member, min(n, len(all)))
	for i := range sample {
		first := int(roster.Score("sample", key) % uint64(len(all)))
		sample[i] = all[(first+i*len(all)/len(sample))%len(all)]
	}
	return sample
}

// Members lists those of some boxes that are enrolled, in the same order.
func Members(boxes []roster.Box, r *roster.Roster) (members []roster.Member) {
	for _, box := range boxes {
		m, isEnrolled := r.Lookup(box)
		if isEnrolled {
			members = append(members, m)
		}
	}
	return members
}

// isLeaving reports whether a box is being drained, or has left the roster.
func (l Layout) isLeaving(box roster.Box) bool {
	m, isEnrolled := l.Roster.Lookup(box)
	return !isEnrolled || m.Draining
}

// staying lists those of some boxes that can be counted on.
func (l Layout) staying(boxes []roster.Box) []roster.Member {
	return slices.DeleteFunc(Members(boxes, l.Roster), func(m roster.Member) bool { return m.Draining || l.Silent[m.Box] })
}

// Assign says who should hold a copyset, and whether that is a change. A silent box has a stand-in until it returns. One that is leaving,
// or has given the copyset up, is replaced for good. Either keeps its place if no box can take it.
func (l Layout) Assign(set object.Copyset, givenUpBy roster.Box) (a object.Assignment, isChange bool) {
	a = object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Home: slices.Clone(set.Home), Holders: slices.Clone(set.Holders)}
	var floor []roster.Member
	var vacant []int
	for place := range FloorBoxes {
		var options []roster.Member
		if place < len(set.Holders) {
			options = l.staying([]roster.Box{set.Home[place], set.Holders[place]})
		}
		best := slices.IndexFunc(options, func(m roster.Member) bool {
			return m.Box != givenUpBy && helps(floor, m) && (m.Box == set.Holders[place] || l.hasRoom(m, set))
		})
		if best < 0 {
			vacant = append(vacant, place)
			continue
		}
		floor = append(floor, options[best])
		a.Holders[place] = options[best].Box
	}
	for _, place := range vacant {
		m, found := l.standIn(set, floor)
		switch {
		case !found:
			continue
		case place < len(set.Holders):
			a.Holders[place] = m.Box
		default:
			a.Holders = append(a.Holders, m.Box)
			a.Home = append(a.Home, m.Box)
		}
		floor = append(floor, m)
	}
	for place, box := range a.Home {
		if !l.Silent[box] || l.isLeaving(box) {
			a.Home[place] = a.Holders[place]
		}
	}
	l.charge(set, a)
	return a, !slices.Equal(a.Home, set.Home) || !slices.Equal(a.Holders, set.Holders)
}

// StandIns lists the boxes that Assign would add for a copyset's silent holders. It leaves Fill as it is, so that
// holders who each know only their own copysets choose alike.
func (l Layout) StandIns(set object.Copyset) []roster.Box {
	set.Home = set.Holders
	a, _ := l.Assign(set, "")
	l.charge(set.After(a, 0), object.Assignment{Holders: set.Holders})
	return slices.DeleteFunc(a.Holders, func(box roster.Box) bool { return slices.Contains(set.Holders, box) })
}

// LikelyStandIns lists, for a reader that hears none of a copyset's holders, the boxes that any one of
// them would have chosen while it was the last.
func (l Layout) LikelyStandIns(set object.Copyset) (boxes []roster.Box) {
	for _, last := range set.Holders {
		l.Silent = map[roster.Box]bool{}
		for _, box := range set.Holders {
			l.Silent[box] = box != last
		}
		boxes = append(boxes, l.StandIns(set)...)
	}
	slices.Sort(boxes)
	return slices.Compact(boxes)
}

// PossibleStandIns lists every box that any choice of a copyset's stand-ins could fall on. The order is always the same.
func PossibleStandIns(r *roster.Roster, set object.Copyset) (boxes []roster.Box) {
	key := uint64(set.ID)
	for _, m := range slices.Concat(Members(set.Former, r), sampleOf(r.Unmetered(), key, sampledBoxes), Sample(r, key, sampledBoxes)) {
		if !slices.Contains(boxes, m.Box) {
			boxes = append(boxes, m.Box)
		}
	}
	return boxes
}

// ConsidersAll reports whether a network is so small that every box is considered as a stand-in.
func ConsidersAll(r *roster.Roster) bool { return len(r.Members()) <= sampledBoxes }

// IsMoving reports whether a box that answers has yet to let go of a copyset that is not pinned.
func (l Layout) IsMoving(set object.Copyset) bool {
	return set.Versions > 0 && !set.Pinned && len(l.staying(set.Former)) > 0
}

func (l Layout) charge(set object.Copyset, a object.Assignment) {
	for _, box := range set.Holders {
		l.Fill[box] -= set.Bytes
	}
	for _, box := range a.Holders {
		l.Fill[box] += set.Bytes
	}
}

func (l Layout) hasRoom(m roster.Member, set object.Copyset) bool {
	return l.Fill[m.Box]+set.Bytes <= capacity(m)
}

// mayTake reports whether a box could join those who are staying with a copyset.
func (l Layout) mayTake(m roster.Member, set object.Copyset, staying []roster.Member) bool {
	hasPlace := slices.Contains(set.Holders, m.Box) || slices.Contains(set.Home, m.Box)
	isUnfit := m.Draining || l.Silent[m.Box] || l.Unwilling != nil && l.Unwilling(m.Box)
	return !hasPlace && !isUnfit && helps(staying, m) && l.hasRoom(m, set) && !l.takesRoomOfLastCopies(m, set, staying)
}

// takesRoomOfLastCopies reports whether a stand-in's third copies would leave too little of its disk.
func (l Layout) takesRoomOfLastCopies(m roster.Member, set object.Copyset, staying []roster.Member) bool {
	isNearlyFull := l.Fill[m.Box]+set.Bytes > capacity(m)-capacity(m)/lastCopiesShare
	mayReturn := func(box roster.Box) bool { return l.Silent[box] && !l.isLeaving(box) }
	keptShare := min(l.shortfall-leastShortfall, 1.0/lastCopiesShare)
	takesKeptShare := float64(l.Fill[m.Box]+set.Bytes) > (1-keptShare)*float64(capacity(m))
	return len(staying) > 1 && (takesKeptShare || isNearlyFull && isSmallBeside(staying, m) && slices.ContainsFunc(set.Holders, mayReturn))
}

func isSmallBeside(holders []roster.Member, m roster.Member) bool {
	return !slices.ContainsFunc(holders, func(holder roster.Member) bool { return diskOf(holder) <= standInRatio*diskOf(m) })
}

// preferredFormer lists the former holders that are first in line. Where demand has placed a copyset, those are only the
// trusted ones: thieves can pass the rover's place along, and would then be given the other two.
func (l Layout) preferredFormer(set object.Copyset) []roster.Member {
	return slices.DeleteFunc(Members(set.Former, l.Roster), func(m roster.Member) bool { return set.Pinned && !m.Trusted })
}

// candidates are those former holders and a sample of all boxes, as far as they may take the copyset.
// They include metered boxes only if there is no other.
func (l Layout) candidates(set object.Copyset, staying []roster.Member) []roster.Member {
	among := func(members []roster.Member) []roster.Member {
		all := append(l.preferredFormer(set), sampleOf(members, uint64(set.ID), sampledBoxes)...)
		return slices.DeleteFunc(all, func(m roster.Member) bool { return !l.mayTake(m, set, staying) })
	}
	unmetered := slices.DeleteFunc(among(l.Roster.Unmetered()), isMetered)
	if len(unmetered) > 0 {
		return unmetered
	}
	return among(l.Roster.Members())
}

// WithoutReluctant is the layout in which those boxes are unwilling. The two share their Fill.
func (l Layout) WithoutReluctant() Layout {
	strict := l
	strict.Reluctant = nil
	strict.Unwilling = func(box roster.Box) bool { return l.Reluctant(box) || l.Unwilling != nil && l.Unwilling(box) }
	return strict
}

// standIn prefers a former holder, which may still have the copies, and then the emptiest disk.
func (l Layout) standIn(set object.Copyset, staying []roster.Member) (roster.Member, bool) {
	if l.Reluctant != nil {
		m, found := l.WithoutReluctant().standIn(set, staying)
		if found {
			return m, true
		}
	}
	options := l.candidates(set, staying)
	if len(options) == 0 {
		return roster.Member{}, false
	}
	missing := slices.DeleteFunc(Members(set.Names(), l.Roster), func(m roster.Member) bool { return m.Trusted || !l.Silent[m.Box] })
	price := func(m roster.Member) int64 {
		steps := (l.Fill[m.Box] + set.Bytes) * fillSteps / capacity(m)
		if shares(missing, m, siteOf) {
			steps += missingSitePrice
		}
		if shares(staying, m, siteOf) {
			steps += sameSitePrice
		}
		if isSmallBeside(staying, m) {
			steps += smallDiskPrice
		}
		return steps
	}
	former := Boxes(l.preferredFormer(set))
	return slices.MinFunc(options, func(a, b roster.Member) int {
		return cmp.Or(
			before(slices.Contains(former, a.Box), slices.Contains(former, b.Box)),
			cmp.Compare(price(a), price(b)),
			cmp.Compare(diskScore(b, uint64(set.ID)), diskScore(a, uint64(set.ID))))
	}), true
}

// Stranded plans the drain of a box, and gives the bytes of its copysets for which no other box has room. Silent boxes have none.
// It also says whether the rest would still make a floor.
func Stranded(sets []object.Copyset, r *roster.Roster, box roster.Box, silent map[roster.Box]bool) (bytes int64, leavesAFloor bool) {
	leaving, _ := r.Lookup(box)
	leaving.Box = box
	leaving.Draining = true
	l := Layout{Roster: r.Replace([]roster.Box{box}, []roster.Member{leaving}), Fill: FillOf(sets), Silent: silent}
	l.Plan(sets)
	return l.Fill[box], Whole(l.staying(Boxes(r.Members())))
}

// Move gives the assignment by which one holder hands its copy of a version to another box.
//
// Nothing can check an ordinary box's claim of demand. If every copy followed one, three stolen boxes could draw all three.
// So only the rover's does, and whoever takes its place is the rover next.
func Move(set object.Copyset, v object.Version, from roster.Box, to roster.Member, r *roster.Roster) (a object.Assignment, allowed bool) {
	place := slices.Index(set.Holders, from)
	giver, _ := r.Lookup(from)
	needsRover := !to.Trusted && !giver.Trusted // a trusted giver keeps to the rule by itself
	if place < 0 || to.Draining || to.Metered || needsRover && from != object.Rover(set.Holders) {
		return a, false
	}
	holders := slices.Clone(set.Holders)
	holders[place] = to.Box
	a = object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Home: holders, Holders: holders, Only: v}
	return a, Whole(Members(holders, r))
}
