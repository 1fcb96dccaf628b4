package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// OnePerLineage divides reports into those that a holder in one lineage counts, and the spares, which it does not.
// Of every other lineage it counts the name that is surest of its copy, and among those the oldest.
// A box that has no lineage, and knows of none that it was recruited for, counts everything.
func OnePerLineage(reports []Report, names []roster.Box, lineages object.Lineages, own roster.Box) (counted, spares []Report) {
	if !slices.Contains(names, own) {
		return reports, nil
	}
	for _, r := range reports {
		speaksForLineage := func(other Report) bool {
			if lineages.Of(other.Box) != lineages.Of(r.Box) || other.Seconded {
				return false
			}
			return cmp.Or(
				before(other.CopyState.Vouches(), r.CopyState.Vouches()),
				before(other.CopyState.Has(), r.CopyState.Has()),
				before(other.CopyState.MayHave(), r.CopyState.MayHave()),
				cmp.Compare(slices.Index(names, other.Box), slices.Index(names, r.Box))) < 0
		}
		if lineages.Of(r.Box) != lineages.Of(own) && !r.Seconded && slices.ContainsFunc(reports, speaksForLineage) {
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

// isOneOfSeveral reports whether a box is among several names of another holder's lineage.
// Its name must then not make it a likelier recruit, or that holder could choose for this one.
func (s Situation) isOneOfSeveral(box roster.Box) bool {
	return s.Lineages.Of(box) != s.Lineages.Of(s.Self) && len(s.Lineages.Sharing(s.Names, box)) > 1
}

// IsDisputed reports whether this box is one holder's choice for the third copy, while another holder has chosen another box.
// Neither may take the other's word, so both copies would stay for good.
func (s Situation) IsDisputed(p Plan) bool {
	older := s.Names[:max(0, slices.Index(s.Names, s.Self))]
	standsWithSenior := slices.ContainsFunc(p.Staying, func(m roster.Member) bool {
		return slices.Contains(older, m.Box) && s.Lineages.Of(m.Box) == s.Lineages.Of(s.Self)
	})
	hasRival := slices.ContainsFunc(s.Spares, func(r Report) bool { return r.CopyState.Vouches() })
	return p.Action == Rest && standsWithSenior && hasRival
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
