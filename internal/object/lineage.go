package object

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// Lineages says which of a record's holders have a name on one box's word alone. Such a name is of its sponsor's lineage,
// and a holder counts only one name of each lineage but its own. So a stolen holder is one copy, whomever it has named.
//
// Only the juniors are listed. Every other name is the senior of a lineage, and most often all of it.
type Lineages []Junior

// A Junior is a holder, and the one of its lineage that has been named longest.
type Junior struct {
	_           struct{} `cbor:",toarray"`
	Box, Senior roster.Box
}

// GroupNames makes the Lineages in which those names are of one for which lineageOf gives the same.
func GroupNames(names []roster.Box, lineageOf func(roster.Box) roster.Box) (juniors Lineages) {
	for i, box := range names {
		senior := slices.IndexFunc(names, func(name roster.Box) bool { return lineageOf(name) == lineageOf(box) })
		if senior < i {
			juniors = append(juniors, Junior{Box: box, Senior: names[senior]})
		}
	}
	return juniors
}

// Of is the senior of a box's lineage, which may be the box itself.
func (l Lineages) Of(box roster.Box) roster.Box {
	for _, junior := range l {
		if junior.Box == box {
			return junior.Senior
		}
	}
	return box
}

// IsJunior reports whether another of a box's lineage has been named longer.
func (l Lineages) IsJunior(box roster.Box) bool { return l.Of(box) != box }

// Sharing lists those of the names that are of a box's lineage, in their order.
func (l Lineages) Sharing(names []roster.Box, box roster.Box) []roster.Box {
	return slices.DeleteFunc(slices.Clone(names), func(name roster.Box) bool { return l.Of(name) != l.Of(box) })
}
