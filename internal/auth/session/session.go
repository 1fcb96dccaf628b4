// Package session is the cookies that keep a client from going backwards. Versions is what one has seen, and a Jar is all of its cookies.
//
// For each name, Versions gives a position in the ledger, at or above every version of it that the client
// has seen. A box that is behind that position must refuse, so the position should be no higher than need be.
// The highest versions, which a cut-off box is likeliest to lack, are listed with a hash of their name. What
// doesn't fit is folded into two rows of cells that each keep a maximum, as in a count-min sketch: one row by
// the name's folder, and one by the whole name. Both cover the name, so the lower will do. A collision can
// only raise a position, so it may cost a refusal, but never the promise.
package session

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// A key is one digit from the hash of a name's folder, and three from the hash of the name.
	keyDigits = 4
	// rowCells divides the base, so that a key's first digit chooses a cell in one row, and its second in the other.
	rowCells = 32
	// maxPairs bounds the work of a lookup. It is more than one cookie and its notes have.
	maxPairs = 320
	// goldenRatio stirs a number, as in Fibonacci hashing.
	goldenRatio = 0x9e3779b97f4a7c15
)

type key [keyDigits]byte

// hostKey is for the position since which the cookie's host name has stood for its bucket. No name has it.
// It bears on every read, so it is never folded: any folder that shared its cell could hold back a whole site.
var hostKey = key{'#', '#', '#', '#'}

// freedKey has the same position if the host name was freed there, and so stands for no bucket.
var freedKey = key{'#', '#', '#', '0'}

func (k key) isOfHost() bool { return k == hostKey || k == freedKey }

type pair struct {
	key     key
	version object.Version
}

// Versions is what one client has seen. The zero value has seen nothing. A copy shares its memory.
type Versions struct {
	pairs []pair
	// cells are nil until something is folded.
	cells []object.Version
	marks []mark
}

// Bound narrows q to the versions of q.Name that would not take the client backwards, or to an earlier release.
func (v *Versions) Bound(q *api.Query) {
	if !v.isEmpty() {
		q.MinPosition = max(q.MinPosition, v.Position(q.Name), v.Position(bucketOf(q.Name)))
	}
}

// Position is at or above every version that has been noted under a name. The name need not be an object's: "BUCKET/" stands for a release.
func (v *Versions) Position(name object.Name) object.Version {
	k := keyOf(name)
	if v.cells == nil {
		return v.pairAt(k)
	}
	byFolder, byName := k.cells()
	return max(v.pairAt(k), min(v.cells[byFolder], v.cells[byName]))
}

// Highest is at or above every version that has been noted.
func (v *Versions) Highest() (highest object.Version) {
	for _, cell := range v.cells {
		highest = max(highest, cell)
	}
	for _, p := range v.pairs {
		highest = max(highest, p.version)
	}
	return highest
}

// Unmarked is a copy of the positions alone, with memory of its own.
func (v *Versions) Unmarked() Versions {
	return Versions{pairs: slices.Clone(v.pairs), cells: slices.Clone(v.cells)}
}

// Note records that the client is about to see a version or a deletion.
func (v *Versions) Note(name object.Name, version object.Version) { v.raise(keyOf(name), version) }

// NoteRecord is Note for a record. A release's link is noted for its whole bucket, which also keeps the cookie short.
func (v *Versions) NoteRecord(rec *object.Record) {
	if rec.Stored != 0 {
		v.NoteRelease(rec.Name, rec.Version)
	} else {
		v.Note(rec.Name, rec.Version)
	}
}

// NoteRelease is Note for a release of a name's bucket.
func (v *Versions) NoteRelease(name object.Name, release object.Version) {
	v.Note(bucketOf(name), release)
}

// NoteHost records the position at which the host name was given to the bucket that the client is about to see, or was freed.
func (v *Versions) NoteHost(since object.Version) { v.raise(hostKey, since) }

// NoteHostFreed adds to NoteHost that the host name was freed there.
func (v *Versions) NoteHostFreed(since object.Version) { v.raise(freedKey, since) }

