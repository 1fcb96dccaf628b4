package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A large version refers to its parts, as any version does to its compressed variants, so they are
// erased with it. Until then it counts toward its bucket's quota in their place, so that it can
// make way as one.

// checkParts refuses a large version unless its manifest is whole: each part is one of its name's,
// comes once, and is held by its staging alone.
func (s *step) checkParts(r *object.Record) object.Reason {
	if s.Format < Format6 {
		return object.Malformed
	}
	isListed := map[object.Version]bool{}
	own, hasSlot := s.slotOf(r)
	mustHold := s.Format >= Format7 && hasSlot && !r.Staged // a staged version's slot is in a deploy
	var size int64
	for _, part := range r.Manifest.Parts() {
		file := s.recordRow(part.Version)
		references, _ := get[int](&s.View, staged, nameKey(file.Name, part.Version))
		isItsPart := file.Name.IsPart() && file.Name.Whole() == r.Name && file.Size == part.Size
		if !isItsPart || references != 1 || isListed[part.Version] || mustHold && !s.holdsPart(own, &file) {
			return object.NotFound
		}
		isListed[part.Version] = true
		size += part.Size
	}
	if size != r.Size || size == 0 {
		return object.Malformed
	}
	return 0
}

// holdsPart reports whether a staging has a part, whose label begins with its place.
func (s *step) holdsPart(k stagingKey, part *object.Record) bool {
	place, _ := part.Name.Place()
	return slices.ContainsFunc(firstRows(&s.View, stagings, k.members()+place.String(), "", anyCount), func(row keyedRow) bool {
		return decode[object.Version](row.value) == part.Version
	})
}

// claimParts follows the storing of a record.
func (s *step) claimParts(r *object.Record) {
	for _, part := range r.Manifest.Parts() {
		file := s.recordRow(part.Version)
		s.refer(file.Name, part.Version)
		s.count(file, -1)
	}
}

// giveUpParts undoes claimParts.
func (s *step) giveUpParts(r *object.Record) {
	for _, part := range r.Manifest.Parts() {
		file := s.recordRow(part.Version)
		s.count(file, +1)
		s.unrefer(file.Name, part.Version)
	}
}

// erasureSteps is how many of a sweep's steps it takes to erase a record.
func erasureSteps(r *object.Record) int {
	steps := 1
	for range r.Manifest.Parts() {
		steps++
	}
	return steps
}
