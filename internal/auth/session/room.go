package session

import (
	"slices"
	"strings"
)

// A stock nginx gives 502 for an answer whose head is over 4 KB. The client would then never get the cookies that end
// its notes, and so would ask in the same way for ever. So cookies take only the room that the answer's other headers leave.

const (
	// proxyHeadBytes leaves a margin for the status line, and for what is added last: Date, Connection, or a refusal's own headers.
	proxyHeadBytes = 4096 - 256
	// usualOtherBytes is as long as the headers of an answer that has only the box's own.
	usualOtherBytes = 400
	// leastTextBytes of the whole hold its cells and some twenty names. It is shortened by textStepBytes at a time.
	leastTextBytes = 400
	textStepBytes  = 100
	// bothTextsBytes is what a browser's 180 notes leave of nginx's 8 KB for a request's cookies, for the whole and what was lost.
	bothTextsBytes = 1300
)

// An outlay is how much an answer spends on cookies.
type outlay struct {
	// groups of notes are ended, and textBytes bounds the whole's Versions.
	groups, textBytes int
}

// smaller gives up speed before it gives up names. One group is still ended, or the jar would grow without bound.
func (o outlay) smaller() (_ outlay, ok bool) {
	if o.groups > 1 {
		o.groups--
	} else {
		o.textBytes -= textStepBytes
	}
	return o, o.textBytes >= leastTextBytes
}

// fit gives the cookies of the largest outlay that has room. If none has, no such proxy can be serving
// the site, and nothing is given up for one.
func fit(most outlay, otherBytes int, cookiesFor func(outlay) []string) []string {
	hasRoom := func(cookies []string) bool { return otherBytes+lengthOf(cookies) <= proxyHeadBytes }
	all := cookiesFor(most)
	if hasRoom(all) || !hasRoom(nil) {
		return all
	}
	for less, ok := most.smaller(); ok; less, ok = less.smaller() {
		if cookies := cookiesFor(less); hasRoom(cookies) {
			return cookies
		}
	}
	return all
}

// Amend is SetCookiesBeside for an answer that has some already, and gives them all. Those that another Jar
// made for the same request are taken over, so that no whole overwrites another with less, and none takes room twice.
func (j *Jar) Amend(earlier []string, otherBytes int) []string {
	var kept []string
	for _, header := range earlier {
		cookie, _, _ := strings.Cut(header, ";")
		name, value, _ := strings.Cut(cookie, "=")
		text, _, _ := strings.Cut(value, separator)
		isSetAnew := IsOurs(cookie) && (value == ended || value == emptied || j.isGroupsSeal(name, value))
		if name == j.network.wholeName {
			j.Seen.merge(Parse(text))
		} else if !isSetAnew && name != j.network.wholeName+lostSuffix {
			kept = append(kept, header)
		}
	}
	own := j.SetCookiesBeside(otherBytes + lengthOf(kept))
	if own == nil {
		return earlier
	}
	return append(kept, own...)
}

// isGroupsSeal reports whether a cookie is the seal of a group of the request's notes.
func (j *Jar) isGroupsSeal(name, value string) bool {
	n, _ := parseNote(name, value)
	for group := range slices.Chunk(j.notes, groupNotes) {
		if n.key == sealOf(group).key {
			return true
		}
	}
	return false
}

func lengthOf(cookies []string) (bytes int) {
	for _, cookie := range cookies {
		bytes += len("Set-Cookie: \r\n") + len(cookie)
	}
	return bytes
}
