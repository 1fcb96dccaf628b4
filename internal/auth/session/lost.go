package session

import (
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A position in a cookie may be raised at will, since a box that has the higher one has all before it. That is untrue across
// a forced recovery: the new epoch is above the versions that were given up, and lacks them. So before anything of the new
// epoch can cover such positions, they are copied to a cookie of their own, which is never merged with the rest.
//
// Once the client has been shown a later version of such a name, its pair there is settled. That still bounds the name,
// since another with the same key may be the one that was lost, but no longer holds back a listing.

const (
	// lostSuffix ends that cookie's name. It is no part's, so older boxes leave it alone.
	lostSuffix = ".lost"
	// lostSeparator, which is no digit, puts the same after the whole, for a client that may keep only that one cookie.
	lostSeparator = "."
	// settledSign takes the place of the folder's digit in the key of a pair that is settled.
	settledSign = '+'
)

// A History is a box's copy of the ledger.
type History interface {
	// Position is how far the box has got.
	Position() object.Version
	// Recovered reports whether any position was ever given up, and GivenUp whether one was.
	Recovered() bool
	GivenUp(object.Version) bool
	// Tenure gives the first position and the id of the tenure that has a position. The id is zero if that is not known.
	Tenure(object.Version) (from object.Version, id uint64)
	// Lent has the tenures of the versions that the box has been lent, ahead of its position.
	Lent() []object.Tenure
	// Opening is the first position of another's epoch.
	Opening(object.Version) object.Version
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
	if j.lost == "" || j.network.History == nil {
		return Lost{}
	}
	bucket := bucketOf(name)
	lost := Lost{Names: j.lost.without(bucket).withoutKey(settledKey(keyText(bucket)))}
	if release := j.lost.lostAt(bucket); release > j.network.History.Bucket(name.Bucket()).Release {
		lost.Release = release
	}
	return lost
}

// Bound narrows q to what has been published since.
func (l Lost) Bound(q *api.Query) {
	if lost := max(l.Names.lostAt(q.Name), l.Release); lost != 0 {
		q.MinVersion = max(q.MinVersion, lost)
		q.SawLost = true
	}
}

// BoundByAddress is for a version that the client has seen at q's address, of q's name or of the fallback for that. If it was
// given up, it counts as the name's, unless the cookies account for it as the fallback's or a release's.
func (j *Jar) BoundByAddress(q *api.Query, fallback object.Name, seen object.Version) {
	history := j.network.History
	if history == nil || !history.GivenUp(seen) || seen <= max(j.lost.lostAt(fallback), j.lost.lostAt(bucketOf(fallback))) {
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

// MayHideEntries reports whether a listing may lack something that the client has seen. Any name that is still lost may
// have been the only one below a subfolder, and its key tells nothing of the folders above its own.
func (l Lost) MayHideEntries() bool {
	t := l.Names.split()
	for key := range t.eachPair {
		if key[0] != settledSign {
			return true
		}
	}
	return t.cells != "" || l.Release != 0
}

// lostAt is Position for the cookie of what was lost.
func (v Versions) lostAt(name object.Name) object.Version {
	if v == "" {
		return 0
	}
	t := v.split()
	key := keyText(name)
	return max(t.position(key), t.pairAt(settledKey(key)))
}

func settledKey(key string) string { return string(settledSign) + key[1:] }

// settledBy settles the pairs of which a later version is shown, and any that have come back since they were settled.
func (v Versions) settledBy(shown Versions) Versions {
	if v == "" {
		return ""
	}
	t := v.split()
	for key, version := range v.split().eachPair {
		settled := t.pairAt(settledKey(key))
		if key[0] != settledSign && (settled >= version || shown.split().pairAt(key) > version) {
			t = t.without(key).with(settledKey(key), max(settled, version))
		}
	}
	return t.join()
}

// gatherLost adds to those that are known the other cookies' positions that were given up, or may be another ledger's.
func (j *Jar) gatherLost() {
	// All that was sent is kept, since it may be of a recovery that this box has yet to hear of.
	known := joined(j.lostAsSent, j.lostInWhole)
	j.lost = known
	history := j.network.History
	if history == nil {
		return
	}
	var found []Versions
	gather := func(v Versions) {
		since, hasRivals := j.rivalsSince(v)
		if !hasRivals && !history.Recovered() {
			return
		}
		isLost := func(position object.Version) bool {
			return history.GivenUp(position) || hasRivals && position >= max(since, 1)
		}
		if lost := v.only(isLost, known); lost != "" {
			found = append(found, lost)
		}
	}
	gather(j.whole)
	for _, p := range j.parts {
		gather(p.value)
	}
	if len(found) > 0 {
		j.lost = union(append(found, known)...)
	}
	j.lost = j.lost.settledBy("")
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
// A position that is known by its name is not taken again from a cell, where it would hold other names back too.
func (v Versions) only(match func(object.Version) bool, known Versions) Versions {
	t := v.split()
	kept := table{width: t.width}
	var cells []byte
	for i := 0; i < len(t.cells); i += t.width {
		if cell := t.cells[i:][:t.width]; match(number(cell)) && !known.hasPairAt(number(cell)) {
			if cells == nil {
				cells = []byte(strings.Repeat(digits[:1], len(t.cells)))
			}
			copy(cells[i:], cell)
		}
	}
	kept.cells = string(cells)
	for key, version := range t.eachPair {
		if match(version) && known.split().pairAt(settledKey(key)) < version {
			kept = kept.with(key, version)
		}
	}
	if kept.cells == "" && kept.pairs == "" {
		return ""
	}
	return kept.join()
}

// without is v with no pair for a name. What has been folded stays.
func (v Versions) without(name object.Name) Versions { return v.withoutKey(keyText(name)) }

func (v Versions) withoutKey(key string) Versions { return v.split().without(key).join() }

func keyText(name object.Name) string {
	key := keyOf(name)
	return string(key[:])
}
