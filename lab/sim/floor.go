package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Everything in this file is called with sim.mu held.

// history is the truth, as seen from above every box.
type history struct {
	publications []*publication
	// versions has every record that any box has applied or any client was given, and order lists them as they came.
	versions map[object.Version]*version
	order    []*version
	damage   []damage
}

func newHistory() history { return history{versions: map[object.Version]*version{}} }

// A publication is one attempt to publish, whatever came of it.
type publication struct {
	name      object.Name
	content   []byte
	condition object.Condition
	began     time.Time
	// mustPass is the name's newest version that had been acknowledged when this began.
	mustPass object.Version
	refused  bool // for certain
	became   object.Version
}

type version struct {
	object.Record
	*publication // nil for a deletion
	// acknowledged is when a client was told of it, and through which box.
	acknowledged           time.Time
	through                *run
	releaseAsked, released bool
}

// A damage is a disk as it was just before the simulation spoiled it.
type damage struct {
	box  *box
	disk *storetest.Disk
	at   time.Time
}

// noteDamage reports whether one more disk may lose bytes, and if so remembers what it had.
func (s *sim) noteDamage(b *box) bool {
	if len(s.history.damage) == maxDamage {
		return false
	}
	s.history.damage = append(s.history.damage, damage{box: b, disk: b.disk.Clone(), at: time.Now()})
	return true
}

func floorPath(rec object.Record) string { return fmt.Sprintf("floor/%x", rec.Upload) }

// intactOn reports whether a disk has the version's exact bytes, and would after a cut of power.
func (v *version) intactOn(disk *storetest.Disk) bool {
	content, ok := disk.Durable(floorPath(v.Record))
	return ok && v.publication != nil && bytes.Equal(content, v.content)
}

// holders lists the boxes, running or not, that have a version intact, or had until the simulation spoiled
// their disks at or after since. No box can know of a loss that comes after it has asked.
func (s *sim) holders(v *version, since time.Time) (holders []*box) {
	for _, b := range s.boxes {
		lost := func(d damage) bool { return d.box == b && !d.at.Before(since) && v.intactOn(d.disk) }
		if v.intactOn(b.disk) || slices.ContainsFunc(s.history.damage, lost) {
			holders = append(holders, b)
		}
	}
	return holders
}

// never is a since that excuses no loss.
func never() time.Time { return time.Now().Add(time.Hour) }

// whole is the promise itself, and so doesn't borrow custody/rules' reading of it.
func whole(holders []*box) bool {
	return len(holders) >= 3 && slices.ContainsFunc(holders, func(b *box) bool { return b.Site != holders[0].Site })
}

func namesOf(boxes []*box) (names []roster.Box) {
	for _, b := range boxes {
		names = append(names, b.Box)
	}
	return names
}

// noteChange hears of every record that any box applies.
func (s *sim) noteChange(r *run, c ledger.Change) {
	if !r.alive() {
		return // what a dead process goes on to do in memory never happened
	}
	v := s.note(r, c.Record)
	if c.Erased {
		v.released = true
		if !v.releaseAsked {
			s.broken(saved, "%s erased version %d, which nobody asked for", r.Box, v.Version)
		}
	}
}

// note enters a record in the history, which must have no other under its number.
func (s *sim) note(r *run, rec object.Record) *version {
	if v := s.history.versions[rec.Version]; v != nil {
		if v.Name != rec.Name || v.Upload != rec.Upload || v.Deleted != rec.Deleted {
			s.broken(saved, "number %d was given twice: %s has %s %x, and another had %s %x", rec.Version, r.Box, rec.Name, rec.Upload, v.Name, v.Upload)
		}
		return v
	}
	v := &version{Record: rec}
	s.history.versions[rec.Version] = v
	s.history.order = append(s.history.order, v)
	if rec.Deleted {
		return v
	}
	number, _ := strconv.Atoi(rec.ContentType)
	v.publication = s.history.publications[number]
	s.tell("%s is first to hear that publish %d is version %d of %s", r.Box, number, rec.Version, rec.Name)
	if rec.Name.Bucket() == object.LostFound {
		s.checkAdoption(r, v)
		return v
	}
	if v.became != 0 || v.refused || v.name != rec.Name {
		s.broken(exact, "publish %d became version %d of %s: refused %v, already version %d", number, rec.Version, rec.Name, v.refused, v.became)
	}
	v.became = rec.Version
	var previous object.Record
	if p := s.history.versions[rec.Previous]; p != nil {
		previous = p.Record
	}
	if !v.condition.Holds(previous) {
		s.broken(exact, "version %d follows %d, against its condition %+v", rec.Version, rec.Previous, v.condition)
	}
	s.checkSaved(v, "committed")
	return v
}

