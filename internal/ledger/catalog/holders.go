package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// MaxHolders bounds the names in one record. Only boxes that have died and are still in the roster can use up so many.
const MaxHolders = 12

// MaxPerLineage keeps a stolen holder from using up the room for names.
const MaxPerLineage = MaxHolders / 2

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
	if r.Deleted || !sponsorIsTrusted && !slices.Contains(r.Holders, n.Sponsor) {
		return false
	}
	seconds := r.Lineages.IsJunior(n.Box) && r.Lineages.Of(n.Box) != r.Lineages.Of(n.Sponsor)
	return !named || seconds
}

// Apply gives a record as it is after a naming at a position, unless that is not allowed. It drops the names of boxes that
// have been removed. A new name takes its sponsor's lineage, unless one of the two is trusted. When a second sponsor asks for
// it, it gets a lineage of its own, and shares that with the later names of the old one, which it may have sponsored.
func (n Naming) Apply(r object.Record, at object.Version, isTrusted, isRemoved func(roster.Box) bool) (after object.Record, allowed bool) {
	if isRemoved(n.Sponsor) || !n.Changes(r, isTrusted(n.Sponsor)) {
		return r, false
	}
	before := r.Lineages
	lineageOf := before.Of
	r.Holders = slices.DeleteFunc(slices.Clone(r.Holders), func(box roster.Box) bool {
		return box == n.Box && n.Resigns() || isRemoved(box)
	})
	switch {
	case n.Resigns():
	case slices.Contains(r.Holders, n.Box):
		sharing := before.Sharing(r.Holders, n.Box)
		lineageOf = regrouped(before, sharing[slices.Index(sharing, n.Box):], n.Box)
	default:
		if !isTrusted(n.Sponsor) && !isTrusted(n.Box) {
			lineageOf = regrouped(before, []roster.Box{n.Box}, before.Of(n.Sponsor))
		}
		r.Holders = append(r.Holders, n.Box)
		r.NamedAt = at
	}
	r.Lineages = object.GroupNames(r.Holders, lineageOf)
	return r, n.Resigns() || len(r.Holders) <= MaxHolders && len(r.Lineages.Sharing(r.Holders, n.Box)) <= MaxPerLineage
}

// regrouped gives each box's lineage, once some have gone over to another's.
func regrouped(lineages object.Lineages, moved []roster.Box, to roster.Box) func(roster.Box) roster.Box {
	return func(box roster.Box) roster.Box {
		if slices.Contains(moved, box) {
			return to
		}
		return lineages.Of(box)
	}
}

// rename carries out one naming, if it is still allowed.
func (s *step) rename(n Naming) {
	before, found := get[object.Record](&s.View, records, numberKey(n.Version))
	if !found {
		return
	}
	isTrusted := func(box roster.Box) bool { return s.enrolmentOf(box).Member.Trusted }
	isRemoved := func(box roster.Box) bool { return s.enrolmentOf(box).Removed }
	r, allowed := n.Apply(before, s.Mark.Position, isTrusted, isRemoved)
	if !allowed {
		return
	}
	s.Put(records, numberKey(r.Version), wire.Encode(r))
	s.newest.forget(r.Name)
	s.versions.forget(r.Version)
	s.changes = append(s.changes, Change{Renamed: r, Added: !slices.Contains(before.Holders, n.Box)})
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
