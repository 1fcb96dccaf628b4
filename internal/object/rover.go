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
