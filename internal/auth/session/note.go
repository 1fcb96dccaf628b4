package session

import (
	"math/rand/v2"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A note's name is the network's prefix, its case digits, a key and a version. Its value is the id of that version's history span, and a nonce.
// A seal has sealSign and a group's id in place of the key, and the group's highest version.
const (
	notePrefix = "tw"
	// noteMarkDigits of the network's mark follow that. A browser may have 180 notes, and nginx takes 8 KB of them.
	noteMarkDigits = 4
	// caseDigits say which of the letters after them are capitals, since curl takes names that differ only in that for one.
	caseDigits      = 3
	caseBits        = 5
	noteHead        = len(notePrefix) + noteMarkDigits + caseDigits
	historyIDDigits = maxWidth
	nonceDigits     = 3

	sealSign = "+"
	idDigits = 6
	// confirmedKey is that of a seal for all that a client may have lost. No whole lists it.
	confirmedKey = sealSign + "------"
)

// A note is one of a client's small cookies, as it was sent.
type note struct {
	name, value string
	// key is empty for what an earlier build set in its place: a part, whose value is a Versions. version is then its highest.
	key     string
	version object.Version
}

// IsOurs reports whether a cookie is one that some network's boxes set.
func IsOurs(cookie string) bool {
	name, _, _ := strings.Cut(strings.TrimSpace(cookie), "=")
	return strings.HasPrefix(name, CookiePrefix) || isNoteName(name) && strings.Trim(name[len(notePrefix):][:noteMarkDigits], "0123456789abcdef") == ""
}

// isNoteName goes by the case digits, which a site's own cookie, such as tw2025_session, does not have.
func isNoteName(name string) bool {
	if len(name) <= noteHead+keyDigits || !strings.HasPrefix(name, notePrefix) {
		return false
	}
	cases := casesOf(name[noteHead:])
	return name[noteHead-caseDigits:noteHead] == string(cases[:])
}

func casesOf(text string) (cases [caseDigits]byte) {
	for i := range len(text) {
		if 'A' <= text[i] && text[i] <= 'Z' {
			cases[i%caseDigits] ^= 1 << (i / caseDigits % caseBits)
		}
	}
	for i, bits := range cases {
		cases[i] = digits[bits] // the first 32 have no small letter
	}
	return cases
}

// parseNote takes a cookie that has the network's prefix.
func parseNote(name, value string) (n note, ok bool) {
	keyEnd := noteHead + keyDigits
	if len(name) > noteHead && name[noteHead] == sealSign[0] {
		keyEnd = noteHead + len(confirmedKey)
	}
	if len(name) <= keyEnd || len(name) > keyEnd+maxWidth || len(value) != historyIDDigits+nonceDigits || !isNoteName(name) {
		return n, false
	}
	return note{name: name, value: value, key: name[noteHead:keyEnd], version: number(name[keyEnd:])}, true
}

// isSpelt matters because a note's name is sent back in a header.
func isSpelt(name string) bool {
	for i := range len(name) {
		if c := name[i]; digit(c) == 0 && c != digits[0] && c != sealSign[0] && c != hostKey[0] {
			return false
		}
	}
	return true
}

// id stands for a note as it was set once, nonce and all.
func (n note) id() string { return idOf(hash(n.name + "=" + n.value)) }

func (n note) isSeal() bool { return len(n.key) > keyDigits }

// isListed reports whether a note is a seal that the whole covers.
func (j *Jar) isListed(n note) bool {
	return n.isSeal() && strings.Contains(j.sealed, n.key[len(sealSign):])
}

// read adds what a note says to v.
func (j *Jar) read(n *note, v *Versions) {
	switch {
	case n.key == "":
		part := Parse(n.value)
		if everything := part.pairAt(key{'*', '*', '*', '*'}); everything != 0 {
			part.raiseAll(everything)
		}
		n.version = part.Highest()
		v.merge(part)
		return
	case j.isListed(*n):
		return
	case n.isSeal():
		v.raiseAll(n.version)
	default:
		v.raise(key([]byte(n.key)), n.version)
	}
	v.addMark(mark{HistorySpan: object.HistorySpan{ID: uint64(number(n.value[:historyIDDigits])), From: n.version, Through: n.version}})
}

// idOf stands for a hash in the whole.
func idOf(hashed uint64) string { return string(spell(nil, hashed>>(64-idDigits*digitBits), idDigits)) }

// sealOf stands for a group of notes.
func sealOf(group []note) (seal note) {
	var sum uint64
	for _, n := range group {
		sum += hash(n.name)
		seal.version = max(seal.version, n.version)
	}
	seal.key = sealSign + idOf(sum)
	return seal
}

// setNote gives the header for a key and a version. A browser that is short of room drops notes before the site's own cookies.
func (j *Jar) setNote(n note) string {
	var room [noteHead + len(confirmedKey) + maxWidth + 1 + historyIDDigits + nonceDigits]byte
	text := spell(append(room[:noteHead], n.key...), uint64(n.version), widthOf(n.version))
	cases := casesOf(string(text[noteHead:]))
	copy(text[noteHead-caseDigits:], cases[:])
	copy(text, j.network.notePrefix)
	text = spell(spell(append(text, '='), j.Seen.historyAt(n.version), historyIDDigits), rand.Uint64(), nonceDigits)
	return string(text) + j.attributes() + "; Priority=Low"
}
