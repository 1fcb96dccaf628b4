package judge

import (
	"maps"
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

// cookieRulesOut reports whether what a client's cookie has seen may keep a box from giving it the version due.
func (j *judge) cookieRulesOut(r *Read, due *Write) bool {
	if r.Memory != Cookies {
		return false
	}
	seen := j.seenBefore(r)
	if seen[r.Name] > due.Version {
		return true
	}
	good := j.position(r)
	// A deleted file's name may have become a folder, so a service is told that it is missing only by a box that has all that its client has seen.
	// Never going backwards demands that, and no deadline forbids it: good covers every version that this box is owed.
	isAhead := slices.ContainsFunc(slices.Collect(maps.Values(seen)), func(version uint64) bool { return version > good })
	mayBeDeleted := slices.ContainsFunc(j.writes[r.Name], func(w *Write) bool {
		return w.Kind != Put && !w.Refused() && w.From <= r.To && (w.Version >= due.Version || !w.Acknowledged())
	})
	if r.Method == Call && mayBeDeleted && isAhead {
		return true
	}
	// The box can vouch for the version due as far as it has heard, and only up to the name's next.
	for _, w := range j.writes[r.Name] {
		if w.Version > due.Version {
			good = min(good, w.Version-1)
		}
	}
	if isApp(r.Name) && j.releaseSeenBefore(r) > good {
		return true
	}
	newer := 0
	for _, version := range seen {
		if version > good {
			newer++
		}
	}
	return newer > namesInACookie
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
