package session

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Of two answers that set one cookie, a client keeps whichever comes last, and a browser has many on their way at once. So it has:
//
//   - The whole, a Versions under a fixed name, which any answer with news overwrites. A client that sends one request at a time needs no more.
//   - A note for each piece of news. Its name is a key and a version, so no other answer can lower it.
//   - A seal for each group of old notes that an answer has ended. The whole lists the seals that it covers. One that it doesn't
//     list, because an earlier whole came later, holds every name to the group's highest version.

const (
	// CookiePrefix begins the names of every network's cookies, other than its notes.
	CookiePrefix = "tidewater-"
	// separator, which is no digit, parts the fields of the whole: its Versions, what was lost, its seals, and its canary.
	// An earlier build takes all after the first for what was lost, and that for damaged if there is more than one.
	separator = "."
	// stampSign ends each of the two fields that lead the whole's seals: where it was written, and its witness.
	// It also begins the anchors that follow them, which an earlier build takes for more seals.
	stampSign = ":"
)

// A Jar is the cookies that came with one request.
type Jar struct {
	// Shown is what the answer is about to show the client, and Seen is all that its cookies say that it has.
	Shown, Seen Versions

	network Network
	// whole and the next three are that cookie's fields, and lostAsSent is the cookie of what was lost.
	whole, lostInWhole, sealed, canary, lostAsSent string
	// writtenAt is the furthest position of the boxes that wrote the whole. An earlier build's has none.
	writtenAt object.Version
	// witness is the id of the oldest note that the whole's answer left to the client.
	witness string
	// anchors is the text of the whole's.
	anchors string
	// notes are in the order in which they were sent, which for a browser is oldest first.
	notes []note
	// lost has the positions of all the cookies that this ledger lacks.
	lost Versions
	// cookies and bytes count the site's own too.
	cookies, bytes int
	// confirmed is the leader's position, if that was needed.
	confirmed object.Version
	// keepsEnded is set if the client sends back cookies that were ended. It would collect notes without bound, so it gets none.
	keepsEnded bool
	// emptied is the name of a note that is about to expire, if there is one.
	emptied string
	// isAhead is set if the box has yet to reach some mark. reach is where the whole's oldest begins, if it may have dropped others.
	isAhead bool
	reach   object.Version
}

// ParseCookies reads a request's Cookie headers. A cookie that is plainly damaged has seen nothing.
func (n Network) ParseCookies(headers ...string) (j Jar) {
	j.Refill(n, headers...)
	return j
}

// Refill is ParseCookies into a Jar that is done with. It reuses the Jar's memory, so that a read allocates none.
func (j *Jar) Refill(n Network, headers ...string) {
	clear(j.notes)
	*j = Jar{network: n, notes: j.notes[:0], Seen: j.Seen, Shown: j.Shown.emptied()}
	for _, header := range headers {
		j.bytes += len(header)
		for name, value := range Cookies(header) {
			j.take(name, value)
		}
	}
	if isCurl(n.userAgent) {
		j.orderAsSet()
	}
	j.gather()
}

func (j *Jar) take(name, value string) {
	j.cookies++
	suffix, isLong := strings.CutPrefix(name, j.network.wholeName)
	switch {
	case !isLong && !strings.HasPrefix(name, j.network.notePrefix):
	case isLong && suffix == "" && j.whole == "":
		j.whole, value, _ = strings.Cut(value, separator)
		j.lostInWhole, value, _ = strings.Cut(value, separator)
		j.sealed, j.canary, _ = strings.Cut(value, separator)
		if position, rest, found := strings.Cut(j.sealed, stampSign); found {
			j.writtenAt = number(position)
			j.witness, j.sealed, _ = strings.Cut(rest, stampSign)
			j.sealed, j.anchors, _ = strings.Cut(j.sealed, stampSign)
		}
	case isLong && suffix == lostSuffix:
		j.lostAsSent = value
	case !isSpelt(name):
	case value == ended:
		j.keepsEnded = true
	case strings.HasPrefix(value, emptied):
		j.emptied = name
	case isLong && suffix != "":
		j.notes = append(j.notes, note{name: name, value: value})
	default:
		if n, ok := parseNote(name, value); ok {
			j.notes = append(j.notes, n)
		}
	}
}

// gather puts together what the cookies say.
func (j *Jar) gather() {
	j.Seen.parse(j.whole)
	if len(j.Seen.marks) >= maxMarks {
		j.reach = j.Seen.marks[len(j.Seen.marks)-1].From
	}
	for i := range j.notes {
		j.read(&j.notes[i], &j.Seen)
	}
	j.gatherLost()
}

// IsWithin reports whether all that the client has seen is in this box's ledger, at or below a position. Nothing in its
// cookies then stands in the way of a name's newest version.
func (j *Jar) IsWithin(position object.Version) bool {
	history := j.network.History
	isHostLost := history != nil && history.GivenUp(j.Host())
	return j.Seen.Highest() <= position && j.lost.isEmpty() && !isHostLost && !j.isAhead && !j.IsFull()
}

// Show adds to Shown what an earlier answer showed.
func (j *Jar) Show(shown *Versions) { j.Shown.merge(*shown) }

// Bound is Versions.Bound for all that the client has seen, and is being shown.
func (j *Jar) Bound(q *api.Query) {
	j.Shown.Bound(q)
	j.Seen.Bound(q)
	if j.isAhead && q.MinPosition != 0 && q.MinPosition > j.checked() {
		q.MinPosition = max(q.MinPosition, j.reach)
	}
	j.Lost(q.Name).Bound(q)
}

// Host is at or above every position that was given to NoteHost. What holds every name holds the host name too.
func (j *Jar) Host() object.Version {
	if j.Seen.cells == nil {
		return j.Seen.pairAt(hostKey)
	}
	return max(j.Seen.pairAt(hostKey), slices.Min(j.Seen.cells))
}
