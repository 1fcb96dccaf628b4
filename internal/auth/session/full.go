package session

import (
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A jar that has too many cookies drops the oldest, and curl leaves some out. What is left looks just like the jar of a client that
// never had them. So one that is nearly as full as its kind can be is held to the leader's position, or refused,
// unless it still has its oldest note.

const (
	// fullCookies is a margin, for cookies of other paths, below the 50 that RFC 6265 asks a jar to keep.
	fullCookies = 45
	// fullIntactCookies is for a jar that may have no limit. A confirmation stops it growing, and a hundred answers in flight still fit in nginx's 8 KB.
	fullIntactCookies = 100
	// fullRoomyCookies is a margin below the 150 that Chromium and Firefox leave when they drop some, and that curl sends.
	fullRoomyCookies = 140
	// curl also stops before its request's head has curlMostBytes, and its other headers are seldom longer than the difference.
	curlFullBytes = 7400
	curlMostBytes = 8190
)

// For is the network as a client with a User-Agent sees it. Without that, a jar is taken to be as small as any.
func (n Network) For(userAgent string) Network {
	n.userAgent = userAgent
	return n
}

// hasRoomyJar is true of browsers and curl, which bring their own jars. A library's name says nothing of the jar that it was given.
func hasRoomyJar(userAgent string) bool {
	return strings.Contains(userAgent, " AppleWebKit/") || strings.Contains(userAgent, " Gecko/") || isCurl(userAgent)
}

func isCurl(userAgent string) bool { return strings.HasPrefix(userAgent, "curl/") }

// isIntact reports whether the oldest note that the whole's answer left is still there, or the oldest group that has not been sealed since.
func (j *Jar) isIntact() bool {
	if slices.ContainsFunc(j.notes, func(n note) bool { return n.id() == j.witness }) {
		return true
	}
	if len(j.notes) < groupNotes {
		return false
	}
	earlier, _, isListed := strings.Cut(j.sealed, sealOf(j.notes[:groupNotes]).key[len(sealSign):])
	for ; isListed && len(earlier) >= idDigits; earlier = earlier[idDigits:] {
		isListed = slices.ContainsFunc(j.notes, func(n note) bool { return n.isSeal() && n.key[len(sealSign):] == earlier[:idDigits] })
	}
	return isListed
}

// mostCookies is as many as the jar may have had before answers in flight ended notes, each of which left a seal.
func (j *Jar) mostCookies() int {
	most := j.cookies
	before := j.cookies
	for _, n := range slices.Backward(j.notes) {
		before--
		if n.key == confirmedKey {
			return math.MaxInt // any number of answers share one
		}
		if n.isSeal() {
			before += groupNotes
			most = max(most, before)
		}
	}
	return most
}

// mayHaveDropped takes no proof from a very full jar, since browsers don't go only by age, and curl leaves out the newest.
func (j *Jar) mayHaveDropped() bool {
	isRoomy := j.cookies >= fullCookies-groupNotes && hasRoomyJar(j.network.userAgent)
	// Most seals stand for notes that went one group after another, and never filled the jar together. A drop is hidden only by
	// ending cookies that were set twice, which are few. These margins are from the random histories, and are no proof.
	hidden := groupNotes - 1
	if isRoomy {
		hidden = maxGroups * groupNotes
	}
	most := j.cookies
	if j.writtenAt != 0 { // an earlier build's whole has no witness
		most = min(j.mostCookies(), j.cookies+hidden)
	}
	switch {
	case most < fullCookies:
		return false
	case isRoomy:
		return j.cookies >= fullRoomyCookies || most >= fullRoomyCookies && !j.isIntact()
	}
	return j.cookies >= fullIntactCookies || !j.isIntact()
}

// mayLackNotes reports whether the client may have dropped a note, or left one out.
func (j *Jar) mayLackNotes() bool {
	mayBeCut := curlFullBytes <= j.bytes && j.bytes <= curlMostBytes || j.whole == "" // which came with every note
	return (len(j.notes) > 0 || j.emptied != "") && (mayBeCut || j.mayHaveDropped())
}

// IsFull reports whether the cookies may lack something that the client has seen. It must then be Confirmed, or refused.
func (j *Jar) IsFull() bool { return j.confirmed == 0 && j.mayLackNotes() }

// Confirmed holds a full jar to a position that the leader reached after the request came.
func (j *Jar) Confirmed(position object.Version) {
	if j.IsFull() {
		j.gatherLost() // the box may have just heard of a recovery
		j.confirmed = position
		var all Versions
		all.raiseAll(position)
		j.network.MarkOwn(&all)
		j.Seen.merge(all)
	}
}

// loseDropped covers what no confirmation can: a dropped note of a version that this ledger lacks, which may have been any name's.
// It takes a jar that was filled by a box with such versions. accounted is the highest of which the client had been told before that.
func (j *Jar) loseDropped(accounted object.Version) {
	highest := j.lost.Highest()
	if j.network.History.GivenUp(j.writtenAt) {
		highest = max(highest, j.writtenAt)
	}
	if highest > accounted && j.mayLackNotes() {
		j.lost.raiseAll(highest)
	}
}
