package object

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// maxPurges bounds a bucket's Purges, which every read from it goes through.
const maxPurges = 64

// A Purge says that what was fetched earlier from the bucket's origin, under a prefix of keys, must be checked with it.
type Purge struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	// At is the purge's position in the ledger.
	At Version `cbor:"2,keyasint"`
}

// Purges are a bucket's, oldest first. They are never modified.
type Purges []Purge

// Latest is the position of the last purge that covers a key, or zero. It never falls.
func (ps Purges) Latest(key string) Version {
	for _, p := range slices.Backward(ps) {
		if strings.HasPrefix(key, p.Prefix) {
			return p.At
		}
	}
	return 0
}

// With adds a purge. If there are then too many, the oldest two become one that
// covers both. That has some other keys checked for nothing, and lets none escape.
func (ps Purges) With(next Purge) Purges {
	superseded := func(p Purge) bool { return strings.HasPrefix(p.Prefix, next.Prefix) }
	ps = slices.DeleteFunc(slices.Clone(ps), superseded)
	ps = append(ps, next)
	if len(ps) <= maxPurges {
		return ps
	}
	ps[1].Prefix = commonPrefix(ps[0].Prefix, ps[1].Prefix)
	return ps[1:]
}

// commonPrefix ends at a whole character, since the ledger keeps only UTF-8.
func commonPrefix(a, b string) string {
	for !strings.HasPrefix(b, a) {
		_, last := utf8.DecodeLastRuneInString(a)
		a = a[:len(a)-last]
	}
	return a
}

// CheckPurge refuses as Malformed a prefix that could be no key's, or looks like a pattern or a URL.
func CheckPurge(bucket, prefix string) error {
	if at := strings.IndexAny(prefix, "*?"); at >= 0 { // it would seem to succeed, and purge nothing
		return Refuse(Malformed, "a purge takes the start of some keys, with no pattern or query; this covers what you gave: %s/%s", bucket, prefix[:at])
	}
	return checkPrefix(bucket, prefix)
}
