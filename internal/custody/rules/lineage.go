package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// OnePerBranch divides reports into those that a holder counts, and the spares, which it does not.
// Of each branch of a lineage it counts the name that is surest of its copy, and among those the oldest.
// A box that has no name, and knows of none that it was recruited by, counts everything.
func OnePerBranch(reports []Report, names []roster.Box, lineages object.Lineages, holder roster.Box) (counted, spares []Report) {
	if !slices.Contains(names, holder) {
		return reports, nil
	}
	for _, r := range reports {
		speaksForBranch := func(other Report) bool {
			if lineages.Branch(holder, other.Box) != lineages.Branch(holder, r.Box) || other.Seconded {
				return false
			}
			return cmp.Or(
				before(other.CopyState.Vouches(), r.CopyState.Vouches()),
				before(other.CopyState.Has(), r.CopyState.Has()),
				before(other.CopyState.MayHave(), r.CopyState.MayHave()),
				cmp.Compare(slices.Index(names, other.Box), slices.Index(names, r.Box))) < 0
		}
		if !r.Seconded && slices.ContainsFunc(reports, speaksForBranch) {
			spares = append(spares, r)
		} else {
			counted = append(counted, r)
		}
	}
	return counted, spares
}

// IsSpare reports whether a box vouches for a copy that this one doesn't count.
func (s Situation) IsSpare(box roster.Box) bool {
	return slices.ContainsFunc(s.Spares, func(r Report) bool { return r.Box == box && r.CopyState.Vouches() })
}

// isOneOfSeveral reports whether a box is among several names of one branch.
// Its name must then not make it a likelier recruit, or the holder at its head could choose for this one.
func (s Situation) isOneOfSeveral(box roster.Box) bool {
	return s.countsAsOneWith(s.Self, box, s.Names)
}

// countsAsOneWith reports whether a holder has a box in one branch with any other of some boxes.
func (s Situation) countsAsOneWith(holder, box roster.Box, boxes []roster.Box) bool {
	return slices.ContainsFunc(boxes, func(other roster.Box) bool {
		return other != box && s.Lineages.Branch(holder, other) == s.Lineages.Branch(holder, box)
	})
}

// isCountedBeside reports whether each of some holders would count a box as well as the rest of them.
func (s Situation) isCountedBeside(holders []roster.Member, box roster.Box) bool {
	boxes := Boxes(holders)
	return !slices.ContainsFunc(boxes, func(holder roster.Box) bool { return s.countsAsOneWith(holder, box, boxes) })
}

// IsDisputed reports whether this box is one holder's choice for the third copy, while another holder has chosen another box.
// Neither may take the other's word, so both copies would stay for good.
func (s Situation) IsDisputed(p Plan) bool {
	older := s.Names[:max(0, slices.Index(s.Names, s.Self))]
	staying := Boxes(p.Staying)
	olderStaying := slices.DeleteFunc(slices.Clone(staying), func(box roster.Box) bool { return !slices.Contains(older, box) })
	isSpareToAnother := slices.ContainsFunc(staying, func(holder roster.Box) bool { return s.countsAsOneWith(holder, s.Self, olderStaying) })
	hasRival := slices.ContainsFunc(s.Spares, func(r Report) bool { return r.CopyState.Vouches() })
	return p.Action == Rest && isSpareToAnother && hasRival
}

// Lot lists, best first, the boxes that have a better right than this one to a disputed copy. The order depends only on the
// version and the roster, so both sides come to the same box, and a stolen one is no likelier to be it than any other.
// A rival that is not in the version's sample comes after all that are, or a thief would name its luckiest box.
func (s Situation) Lot(r *roster.Roster, staying []roster.Member) []roster.Member {
	staying = slices.DeleteFunc(slices.Clone(staying), func(m roster.Member) bool { return m.Box == s.Self })
	self := s.reportOf(s.Self).Member
	key := uint64(s.Version)
	drawn := byDisk(Sample(r, key, sampledBoxes), key)
	sides := []roster.Member{self}
	for _, spare := range s.Spares {
		sides = append(sides, spare.Member)
	}
	undrawn := slices.DeleteFunc(sides, func(m roster.Member) bool { return shares(drawn, m, boxOf) })
	order := slices.Concat(drawn, byDisk(undrawn, key))
	better := order[:slices.Index(Boxes(order), self.Box)]
	holding := s.where(func(r Report) bool { return r.CopyState.MayHave() })
	return slices.DeleteFunc(better, func(m roster.Member) bool { return m.Draining || !helps(staying, m) || shares(holding, m, boxOf) })
}
