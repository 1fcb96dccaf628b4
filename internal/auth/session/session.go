// Package session is the cookies that keep a client from going backwards. Versions is the value of one, and a Jar is all of a client's.
//
// For each name a cookie gives a position in the ledger, at or above every version of it that the client
// has seen. A box that is behind that position must refuse, so the position should be no higher than need be.
// The highest versions, which a cut-off box is likeliest to lack, are listed with a hash of their name. What
// doesn't fit is folded into two rows of cells that each keep a maximum, as in a count-min sketch: one row by
// the name's folder, and one by the whole name. Both cover the name, so the lower will do. A collision can
// only raise a position, so it may cost a refusal, but never the promise.
package session

import (
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxBytes keeps a cookie, which goes with every request, within one packet.
	maxBytes = 900
	// A key is one digit from the hash of a name's folder, and three from the hash of the name.
	keyDigits = 4
	// rowCells divides the base, so that a key's first digit chooses a cell in one row, and its second in the other.
	rowCells = 32
	// headDigits are the width of each number, and whether there are cells.
	headDigits = 2
	// maxWidth holds any version.
	maxWidth = 11
	// A digit holds digitBits, and so has base values.
	digitBits = 6
	base      = 1 << digitBits
	// digits are in ASCII order, so numbers of one width compare as text.
	digits = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"
)

// Versions is what one client has seen. The zero value has seen nothing.
//
// It is the cookie's own text, in fields of fixed width, so that a read decodes only the numbers that
// concern it: the head, then the two rows if anything has been folded, and then pairs of a key and a version.
// Any text is safe to use, and a damaged one harms only its sender.
type Versions string

// Bound narrows q to the versions of q.Name that would not take the client backwards, or to an earlier release.
func (v Versions) Bound(q *api.Query) {
	if v != "" {
		q.MinPosition = max(q.MinPosition, v.Position(q.Name), v.Position(bucketOf(q.Name)))
	}
}

// NoteRecord is Note for a record. A release's link is noted for its whole bucket, which also keeps the cookie short.
func (v *Versions) NoteRecord(rec *object.Record) bool {
	if rec.Stored != 0 {
		return v.NoteRelease(rec.Name, rec.Version)
	}
	return v.Note(rec.Name, rec.Version)
}

// NoteRelease is Note for a release of a name's bucket.
func (v *Versions) NoteRelease(name object.Name, release object.Version) bool {
	return v.Note(bucketOf(name), release)
}

func bucketOf(name object.Name) object.Name { return name[:strings.IndexByte(string(name), '/')+1] }

// Position is at or above every version that has been noted under a name. The name need not be an
// object's: "BUCKET/" can stand for something that concerns a whole bucket.
func (v Versions) Position(name object.Name) object.Version {
	if v == "" {
		return 0
	}
	key := keyOf(name)
	return v.split().position(string(key[:]))
}

// Highest is at or above every version that has been noted.
func (v Versions) Highest() (highest object.Version) {
	t := v.split()
	for i := 0; i < len(t.cells); i += t.width {
		highest = max(highest, number(t.cells[i:][:t.width]))
	}
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		highest = max(highest, number(t.versionAt(i)))
	}
	return highest
}

// Note records that the client is about to see a version or a deletion, and reports whether that changed v.
func (v *Versions) Note(name object.Name, version object.Version) bool {
	hashed := keyOf(name)
	return v.noteKey(string(hashed[:]), version)
}

func (v *Versions) noteKey(key string, version object.Version) bool {
	t := v.split()
	if version <= t.position(key) {
		return false
	}
	*v = t.with(key, version).join()
	return true
}

// union gives every name a position at or above that of each of the others. It is the same for the same arguments, on every box, and has no marks.
func union(all ...Versions) Versions {
	t := table{width: 1}
	for _, v := range all {
		t = t.withCellsOf(v.split())
	}
	for _, v := range all {
		for key, version := range v.split().eachPair {
			if version > t.position(key) {
				t = t.with(key, version)
			}
		}
	}
	return t.join()
}

// folded is v with no pairs but the host name's, which is shorter and more cautious.
func (v Versions) folded() Versions {
	t := v.split()
	for t.without(hostKey).pairs != "" {
		t = t.foldLowest()
	}
	return t.join()
}

// A table is the parts of a Versions.
type table struct {
	width        int // of each version, in digits
	cells, pairs string
}

// split gives an empty table for text of the wrong shape.
func (v Versions) split() table {
	if len(v) < headDigits || len(v) > maxBytes {
		return table{width: 1}
	}
	t := table{width: digit(v[0])}
	rest := string(v[headDigits:])
	cellBytes := min(digit(v[1]), 1) * 2 * rowCells * t.width
	if t.width < 1 || t.width > maxWidth || len(rest) < cellBytes || (len(rest)-cellBytes)%t.pairWidth() != 0 {
		return table{width: 1}
	}
	t.cells = rest[:cellBytes]
	t.pairs = rest[cellBytes:]
	return t
}

// join undoes split, and folds what doesn't fit.
func (t table) join() Versions {
	for t.bytes() > maxBytes {
		t = t.foldLowest()
	}
	width := digits[t.width:][:1]
	hasCells := digits[min(len(t.cells), 1):][:1]
	return Versions(width + hasCells + t.cells + t.pairs)
}

// with replaces a key's pair.
func (t table) with(key string, version object.Version) table {
	t, text := t.without(key).holding(version)
	t.pairs += key + text
	return t
}