// checkAdoption allows into lost+found only an upload that was not refused and never became a version, once, under its own name, and after an election.
func (s *sim) checkAdoption(r *run, v *version) {
	s.counts["uploads adopted into lost+found"]++
	var since object.Version
	place, isOwnName := strings.CutPrefix(string(v.Name), fmt.Sprintf("%s/%s@", object.LostFound, v.name))
	_, err := fmt.Sscanf(place, "%d-", &since)
	elected, _ := r.ledger.HistoryID(v.Version)
	if v.became != 0 || v.refused || !isOwnName || err != nil || elected <= since {
		s.broken(exact, "version %d is %s: its upload was for %s, and became version %d, and the last election was at %d", v.Version, v.Name, v.name, v.became, elected)
	}
	v.became = v.Version
}

func (s *sim) checkSaved(v *version, when string) {
	if holders := s.holders(v, v.began); !whole(holders) && !v.releaseAsked {
		s.broken(saved, "version %d was %s with copies only on %v", v.Version, when, namesOf(holders))
	}
}

func (s *sim) acknowledge(r *run, rec object.Record) *version {
	v := s.note(r, rec)
	if v.through == nil {
		v.acknowledged = time.Now()
		v.through = r
	}
	return v
}

// newestAcknowledged is the highest version of a name that had been acknowledged by some moment.
func (s *sim) newestAcknowledged(name object.Name, by time.Time) (newest object.Version) {
	for _, v := range s.history.order {
		if v.Name == name && v.through != nil && !v.acknowledged.After(by) {
			newest = max(newest, v.Version)
		}
	}
	return newest
}

func (s *sim) checkPublish(r *run, p *publication, rec object.Record, err error) {
	switch {
	case err == nil:
		s.counts["publishes acknowledged"]++
		s.checkSaved(s.acknowledge(r, rec), "acknowledged")
		if rec.Version <= p.mustPass {
			s.broken(forwards, "%s became version %d after version %d was acknowledged", p.name, rec.Version, p.mustPass)
		}
	case object.AsRefusal(err).Reason == object.NotNow:
		s.counts["publishes left in doubt"]++
	default:
		s.counts["publishes refused"]++
		p.refused = true
		if p.became != 0 {
			s.broken(exact, "version %d was committed, and its publisher told %q", p.became, err)
		}
	}
}

// checkRemoval removes a floor file. If that was a good copy of a live version, the others must make a floor.
func (s *sim) checkRemoval(r *run, path string, remove func() error) error {
	at := slices.IndexFunc(s.history.order, func(v *version) bool { return !v.Deleted && strings.HasPrefix(path, floorPath(v.Record)) })
	if at < 0 { // should it commit after all, checkSaved will count its copies
		s.counts["floor files removed: never committed"]++
		return remove()
	}
	v := s.history.order[at]
	intact := v.intactOn(r.disk)
	if err := remove(); err != nil {
		return err
	}
	_, listed := r.ledger.Lookup(v.Version)
	switch {
	case v.released || v.releaseAsked && !listed:
		s.counts["floor files removed: erased"]++
	case !intact:
		s.counts["floor files removed: rotten"]++
	default:
		s.counts["floor files removed: live, with the floor checked"]++
		since, counted := r.counting[v.Version]
		if !counted {
			since = never()
		}
		holders := slices.DeleteFunc(s.holders(v, since), func(b *box) bool { return b == r.box })
		s.tell("%s lets version %d go, leaving %v", r.Box, v.Version, namesOf(holders))
		if !whole(holders) {
			s.broken(kept, "%s removed its copy of version %d, leaving only %v", r.Box, v.Version, namesOf(holders))
		}
	}
	return nil
}
