package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// MaxHolders bounds the names in one record. Only boxes that have died and are still in the roster can use up so many.
const MaxHolders = 12

// MaxPerLineage keeps a stolen holder from using up the room for names. It is the leader's to test: see Crowds.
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

// A Kinship is one record's lineages as the leader had them, before an entry's namings. Builds from before lineages keep none,
// so boxes that were upgraded at different times may differ. Each takes the leader's, and so they agree again.
type Kinship struct {
	_       struct{} `cbor:",toarray"`
	Version object.Version
	// NamedAt is the record's. If a name has been added since, the leader's word is out of date, and would make that one a senior.
	NamedAt  object.Version
	Lineages object.Lineages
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
	seconds := r.Lineages.Branch(n.Sponsor, n.Box) != n.Box
	return n.isSponsored(r, sponsorIsTrusted) && (!named || seconds)
}

// MaySecond reports whether the naming would second a name at a box that has it as a junior, whether or not this record does.
func (n Naming) MaySecond(r object.Record, isTrusted func(roster.Box) bool) bool {
	mayBeJunior := slices.Contains(r.Holders, n.Box) && !isTrusted(n.Box)
	return mayBeJunior && n.Box != n.Sponsor && n.isSponsored(r, isTrusted(n.Sponsor))
}

func (n Naming) isSponsored(r object.Record, sponsorIsTrusted bool) bool {
	return !r.Deleted && (sponsorIsTrusted || slices.Contains(r.Holders, n.Sponsor))
}

// Crowds reports whether the naming would take room that is kept for a record's other lineages.
//
// Honest boxes fill a lineage too, when one survivor has named all the rest and the dead stay named. In the ledger that looks
// just like a thief and its accomplices. So while every other name is silent, a lineage may have any place but the last,
// which is enough for a move by one that comes back.
func (n Naming) Crowds(r object.Record, members *roster.Roster, isSilent func(roster.Box) bool) bool {
	box, _ := members.Lookup(n.Box)
	sponsor, _ := members.Lookup(n.Sponsor)
	if n.Resigns() || slices.Contains(r.Holders, n.Box) || box.Trusted || sponsor.Trusted {
		return false
	}
	names := slices.DeleteFunc(slices.Clone(r.Holders), func(name roster.Box) bool {
		_, enrolled := members.Lookup(name)
		return !enrolled
	})
	kin := r.Lineages.Sharing(names, n.Sponsor)
	needsRoom := func(name roster.Box) bool { return !slices.Contains(kin, name) && !isSilent(name) }
	return len(kin) >= MaxPerLineage && (len(names) >= MaxHolders-1 || slices.ContainsFunc(names, needsRoom))
}

// Apply gives a record as it is after a naming at a position, unless that is not allowed. A new name is its sponsor's junior,
// unless one of the two is trusted. When another sponsor asks for it, it is seconded. Any other naming drops the names of boxes that have been removed.
//
// Neither Lineages nor Drawn may have a say in who is named, since some builds know nothing of them.
func (n Naming) Apply(r object.Record, at object.Version, isTrusted, isRemoved func(roster.Box) bool) (after object.Record, allowed bool) {
	if isRemoved(n.Sponsor) || !n.Changes(r, isTrusted(n.Sponsor)) {
		return r, false
	}
	if !n.Resigns() && slices.Contains(r.Holders, n.Box) {
		r.Lineages = r.Lineages.Seconded(r.Holders, n.Box, n.Sponsor)
		return r, true
	}
	before := r
	r.Holders = slices.DeleteFunc(slices.Clone(r.Holders), func(box roster.Box) bool { return box == n.Box || isRemoved(box) })
	if !n.Resigns() {
		if !isTrusted(n.Sponsor) && !isTrusted(n.Box) {
			r.Lineages = r.Lineages.With(n.Box, n.Sponsor)
		}
		r.Holders = append(r.Holders, n.Box)
		r.NamedAt = at
	}
	r.Lineages = r.Lineages.Among(r.Holders)
	r.Drawn = n.drawnAfter(before, r.Holders, isTrusted(n.Sponsor))
	return r, n.Resigns() || len(r.Holders) <= MaxHolders
}

// drawnAfter is a record's Drawn once it has other names. An ordinary box keeps that mark while it is named, or a thief could pass it
// on and keep its copy. It then leaves it to all its juniors, since any may be its accomplice. A trusted box has none, and passes it on at once.
func (n Naming) drawnAfter(before object.Record, names []roster.Box, sponsorIsTrusted bool) (drawn []roster.Box) {
	marked := before.MayBeDrawn()
	if i := slices.Index(marked, n.Sponsor); i >= 0 && sponsorIsTrusted {
		marked = slices.Replace(slices.Clone(marked), i, i+1, n.Box)
	}
	bequeaths := func(box roster.Box) bool { return slices.Contains(marked, box) && !slices.Contains(names, box) }
	for _, box := range names {
		if slices.Contains(marked, box) || slices.ContainsFunc(before.Lineages.Line(box), bequeaths) {
			drawn = append(drawn, box)
		}
	}
	if len(drawn) == 1 && drawn[0] == names[len(names)-1] {
		return nil
	}
	return drawn
}

// name carries out an entry's namings, unless it came too late.
func (s *step) name(c Command) {
	if c.Until < s.Tick {
		return
	}
	for _, k := range c.Kinships {
		s.adoptKinship(k)
	}
	for _, n := range c.Namings {
		s.rename(n, len(c.Kinships) > 0)
	}
}

// adoptKinship gives a record the leader's lineages, unless those are out of date.
func (s *step) adoptKinship(k Kinship) {
	r, found := get[object.Record](&s.View, records, numberKey(k.Version))
	lineages := k.Lineages.Among(r.Holders)
	if found && r.NamedAt == k.NamedAt && !slices.Equal(lineages, r.Lineages) {
		r.Lineages = lineages
		s.putRenamed(Change{Renamed: r})
	}
}

// rename carries out one naming, if it is still allowed. It makes no junior for a leader that knows nothing of lineages,
// since that one would record no seconding.
func (s *step) rename(n Naming, leaderKeepsLineages bool) {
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
	if !leaderKeepsLineages {
		r.Lineages = before.Lineages.Among(r.Holders)
	}
	s.putRenamed(Change{Renamed: r, Added: !slices.Contains(before.Holders, n.Box)})
}

func (s *step) putRenamed(change Change) {
	r := change.Renamed
	s.Put(records, numberKey(r.Version), wire.Encode(r))
	s.newest.forget(r.Name)
	s.versions.forget(r.Version)
	s.changes = append(s.changes, change)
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
