package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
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
	// Sponsor is the box that wants Box added. If there is none, Box is resigning. A holder that sponsors itself asks to be the rover.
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

// A Marking is one record's MayBeDrawn as the leader had it, before an entry's namings. Every box takes it, as it does a Kinship.
type Marking struct {
	_       struct{} `cbor:",toarray"`
	Version object.Version
	// NamedAt and Names, which counts the holders, are the record's. If a name has come or gone since, the leader's word is out of date.
	NamedAt object.Version
	Names   int
	Drawn   []roster.Box
}

// MarkingOf is the leader's word for a record. A box that has left the roster stays named until the next naming, but leaves its mark at once.
func MarkingOf(r object.Record, members *roster.Roster) Marking {
	present := object.Record{Holders: enrolled(r.Holders, members)}
	present.Drawn = markedAmong(present.Holders, r.MayBeDrawn(), r.Lineages)
	return Marking{Version: r.Version, NamedAt: r.NamedAt, Names: len(r.Holders), Drawn: present.MayBeDrawn()}
}

func enrolled(names []roster.Box, members *roster.Roster) []roster.Box {
	return slices.DeleteFunc(slices.Clone(names), func(name roster.Box) bool {
		_, found := members.Lookup(name)
		return !found
	})
}

// AsksToRove reports whether the naming is a holder's request to be the rover. That changes no name, so an earlier build passes over it.
func (n Naming) AsksToRove(r object.Record) bool {
	return n.Box == n.Sponsor && slices.Contains(r.Holders, n.Box)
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
	if n.AsksToRove(r) {
		kin := len(r.Lineages.Sharing(r.Holders, r.Rover())) + len(r.Lineages.Sharing(r.Holders, n.Box))
		return r.MayRelieveRover(n.Box) && (r.IsBelowRover(n.Box) || kin < MaxPerLineage) // a lineage keeps room for a move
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
	names := enrolled(r.Holders, members)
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
	after = r
	marked := slices.Clone(r.MayBeDrawn())
	// A trusted box is above suspicion, but once it has relieved a rover, the claims that it follows are not.
	standsAlone := func(box roster.Box) bool { return isTrusted(box) && len(r.Lineages.Sharing(r.Holders, box)) <= 1 }
	switch {
	case n.AsksToRove(r) && standsAlone(r.Rover()):
		marked[len(marked)-1] = n.Box
	case n.AsksToRove(r) && r.IsBelowRover(n.Box):
		marked = append(marked, n.Box)
	case n.AsksToRove(r):
		after.Lineages = r.Lineages.Under(r.Holders, n.Box, r.Rover())
		marked = append(marked, n.Box)
	case !n.Resigns() && slices.Contains(r.Holders, n.Box):
		after.Lineages = r.Lineages.Seconded(r.Holders, n.Box, n.Sponsor)
		if marked[0] != n.Box && !slices.Contains(after.Lineages.Line(n.Box), marked[0]) { // it is there by a holder's choice now
			marked = slices.DeleteFunc(marked, func(box roster.Box) bool { return box == n.Box })
		}
	default:
		after = n.withOtherNames(r, at, standsAlone(n.Sponsor) || isTrusted(n.Box), isRemoved)
		if i := slices.Index(marked, n.Sponsor); i >= 0 && standsAlone(n.Sponsor) { // it has no juniors to leave the mark to
			marked[i] = n.Box
		}
	}
	after.Drawn = nil
	if r.KnowsDrawn() {
		after.Drawn = markedAmong(after.Holders, marked, r.Lineages)
		after.Drawn = after.MayBeDrawn()
	}
	return after, n.Resigns() || len(after.Holders) <= MaxHolders
}

// withOtherNames adds the naming's box, or takes it off.
func (n Naming) withOtherNames(r object.Record, at object.Version, needsNoSecond bool, isRemoved func(roster.Box) bool) object.Record {
	r.Holders = slices.DeleteFunc(slices.Clone(r.Holders), func(box roster.Box) bool { return box == n.Box || isRemoved(box) })
	if !n.Resigns() {
		if !needsNoSecond {
			r.Lineages = r.Lineages.With(n.Box, n.Sponsor)
		}
		r.Holders = append(r.Holders, n.Box)
		r.NamedAt = at
	}
	r.Lineages = r.Lineages.Among(r.Holders)
	return r
}

// markedAmong lists the marked when only some names are left. A box keeps its mark while it is named, or a thief could pass it
// on and keep its copy. It then leaves it to all its juniors, since any may be its accomplice.
func markedAmong(names, marked []roster.Box, lineages object.Lineages) (drawn []roster.Box) {
	bequeaths := func(box roster.Box) bool { return slices.Contains(marked, box) && !slices.Contains(names, box) }
	for _, box := range names {
		if slices.Contains(marked, box) || slices.ContainsFunc(lineages.Line(box), bequeaths) {
			drawn = append(drawn, box)
		}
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
	for _, m := range c.Markings {
		s.adoptMarking(m)
	}
	for _, n := range c.Namings {
		s.rename(n, c)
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

// adoptMarking gives a record the leader's marks, unless those are out of date.
func (s *step) adoptMarking(m Marking) {
	r, found := get[object.Record](&s.View, records, numberKey(m.Version))
	isNews := !r.KnowsDrawn() || !slices.Equal(m.Drawn, r.MayBeDrawn())
	if found && r.NamedAt == m.NamedAt && len(r.Holders) == m.Names && isNews {
		r.Drawn = m.Drawn
		s.putRenamed(Change{Renamed: r})
	}
}

// rename carries out one of an entry's namings, if it is still allowed. It makes no junior for a leader that knows nothing of lineages,
// since that one would record no seconding. Nor does it work out marks that such a leader, once upgraded, would not have.
func (s *step) rename(n Naming, entry Command) {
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
	if len(entry.Kinships) == 0 {
		r.Lineages = before.Lineages.Among(r.Holders)
	}
	if len(entry.Markings) == 0 {
		r.Drawn = nil
	}
	s.putRenamed(Change{Renamed: r, Added: !slices.Contains(before.Holders, n.Box)})
}

func (s *step) putRenamed(change Change) {
	r := change.Renamed
	s.Put(records, numberKey(r.Version), encodeRow(r))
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
