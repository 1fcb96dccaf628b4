package session

import (
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A position in a cookie may be raised at will, since a box that has the higher one has all before it. That is untrue across
// a forced recovery: the new epoch is above the versions that were given up, and lacks them. So before anything of the new
// epoch can cover such positions, they are copied to a cookie of their own, which is never merged with the rest.

const (
	// lostSuffix ends that cookie's name. It is no part's, so older boxes leave it alone.
	lostSuffix = ".lost"
	// lostSeparator, which is no digit, puts the same after the whole, for a client that may keep only that one cookie.
	lostSeparator = "."
)

// A History is a box's copy of the ledger.
type History interface {
	// Recovered reports whether any position was ever given up, and GivenUp whether one was.
	Recovered() bool
	GivenUp(object.Version) bool
	// Founding gives the first position of another's epoch, and tells the recovery that began it from any other that began the same.
	// The id is zero for the first epoch, and for one that this history lacks.
	Founding(object.Version) (opening object.Version, id uint64)
	Bucket(name string) object.Bucket
}

// Lost is what a client has seen of one bucket that a forced recovery gave up. The zero value is nothing.
type Lost struct {
	// Names may have other buckets' too.
	Names Versions `cbor:"1,keyasint,omitzero"`
	// Release is set only until the bucket has a newer one.
	Release object.Version `cbor:"2,keyasint,omitempty"`
}

// Lost is what the client has lost of a name's bucket.
func (j *Jar) Lost(name object.Name) Lost {
	if j.lost == "" {
		return Lost{}
	}
	bucket := bucketOf(name)
	lost := Lost{Names: j.lost.without(bucket)}
	if release := j.lost.Position(bucket); release > j.network.History.Bucket(name.Bucket()).Release {
		lost.Release = release
	}
	return lost
}

// Bound narrows q to what has been published since.
func (l Lost) Bound(q *api.Query) {
	if lost := max(l.Names.Position(q.Name), l.Release); lost != 0 {
		q.MinVersion = max(q.MinVersion, lost)
		q.SawLost = true
	}
}

// BoundByAddress is for a version that the client has seen at q's address, of q's name or of the fallback for that. If it was
// given up, it counts as the name's, unless the cookies account for it as the fallback's or a release's.
func (j *Jar) BoundByAddress(q *api.Query, fallback object.Name, seen object.Version) {
	history := j.network.History
	if history == nil || !history.GivenUp(seen) || seen <= max(j.lost.Position(fallback), j.lost.Position(bucketOf(fallback))) {
		return
	}
	q.MinVersion = max(q.MinVersion, seen)
	q.SawLost = true
}

// After is what is still lost once a record is known to be its name's newest.
func (l Lost) After(rec *object.Record) Lost {
	if l.Names != "" && rec.Version > l.Names.Position(rec.Name) {
		l.Names = l.Names.without(rec.Name)
	}
	return l
}

// Subfolder is the name under which a listing's entry is noted, given the folder's own, which ends in a slash. It counts
// as in the folder above, so that the entry is missed if all the names below it are given up. No object has it, since names are UTF-8.
func Subfolder(folder string) object.Name {
	return object.Name(strings.TrimSuffix(folder, "/") + "\xff")
}

// AfterSubfolder is what is still lost once a record has been found in a subfolder. Any that is not deleted keeps that in the listing.
func (l Lost) AfterSubfolder(folder string, rec *object.Record) Lost {
	if l.Names != "" && (!rec.Deleted || rec.Version > l.Names.Position(Subfolder(folder))) {
		l.Names = l.Names.without(Subfolder(folder))
	}
	return l
}

// MayBeIn reports whether anything may be lost directly in a folder, whose name ends in a slash.
func (l Lost) MayBeIn(folder string) bool {
	t := l.Names.split()
	inFolder := keyOf(object.Name(folder))
	for key := range t.eachPair {
		if key[0] == inFolder[0] {
			return true
		}
	}
	isFolded := t.cells != "" && number(t.cells[t.cellsOf(string(inFolder[:]))[0]:][:t.width]) != 0
	return isFolded || l.Release != 0
}

// gatherLost adds the given-up positions of the other cookies to those that are known.
func (j *Jar) gatherLost() {
	history := j.network.History
	if history == nil || !history.Recovered() {
		return
	}
	// All that was sent is kept, since it may be of a recovery that this box has yet to hear of.
	known := joined(j.lostAsSent, j.lostInWhole)
	j.lost = known
	j.findRivals()
	// A position that is known by its name is not taken again from a cell, where it would hold other names back too.
	isNews := func(v object.Version) bool { return (history.GivenUp(v) || j.isRivals(v)) && !known.hasPairAt(v) }
	var found []Versions
	for _, v := range append(valuesOf(j.parts), j.whole) {
		if lost := v.only(isNews); lost != "" {
			found = append(found, lost)
		}
	}
	if len(found) > 0 {
		j.lost = union(append(found, known)...)
	}
}

func (v Versions) hasPairAt(position object.Version) bool {
	for _, version := range v.split().eachPair {
		if version == position {
			return true
		}
	}
	return false
}

// only is v with no positions but those that match, or the zero value if none does.
func (v Versions) only(match func(object.Version) bool) Versions {
	t := v.split()
	kept := table{width: t.width}
	var cells []byte
	for i := 0; i < len(t.cells); i += t.width {
		if cell := t.cells[i:][:t.width]; match(number(cell)) {
			if cells == nil {
				cells = []byte(strings.Repeat(digits[:1], len(t.cells)))
			}
			copy(cells[i:], cell)
		}
	}
	kept.cells = string(cells)
	for key, version := range t.eachPair {
		if match(version) {
			kept = kept.with(key, version)
		}
	}
	if kept.cells == "" && kept.pairs == "" {
		return ""
	}
	return kept.join()
}

// without is v with no pair for a name. What has been folded stays.
func (v Versions) without(name object.Name) Versions {
	key := keyOf(name)
	return v.split().without(string(key[:])).join()
}
