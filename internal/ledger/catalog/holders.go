package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// MaxHolders bounds the names in one record. Only boxes that have died and are still in the roster can use up so many.
const MaxHolders = 12

// A Naming adds a box to a version's holders, or takes it off. The leader has checked the signatures that it came with.
type Naming struct {
	_       struct{} `cbor:",toarray"`
	Version object.Version
	Box     roster.Box
	// Sponsor is the box that wants Box added. If there is none, Box is resigning.
	Sponsor roster.Box
	// Seen is how far the ledger had got at a box that resigns, so that its word can't be kept and used after it has been named again.
	Seen object.Version
}

// Resigns reports whether the naming takes a box off.
func (n Naming) Resigns() bool { return n.Sponsor == "" }

// Changes reports whether the naming is allowed, and would make a difference to a record.
// A sponsor must be one of the holders, unless it is a trusted box.
func (n Naming) Changes(r object.Record, sponsorIsTrusted bool) bool {
	named := slices.Contains(r.Holders, n.Box)
	if n.Resigns() {
		return named && n.Seen >= max(r.Version, r.NamedAt)
	}
	return !named && !r.Deleted && (sponsorIsTrusted || slices.Contains(r.Holders, n.Sponsor))
}

// rename carries out one naming, if it is still allowed.
func (s *step) rename(n Naming) {
	r, found := get[object.Record](&s.View, records, numberKey(n.Version))
	sponsor := s.enrolmentOf(n.Sponsor)
	if !found || sponsor.Removed || !n.Changes(r, sponsor.Member.Trusted) {
		return
	}
	r.Holders = slices.DeleteFunc(r.Holders, func(box roster.Box) bool { return box == n.Box || s.enrolmentOf(box).Removed })
	if !n.Resigns() {
		if len(r.Holders) >= MaxHolders {
			return
		}
		r.Holders = append(r.Holders, n.Box)
		r.NamedAt = s.Mark.Position
	}
	s.Put(records, numberKey(r.Version), wire.Encode(r))
	s.newest.forget(r.Name)
	s.versions.forget(r.Version)
	s.changes = append(s.changes, Change{Renamed: r, Added: !n.Resigns()})
}

// enrolmentOf is a box's row in the table of boxes, or zero. It comes from memory, since each naming needs five.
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