func (t table) without(key string) table {
	if i := t.find(key); i >= 0 {
		t.pairs = t.pairs[:i] + t.pairs[i+t.pairWidth():]
	}
	return t
}

// withCellsOf raises each cell to the other table's.
func (t table) withCellsOf(other table) table {
	if other.cells == "" {
		return t
	}
	for t.width < other.width {
		t = t.widen()
	}
	for other.width < t.width {
		other = other.widen()
	}
	if t.cells == "" {
		t.cells = other.cells
		return t
	}
	var cells []byte
	for i := 0; i < len(t.cells); i += t.width {
		cells = append(cells, max(t.cells[i:][:t.width], other.cells[i:][:t.width])...)
	}
	t.cells = string(cells)
	return t
}

// eachPair leaves out the marks.
func (t table) eachPair(yield func(key string, version object.Version) bool) {
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		key := t.pairs[i:][:keyDigits]
		if !isMarkKey(key) && !yield(key, number(t.versionAt(i))) {
			return
		}
	}
}

// holding makes the table wide enough for a version, and spells that.
func (t table) holding(version object.Version) (table, string) {
	for t.width < maxWidth && version>>(digitBits*t.width) != 0 {
		t = t.widen()
	}
	var text [maxWidth]byte
	for i := range t.width {
		text[i] = digits[version>>(digitBits*(t.width-1-i))%base]
	}
	return t, string(text[:t.width])
}

func (t table) bytes() int { return headDigits + len(t.cells) + len(t.pairs) }

func (t table) pairWidth() int { return keyDigits + t.width }

func (t table) versionAt(pair int) string { return t.pairs[pair+keyDigits:][:t.width] }

// cellsOf gives the offsets of a key's two cells.
func (t table) cellsOf(key string) [2]int {
	return [2]int{digit(key[0]) % rowCells * t.width, (rowCells + digit(key[1])%rowCells) * t.width}
}

// find gives the offset of a key's pair, or -1.
func (t table) find(key string) int {
	for i, step := 0, t.pairWidth(); i < len(t.pairs); i += step {
		if t.pairs[i+1] == key[1] && t.pairs[i:i+keyDigits] == key {
			return i
		}
	}
	return -1
}

func (t table) position(key string) (position object.Version) {
	if t.cells != "" && key != hostKey {
		at := t.cellsOf(key)
		position = number(min(t.cells[at[0]:][:t.width], t.cells[at[1]:][:t.width]))
	}
	return max(position, t.pairAt(key))
}

// pairAt is the version in a key's pair, or zero.
func (t table) pairAt(key string) object.Version {
	if i := t.find(key); i >= 0 {
		return number(t.versionAt(i))
	}
	return 0
}

// foldLowest moves the pair with the lowest version into the cells. It takes the host name's only if there is no other.
func (t table) foldLowest() table {
	host := t.find(hostKey)
	lowest := 0
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		if i != host && (lowest == host || t.versionAt(i) < t.versionAt(lowest)) {
			lowest = i
		}
	}
	if t.cells == "" {
		t.cells = strings.Repeat(digits[:1], 2*rowCells*t.width)
	}
	for _, at := range t.cellsOf(t.pairs[lowest:]) {
		if version := t.versionAt(lowest); version > t.cells[at:][:t.width] {
			t.cells = t.cells[:at] + version + t.cells[at+t.width:]
		}
	}
	t.pairs = t.pairs[:lowest] + t.pairs[lowest+t.pairWidth():]
	return t
}

// widen gives every number a leading zero.
func (t table) widen() table {
	var cells, pairs []byte
	for i := 0; i < len(t.cells); i += t.width {
		cells = append(cells, digits[0])
		cells = append(cells, t.cells[i:][:t.width]...)
	}
	for i := 0; i < len(t.pairs); i += t.pairWidth() {
		pairs = append(pairs, t.pairs[i:][:keyDigits]...)
		pairs = append(pairs, digits[0])
		pairs = append(pairs, t.versionAt(i)...)
	}
	return table{width: t.width + 1, cells: string(cells), pairs: string(pairs)}
}

func keyOf(name object.Name) [keyDigits]byte {
	folder := hash(string(name[:strings.LastIndexByte(string(name), '/')+1]))
	whole := hash(string(name))
	return [...]byte{hashDigit(folder, 1), hashDigit(whole, 1), hashDigit(whole, 2), hashDigit(whole, 3)}
}

// hashDigit spells the nth digit of a hash, counting from one at its high end.
func hashDigit(hash uint64, n int) byte { return digits[hash>>(64-n*digitBits)%base] }

// hash is stirred so that a name's last letter reaches the high bits. Every box must compute the same.
func hash(text string) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15 // as in Fibonacci hashing
	h := fnv(text)
	return (h ^ h>>32) * goldenRatio
}

// fnv is FNV-1a, written out because hash/fnv would allocate on every read.
func fnv(text string) uint64 {
	const (
		offsetBasis = 14695981039346656037
		prime       = 1099511628211
	)
	h := uint64(offsetBasis)
	for i := range len(text) {
		h = (h ^ uint64(text[i])) * prime
	}
	return h
}

func digit(c byte) int { return max(strings.IndexByte(digits, c), 0) }

func number(text string) (n object.Version) {
	for i := range len(text) {
		n = n<<digitBits | object.Version(digit(text[i]))
	}
	return n
}
