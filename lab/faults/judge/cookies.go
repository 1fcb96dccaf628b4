package judge

import (
	"math"
	"net/http"
	"slices"
)

// namesInACookie is how many names a cookie can tell apart. It is cautious about the rest: see docs/reference/never-backwards.md.
const namesInACookie = 60

// unknownVersion is later than any other. It stands for the number of a write whose answer was lost.
const unknownVersion = math.MaxUint64

// findCookieReads lists the reads of each client that keeps cookies.
func (j *judge) findCookieReads() {
	j.cookieReads = map[int][]*Read{}
	add := func(r *Read) {
		if r.Memory == Cookies {
			j.cookieReads[r.Client] = append(j.cookieReads[r.Client], r)
		}
	}
	for i := range j.Reads {
		add(&j.Reads[i])
	}
	for i := range j.Visits {
		add(&j.Visits[i].Read)
	}
}

// cookieRulesOut reports whether a client has seen a later version of a name than the one due, or a later release.
func (j *judge) cookieRulesOut(r *Read, due *Write) bool {
	return j.seenBefore(r)[r.Name] > due.Version || isApp(r.Name) && j.releaseSeenBefore(r) > j.newestUntil(r, due)
}

// callIsAheadOfADeletion reports whether a service looked for a deleted file, for a client that has seen more than the box is owed.
func (j *judge) callIsAheadOfADeletion(r *Read, due *Write) bool {
	mayBeDeleted := slices.ContainsFunc(j.writes[r.Name], func(w *Write) bool { return w.From <= r.To && j.mayDelete(w, due.Version) })
	return r.Method == Call && mayBeDeleted && j.namesSeenAbove(r, j.position(r)) > 0
}

// cookieIsFull reports whether a client has seen more newer names than its cookie can tell apart.
func (j *judge) cookieIsFull(r *Read, due *Write) bool {
	return j.namesSeenAbove(r, j.newestUntil(r, due)) > namesInACookie
}

// newestUntil is the position up to which a read's box knows the version due to be its name's newest.
func (j *judge) newestUntil(r *Read, due *Write) uint64 {
	position := j.position(r)
	for _, w := range j.writes[r.Name] {
		if w.Version > due.Version {
			position = min(position, w.Version-1)
		}
	}
	return position
}

func (j *judge) namesSeenAbove(r *Read, position uint64) (count int) {
	for _, version := range j.seenBefore(r) {
		if version > position {
			count++
		}
	}
	return count
}

// seenBefore gives the highest version of each name that a read's client may have been shown.
func (j *judge) seenBefore(r *Read) map[string]uint64 {
	seen := map[string]uint64{}
	for _, earlier := range j.cookieReads[r.Client] {
		if earlier == r || earlier.To > r.From {
			continue
		}
		version := earlier.Version
		if earlier.Method == Call && earlier.Status == http.StatusNotFound {
			version = j.lastDeletion(earlier)
		}
		seen[earlier.Name] = max(seen[earlier.Name], version)
	}
	return seen
}

// releaseSeenBefore is the newest release that had been ordered when a read's client was last answered from the app.
// A file that several releases share counts as the newest's.
func (j *judge) releaseSeenBefore(r *Read) (release uint64) {
	for _, earlier := range slices.Backward(j.cookieReads[r.Client]) {
		answered := earlier.served() || earlier.Status == http.StatusNotFound
		if earlier.To > r.From || !isApp(earlier.Name) || !answered {
			continue
		}
		for _, w := range j.writes[IndexName] {
			if w.From <= earlier.To {
				release = max(release, w.Version)
			}
		}
		break
	}
	return release
}

// position is the highest version, of any name, that a read's box must have heard of.
func (j *judge) position(r *Read) (highest uint64) {
	for _, writes := range j.writes {
		for _, w := range slices.Backward(writes) {
			if w.Acknowledged() && w.Version > highest && j.heard(r, w) {
				highest = w.Version
			}
		}
	}
	return highest
}
