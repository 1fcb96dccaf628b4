package object

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// Nothing can check an ordinary box's claim of demand. If every floor copy followed one, three stolen boxes could draw all three.
// So only one name's copy does, the rover's, and a record marks the names that may have come that way.

// firstRoverPlace is that of a publish's last holder. The names after it are stand-ins, or the destinations of moves.
const firstRoverPlace = 3

// KnowsDrawn is false of a record that was last renamed on a build, or under a leader, that keeps no marks.
func (r *Record) KnowsDrawn() bool { return len(r.Drawn) > 0 || r.NamedAt == 0 }

// MayBeDrawn lists the marked Holders, in their order. With no marks to go by it is the third name.
func (r *Record) MayBeDrawn() []roster.Box {
	if len(r.Drawn) > 0 || len(r.Holders) == 0 {
		return r.Drawn
	}
	return []roster.Box{r.Holders[min(firstRoverPlace, len(r.Holders))-1]}
}

// Rover is the newest of those names.
func (r *Record) Rover() roster.Box {
	marked := r.MayBeDrawn()
	if len(marked) == 0 {
		return ""
	}
	return marked[len(marked)-1]
}

// MayRelieveRover reports whether a holder may take over from a rover that is silent. That one may be stolen, and come back. So the holder
// must be below it, or go there, and the two count as one. It must be the newer, like any junior, and may not leave another lineage that way.
func (r *Record) MayRelieveRover(box roster.Box) bool {
	isNewer := slices.Index(r.Holders, box) > slices.Index(r.Holders, r.Rover())
	return isNewer && (!r.Lineages.IsJunior(box) || r.IsBelowRover(box))
}

// IsBelowRover reports whether a holder's name stands on the rover's word, as that of a move's destination does.
func (r *Record) IsBelowRover(box roster.Box) bool {
	return slices.Contains(r.Lineages.Line(box)[1:], r.Rover())
}

// MayMakeWay lists, best first, the holders that may hand their copy to a box of their own choice if the rover is silent, so that there is
// a name new enough to take over from it. There are none if a newer name is in reach, or so few older ones that a stand-in will come.
//
// First come the marked names of the rover's lineage, whose successors inherit the mark. Then come those that are all of their lineage,
// whose successors will head one. Either way a claim decides only that a copy moves, and not where.
func (r *Record) MayMakeWay(inReach func(roster.Box) bool) []roster.Box {
	place := slices.Index(r.Holders, r.Rover())
	if place < 0 || slices.ContainsFunc(r.Holders[place+1:], inReach) {
		return nil
	}
	older := slices.DeleteFunc(slices.Clone(r.Holders[:place]), func(box roster.Box) bool { return !inReach(box) })
	if len(older) < firstRoverPlace {
		return nil
	}
	var marked, alone []roster.Box
	for _, box := range slices.Backward(older) {
		kin := r.Lineages.Sharing(r.Holders, box)
		if len(kin) == 1 {
			alone = append(alone, box)
		} else if slices.Contains(kin, r.Rover()) && slices.Contains(r.Drawn, box) {
			marked = append(marked, box)
		}
	}
	return append(marked, alone...)
}
