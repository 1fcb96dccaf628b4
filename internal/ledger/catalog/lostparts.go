package catalog

import (
	"harborline.example/tidewater/internal/object"
)

// In Format6, each unbroken run of an upload's parts of unknown fate becomes one version in
// object.LostFound, named for the place at which it begins. That is a link with a manifest, and no
// record of its own. A part that is adopted later may lie inside a run, so Format7 makes none.

// joinInLostFound comes before a staging in doubt gives up its members.
func (s *step) joinInLostFound(k stagingKey) {
	var run []object.Record
	for _, row := range firstRows(&s.View, stagings, k.members(), "", anyCount) {
		part := s.recordRow(decode[object.Version](row.value))
		if !part.Name.IsPart() {
			return // it is a deploy
		}
		references, _ := get[int](&s.View, staged, nameKey(part.Name, part.Version))
		if references != 1 || part.Origin != nil {
			continue
		}
		if len(run) > 0 {
			last := &run[len(run)-1]
			if last.Name == part.Name && last.Root == part.Root {
				continue // it was sent twice
			}
			if !isNextPart(last, &part) || len(run) == object.MaxParts {
				s.linkRun(run)
				run = nil
			}
		}
		run = append(run, part)
	}
	if len(run) > 0 {
		s.linkRun(run)
	}
}

// isNextPart reports whether nothing can lie between two parts. Only a short one surely ends its piece.
func isNextPart(last, part *object.Record) bool {
	from, _ := last.Name.Place()
	to, _ := part.Name.Place()
	if to.Piece == from.Piece {
		return to.Offset == from.Offset+last.Size
	}
	return to == object.PartPlace{Piece: from.Piece + 1} && last.Size < object.PartBytes
}

func (s *step) linkRun(run []object.Record) {
	first := &run[0]
	link := object.Record{
		Name:            object.LostFoundName(string(first.Name.Printable()), first.Version, first.Upload, ""),
		Root:            object.RootOfParts(run),
		Parts:           len(run), // so that no S3 tool expects an MD5
		PublishedUnixMs: first.PublishedUnixMs,
	}
	var parts []object.Part
	for _, part := range run {
		s.refer(part.Name, part.Version)
		s.chargeToLostFound(part)
		parts = append(parts, object.Part{Version: part.Version, Size: part.Size})
		link.Size += part.Size
	}
	link.Manifest = object.ManifestOf(parts)
	s.link(link, object.Record{}, object.Record{})
}

// unlinkRun follows the removal of a link.
func (s *step) unlinkRun(link *object.Record) {
	if link.Stored == 0 {
		for _, part := range link.Manifest.Parts() {
			s.unrefer(link.Name, part.Version)
		}
	}
}
