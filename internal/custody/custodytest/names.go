package custodytest

import (
	"slices"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// SetLeader says whether the voters have a leader, without which no name is recorded.
func (l *Log) SetLeader(has bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leaderless = !has
}

// Names lists the holders that the voters name for a version now, in alphabetical order.
func (l *Log) Names(rec object.Record) []roster.Box {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	return slices.Sorted(slices.Values(present.Holders))
}

// Lineages says which of those names are on one box's word alone.
func (l *Log) Lineages(rec object.Record) object.Lineages {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	return present.Lineages
}

// WithoutLineages has a box apply the names that are recorded meanwhile as a build from before lineages would.
func (l *Log) WithoutLineages(box roster.Box, meanwhile func()) {
	l.mu.Lock()
	l.upgraded = map[roster.Box]object.Version{box: everything}
	l.mu.Unlock()
	meanwhile()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.upgraded[box] = object.Version(len(l.changes))
}

// Announcers lists the boxes that announce an unrecorded copy of a version, in alphabetical order.
func (l *Log) Announcers(rec object.Record) (boxes []roster.Box) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for box, versions := range l.announced {
		if slices.Contains(versions, rec.Version) {
			boxes = append(boxes, box)
		}
	}
	slices.Sort(boxes)
	return boxes
}

func (l *Log) presentLocked(v object.Version) (object.Record, bool) {
	for i := len(l.changes) - 1; i >= 0; i-- {
		c := &l.changes[i]
		if c.Renamed.Version == v {
			return c.Renamed, true
		}
		if c.Record.Version == v {
			return c.Record, !c.Released
		}
	}
	return object.Record{}, false
}

// Sponsor records a name on the word of a box that may be lying.
func (l *Log) Sponsor(rec object.Record, box, sponsor roster.Box) {
	l.rename(catalog.Naming{Version: rec.Version, Box: box, Sponsor: sponsor})
}

// rename records a naming by the catalogue's own rule.
func (l *Log) rename(n catalog.Naming) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, found := l.presentLocked(n.Version)
	isTrusted := func(box roster.Box) bool {
		member, _ := l.members.Lookup(box)
		return member.Trusted
	}
	isRemoved := func(box roster.Box) bool {
		_, enrolled := l.members.Lookup(box)
		return box != "" && !enrolled
	}
	rec, allowed := n.Apply(before, object.Version(len(l.changes)+1), isTrusted, isRemoved)
	if found && !allowed && (n.MaySecond(before, isTrusted) || n.AsksToRove(before)) { // its entry still has the leader's lineages
		rec = before
		allowed = true
	}
	if found && allowed && !l.leaderless {
		l.changes = append(l.changes, ledger.Change{Renamed: rec, Added: !slices.Contains(before.Holders, n.Box)})
	}
}

// repeat makes an entry that has only the leader's lineages and marks.
func (l *Log) repeat(v object.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rec, found := l.presentLocked(v); found {
		l.changes = append(l.changes, ledger.Change{Renamed: rec})
	}
}

func (v *view) FloorHolders(rec object.Record) []roster.Box {
	present, _ := v.Lookup(rec.Version)
	return slices.Concat(present.Holders, v.log.Announcers(rec))
}

func (v *view) HasLeader() bool {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	return !v.log.leaderless && v.net.Context().Err() == nil
}

func (v *view) Consent(object.Version, roster.Box) ledger.Consent {
	return ledger.Consent{Signature: []byte(v.net.Self().Box)}
}

func (v *view) Sponsor(version object.Version, box roster.Box, consent ledger.Consent) {
	n := catalog.Naming{Version: version, Box: box, Sponsor: v.net.Self().Box}
	rec, _ := v.Lookup(version)
	isSilent := func(name roster.Box) bool { return v.net.Link(name).Suspect } // as the leader would find
	switch {
	case !v.HasLeader() || string(consent.Signature) != string(box) || n.Crowds(rec, v.Roster(), isSilent):
	case n.AsksToRove(rec) && !isSilent(rec.Rover()):
		v.log.repeat(version)
	default:
		v.log.rename(n)
	}
}

func (v *view) Resign(version object.Version) {
	if v.HasLeader() {
		v.log.rename(catalog.Naming{Version: version, Box: v.net.Self().Box, Seen: v.Position()})
	}
}

// Resigning is never true, since a resignation is recorded or lost at once.
func (v *view) Resigning(object.Version) bool { return false }

func (v *view) AnnounceCopies(versions []object.Version) {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	v.log.announced[v.net.Self().Box] = versions
}