// HostFreed is the last position at which the client has seen its host name freed, or zero.
func (v *Versions) HostFreed() object.Version { return v.pairAt(freedKey) }

// emptied has seen nothing, and has v's memory.
func (v *Versions) emptied() Versions { return Versions{pairs: v.pairs[:0], marks: v.marks[:0]} }

func (v *Versions) isEmpty() bool { return len(v.pairs) == 0 && v.cells == nil }

func (v *Versions) positions() []object.Version {
	all := append(make([]object.Version, 0, len(v.cells)+len(v.pairs)+1), v.cells...)
	for _, p := range v.pairs {
		all = append(all, p.version)
	}
	return all
}

func (v *Versions) find(k key) int {
	return slices.IndexFunc(v.pairs, func(p pair) bool { return p.key == k })
}

// pairAt is the version in a key's pair, or zero.
func (v *Versions) pairAt(k key) object.Version {
	if i := v.find(k); i >= 0 {
		return v.pairs[i].version
	}
	return 0
}

// raise gives a key a pair, even if its cells are as high.
func (v *Versions) raise(k key, version object.Version) {
	if i := v.find(k); i >= 0 {
		v.pairs[i].version = max(v.pairs[i].version, version)
	} else if version != 0 {
		v.pairs = append(withRoom(v.pairs, maxNotes), pair{key: k, version: version})
	}
	if len(v.pairs) > maxPairs {
		v.fold(maxPairs / 2)
	}
}

// withRoom spares a read the allocations by which a list would grow from nothing.
func withRoom[T any](list []T, usual int) []T { return slices.Grow(list, max(usual-len(list), 0)) }

func (v *Versions) raiseCell(i int, version object.Version) {
	if v.cells == nil {
		v.cells = make([]object.Version, 2*rowCells)
	}
	v.cells[i] = max(v.cells[i], version)
}

// raiseAll holds every name to a position.
func (v *Versions) raiseAll(position object.Version) {
	for i := range 2 * rowCells {
		v.raiseCell(i, position)
	}
}

// merge has v cover another too.
func (v *Versions) merge(other Versions) {
	for i, version := range other.cells {
		v.raiseCell(i, version)
	}
	for _, p := range other.pairs {
		v.raise(p.key, p.version)
	}
	for _, m := range other.marks {
		v.addMark(m)
	}
}

// fold keeps so many of the highest pairs, the host name's first, and moves the others into the cells.
func (v *Versions) fold(keep int) {
	rank := func(p pair) object.Version {
		if p.key.isOfHost() {
			return math.MaxUint64
		}
		return p.version
	}
	slices.SortStableFunc(v.pairs, func(a, b pair) int { return cmp.Compare(rank(b), rank(a)) })
	keep = min(keep, len(v.pairs))
	for _, p := range v.pairs[keep:] {
		byFolder, byName := p.key.cells()
		v.raiseCell(byFolder, p.version)
		v.raiseCell(byName, p.version)
	}
	v.pairs = v.pairs[:keep]
}

func (k key) cells() (byFolder, byName int) {
	return digit(k[0]) % rowCells, rowCells + digit(k[1])%rowCells
}

func bucketOf(name object.Name) object.Name { return name[:strings.IndexByte(string(name), '/')+1] }

func keyOf(name object.Name) key {
	folder := hash(string(name[:strings.LastIndexByte(string(name), '/')+1]))
	whole := hash(string(name))
	return key{hashDigit(folder, 1), hashDigit(whole, 1), hashDigit(whole, 2), hashDigit(whole, 3)}
}

// hashDigit spells the nth digit of a hash, counting from one at its high end.
func hashDigit(hash uint64, n int) byte { return digits[hash>>(64-n*digitBits)%base] }

// hash is FNV-1a, stirred so that a name's last letter reaches the high bits. Every box must compute the same.
func hash(text string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(text))
	return (h.Sum64() ^ h.Sum64()>>32) * goldenRatio
}
