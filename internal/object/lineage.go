package object

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// Lineages says which of a record's holders have a name on one box's word alone, and on whose. Each lineage is a tree.
// A holder takes its own word, and that of the boxes above it. Of each other branch it counts only one name.
// So a stolen holder is one copy, whomever it has named.
//
// Only the juniors are listed, in the order of their names. Every other name heads a lineage, and most often is all of it. A senior may be a vacancy: see lineagesOf.
// An earlier build reads only a box's first entry, and takes that for its head. So a junior's junior is listed twice: see With.
type Lineages []Junior

// A Junior is a holder, and the older name on whose word it stands.
type Junior struct {
	_           struct{} `cbor:",toarray"`
	Box, Senior roster.Box
}

// With gives the lineages with one more junior, whose name is the newest.
func (l Lineages) With(box, senior roster.Box) Lineages {
	l = slices.Clip(l)
	if l.IsJunior(senior) {
		l = append(l, Junior{Box: box, Senior: l.Of(senior)})
	}
	return append(l, Junior{Box: box, Senior: senior})
}

// Line lists a box, its senior, that one's senior, and so on.
func (l Lineages) Line(box roster.Box) []roster.Box {
	line := []roster.Box{box}
	for _, junior := range slices.Backward(l) { // a senior comes before its juniors
		if junior.Box == line[len(line)-1] {
			line = append(line, junior.Senior)
		}
	}
	return line
}

// Of is the head of a box's lineage, which may be the box itself, or a vacancy.
func (l Lineages) Of(box roster.Box) roster.Box {
	line := l.Line(box)
	return line[len(line)-1]
}

// IsJunior reports whether a box's name stands on another's word.
func (l Lineages) IsJunior(box roster.Box) bool { return l.Of(box) != box }

// Sharing lists those of the names that are of a box's lineage, in their order.
func (l Lineages) Sharing(names []roster.Box, box roster.Box) []roster.Box {
	return slices.DeleteFunc(slices.Clone(names), func(name roster.Box) bool { return l.Of(name) != l.Of(box) })
}

// Branch is the name that a holder counts a box as one with: the highest above it whose word the holder doesn't take, or else the box itself.
func (l Lineages) Branch(holder, box roster.Box) roster.Box {
	believed := l.Line(holder)
	branch := box
	for _, senior := range l.Line(box)[1:] {
		if !slices.Contains(believed, senior) {
			branch = senior
		}
	}
	return branch
}

// Seconded gives the lineages once a second holder has chosen a box too. It then stands on the word of
// the lowest box that is above both of its sponsors, or heads a lineage if there is none. Its juniors go with it.
func (l Lineages) Seconded(names []roster.Box, box, by roster.Box) Lineages {
	believed := l.Line(by)
	for _, senior := range l.Line(box)[1:] {
		if slices.Contains(believed, senior) {
			return l.Under(names, box, senior)
		}
	}
	return l.Under(names, box, box)
}

// Under gives the lineages once a box stands on the word of an older name, or on its own. Its juniors go with it.
func (l Lineages) Under(names []roster.Box, box, senior roster.Box) Lineages {
	return lineagesOf(names, func(name roster.Box) []roster.Box {
		line := l.Line(name)
		at := slices.Index(line, box)
		switch {
		case at < 0:
			return line
		case senior == box:
			return line[:at+1]
		}
		return slices.Concat(line[:at+1], l.Line(senior))
	})
}

// Among gives the lineages when only some names are left.
func (l Lineages) Among(names []roster.Box) Lineages { return lineagesOf(names, l.Line) }

// vacancyPrefix begins no box's name.
const vacancyPrefix = "/"

// lineagesOf makes lineages from each name's line. A senior that has gone leaves a vacancy for as long as several branches stand on its word.
// Without that a thief could split its branch by resigning. And if one of them took the place, the rest would take that one's word.
func lineagesOf(names []roster.Box, lineOf func(roster.Box) []roster.Box) (l Lineages) {
	places := map[roster.Box]roster.Box{}
	firstBranch := map[roster.Box]roster.Box{}
	for _, name := range names {
		places[name] = name
		line := lineOf(name)
		for i, senior := range line[1:] {
			if firstBranch[senior] == "" {
				firstBranch[senior] = line[i]
			} else if firstBranch[senior] != line[i] && places[senior] == "" {
				places[senior] = vacancyPrefix + name // a name opens the second branch of one senior at most
			}
		}
	}
	for _, name := range names {
		var above roster.Box
		for _, box := range slices.Backward(lineOf(name)) {
			place, isKept := places[box]
			if !isKept {
				continue
			}
			if above != "" && !l.IsJunior(place) {
				l = l.With(place, above)
			}
			above = place
		}
	}
	return l
}
