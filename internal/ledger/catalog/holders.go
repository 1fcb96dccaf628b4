package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Before Format4 each record named its own holders, and OpName entries changed them. This file replays those.

// maxNames bounded the names in one record.
const maxNames = 12

// A Naming adds a box to a version's holders, or takes it off.
type Naming struct {
	_       struct{} `cbor:",toarray"`
	Version object.Version
	Box     roster.Box
	// Sponsor is the box that wants Box added. If there is none, Box is resigning.
	Sponsor roster.Box
	// Seen is how far the ledger had got at a box that resigns.
	Seen object.Version
}

// name carries out an entry's namings, unless it came too late.
func (s *step) name(c Command) {
	if c.Until < s.Tick || s.Format >= Format4 {
		return
	}
	for _, n := range c.Namings {
		r := s.recordRow(n.Version)
		if r.Version != 0 && s.allows(n, r) {
			s.rename(n, r)
		}
	}
}

// allows reports whether a naming may change a record. A sponsor must be one of the holders, unless it is a trusted box.
func (s *step) allows(n Naming, r object.Record) bool {
	isNamed := slices.Contains(r.Holders, n.Box)
	if n.Sponsor == "" {
		return isNamed && n.Seen >= max(r.Version, r.NamedAt)
	}
	sponsor := s.enrolmentOf(n.Sponsor)
	maySponsor := !sponsor.Removed && (sponsor.Member.Trusted || slices.Contains(r.Holders, n.Sponsor))
	return maySponsor && !isNamed && !r.Deleted
}

// rename also drops the names of boxes that have been removed.
func (s *step) rename(n Naming, r object.Record) {
	r.Holders = slices.DeleteFunc(r.Holders, func(box roster.Box) bool { return box == n.Box || s.enrolmentOf(box).Removed })
	if n.Sponsor != "" {
		if len(r.Holders) >= maxNames {
			return
		}
		r.Holders = append(r.Holders, n.Box)
		r.NamedAt = s.Mark.Position
	}
	s.putRecordRow(r)
	s.noteRenamed(r)
}

// enrolmentOf is a box's row in the table of boxes, or zero. It comes from memory.
func (s *step) enrolmentOf(box roster.Box) enrolment {
	for _, e := range slices.Backward(s.enrolled) {
		if e.Member.Box == box {
			return e
		}
	}
	if member, ok := s.members.roster.Lookup(box); ok {
		return enrolment{Member: member}
	}
	return s.members.gone[box]
}
