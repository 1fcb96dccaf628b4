package session

import (
	"cmp"
	"math"
	"slices"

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
	// lostSuffix ends that cookie's name.
	lostSuffix = ".lost"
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
	// HistorySpan gives the first position and the id of the history span that has a position. The id is zero if that is not known.
	HistoryID(object.Version) (from object.Version, id uint64)
	// Foreseen has the history spans of the excerpts that the box has had, ahead of its position.
	Foreseen() []object.HistorySpan
	// Opening is the first position of another's epoch.
	Opening(object.Version) object.Version
	Bucket(name string) object.Bucket
}

// Lost is what a client has seen of one bucket that a forced recovery gave up. The zero value is nothing.
type Lost struct {
	// Names is the text of a Versions, and may have other buckets' too.
	Names string `cbor:"1,keyasint,omitzero"`
	// Release is set only until the bucket has a newer one.
	Release object.Version `cbor:"2,keyasint,omitempty"`
}

// Lost is what the client has lost of a name's bucket.
func (j *Jar) Lost(name object.Name) (lost Lost) {
	if j.lost.isEmpty() || j.network.History == nil {
		return lost
	}
	bucket := keyOf(bucketOf(name))
	lost.Names = j.lost.textWithout(bucket, bucket.settled())
	if release := j.lost.lostAt(bucketOf(name)); release > j.network.History.Bucket(name.Bucket()).Release {
		lost.Release = release
	}
	return lost
}

// Bound narrows q to what has been published since.
func (l Lost) Bound(q *api.Query) {
	if l != (Lost{}) {
		names := Parse(l.Names)
		lost := max(names.lostAt(q.Name), l.Release)
		q.MinVersion = max(q.MinVersion, lost)
		q.SawLost = q.SawLost || lost != 0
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

// After is what is still lost once a listing has found a version of a name.
func (l Lost) After(name object.Name, version object.Version) Lost {
	if l.Names == "" {
		return l
	}
	if names := Parse(l.Names); version > names.Position(name) {
		l.Names = names.textWithout(keyOf(name))
	}
	return l
}

// MayHideEntries reports whether a listing may lack something that the client has seen. Any name that is still lost may
// have been the only one below a subfolder, and its key tells nothing of the folders above its own.
func (l Lost) MayHideEntries() bool {
	names := Parse(l.Names)
	return l.Release != 0 || names.cells != nil || slices.ContainsFunc(names.pairs, func(p pair) bool { return p.key != p.key.settled() })
}

// Recheck is for a box that was behind the cookies, and may have caught up or had an excerpt since.
// It reports whether that has shown them to be another ledger's, so that the read must begin again.
func (j *Jar) Recheck() bool {
	if !j.isAhead {
		return false
	}
	was := j.lost.Text()
	j.gatherLost()
	return j.lost.Text() != was
}

// Resume is for a box that runs a call on another's behalf, and may be able to tell more of what the client has lost.
func (n Network) Resume(seen, anchors string, lost Lost) Jar {
	j := Jar{network: n, whole: seen, anchors: anchors, lostAsSent: lost.Names}
	j.gather()
	return j
}

// gatherLost takes all that the client has said is lost, since it may be of a recovery that this box has yet to hear of, and what else is.
func (j *Jar) gatherLost() {
	j.lost = Parse(j.lostAsSent)
	j.lost.merge(Parse(j.lostInWhole))
	hasRivals := slices.ContainsFunc(j.Seen.marks, j.isRivals)
	history := j.network.History
	if history == nil || !hasRivals && !history.Recovered() {
		return
	}
	accounted := j.lost.Highest()
	for _, n := range j.notes {
		if hasRivals || n.key == "" || history.GivenUp(n.version) {
			var v Versions
			j.read(&n, &v)
			j.addLost(v)
		}
	}
	j.addLost(Parse(j.whole))
	j.loseDropped(accounted)
	j.lost.settleBy(&Versions{})
}

// addLost takes one cookie's positions that were given up, or may be another ledger's.
// One that is known by its name is not taken again from a cell, where it would hold other names back too.
func (j *Jar) addLost(v Versions) {
	rivalsSince := object.Version(math.MaxUint64)
	for _, m := range v.marks {
		if since, isRivals := j.partsAt(m); isRivals {
			rivalsSince = min(rivalsSince, max(since, 1))
		}
	}
	isLost := func(position object.Version) bool {
		return position >= rivalsSince || j.network.History != nil && j.network.History.GivenUp(position)
	}
	known := Parse(cmp.Or(j.lostAsSent, j.lostInWhole))
	for i, cell := range v.cells {
		if isLost(cell) && !slices.ContainsFunc(known.pairs, func(p pair) bool { return p.version == cell }) {
			j.lost.raiseCell(i, cell)
		}
	}
	for _, p := range v.pairs {
		if isLost(p.version) && !p.key.isOfHost() && j.lost.pairAt(p.key.settled()) < p.version {
			j.lost.raise(p.key, p.version)
		}
	}
}

func (k key) settled() key { return key{settledSign, k[1], k[2], k[3]} }

// lostAt is Position for the cookie of what was lost.
func (v *Versions) lostAt(name object.Name) object.Version {
	return max(v.Position(name), v.pairAt(keyOf(name).settled()))
}

// settleBy settles the pairs of which a later version is shown, and any that have come back since they were settled.
func (v *Versions) settleBy(shown *Versions) {
	was := *v
	v.pairs = nil
	for _, p := range was.pairs {
		if was.pairAt(p.key.settled()) >= p.version || shown.pairAt(p.key) > p.version {
			p.key = p.key.settled()
		}
		v.raise(p.key, p.version)
	}
}

// textWithout leaves out the pairs of some keys. What has been folded stays.
func (v *Versions) textWithout(keys ...key) string {
	rest := Versions{cells: slices.Clone(v.cells), pairs: slices.Clone(v.pairs)}
	rest.pairs = slices.DeleteFunc(rest.pairs, func(p pair) bool { return slices.Contains(keys, p.key) })
	return rest.Text()
}
