package rules

import (
	"math/bits"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxNumbers is how many of a name's numbers are read, from its end: a zoom and a box's four edges, and one to spare.
	maxNumbers = 6
	// maxNumberBits keeps a number, and twice it, inside an int64. A longer run of digits is only text.
	maxNumberBits = 60
)

// A notation is a way in which names may write numbers. Every name is read in each, and the one that predicts best is used.
type notation struct {
	digits string
	// interleaved is set if the name ends in one key, whose bits belong to a column and a row in turn.
	interleaved bool
}

var notations = [...]notation{
	{digits: "0123456789"},
	{digits: "0123456789abcdef"},
	{digits: "0123", interleaved: true},                             // a quadkey
	{digits: "0123456789bcdefghjkmnpqrstuvwxyz", interleaved: true}, // a geohash
}

// coordinates are a name's numbers, the last first. Those of an interleaved key are its two halves and its length.
type coordinates [maxNumbers]int64

// A field is where a number lies in a name.
type field struct{ from, to int }

// A numberedName is a name, read in one notation.
type numberedName struct {
	notation
	name    string
	numbers coordinates
	fields  [maxNumbers]field
	count   int // of fields
}

func (n notation) value(c byte) int { return strings.IndexByte(n.digits, c) }
func (n notation) digitBits() int   { return bits.Len(uint(len(n.digits) - 1)) }

// read finds the numbers in a name, between its bucket and its extension. It reports whether there are any.
func (n notation) read(name object.Name) (numberedName, bool) {
	r := numberedName{notation: n, name: string(name)}
	first := len(name.Bucket()) + 1
	end := len(name)
	if dot := strings.LastIndexByte(r.name, '.'); dot > len(name.Folder()) && strings.Trim(r.name[dot+1:], "0123456789") != "" {
		end = dot
	}
	for end > first && r.count < maxNumbers {
		from := end
		for from > first && n.value(name[from-1]) >= 0 {
			from--
		}
		if from < end && (end-from)*n.digitBits() <= maxNumberBits {
			r.add(field{from: from, to: end})
		}
		if n.interleaved {
			break
		}
		end = from - 1
	}
	return r, r.count > 0
}

func (r *numberedName) add(f field) {
	var number int64
	for _, c := range []byte(r.name[f.from:f.to]) {
		number = number*int64(len(r.digits)) + int64(r.value(c))
	}
	r.fields[r.count] = f
	r.numbers[r.count] = number
	r.count++
	if r.interleaved {
		r.numbers = coordinates{2: int64(f.to - f.from)}
		for bit := range (f.to - f.from) * r.digitBits() {
			r.numbers[bit%2] |= number >> bit & 1 << (bit / 2)
		}
	}
}

// text hashes the name from an offset on, without its numbers.
func (r *numberedName) text(from int) (hash uint64) {
	end := len(r.name)
	for _, f := range r.fields[:r.count] {
		if f.from >= from {
			hash = roster.Score(r.name[f.to:end], hash)
			end = f.from
		}
	}
	return roster.Score(r.name[from:end], hash)
}

// pattern is shared by the names of a bucket that are as deep, and whose last parts differ only in their numbers.
// The folders between are left out, so what is learned of one film's segments holds for the next film's.
func (r *numberedName) pattern() uint64 {
	name := object.Name(r.name)
	shape := uint64(strings.Count(r.name, "/")<<8 | len(r.digits))
	return roster.Score(name.Bucket(), r.text(len(name.Folder()))+shape)
}

// widths are how many digits each number is padded to with zeros, where that is known.
type widths [maxNumbers]uint8

func (w *widths) learn(r *numberedName) {
	for i, f := range r.fields[:r.count] {
		if width := uint8(f.to - f.from); r.name[f.from] == '0' || width < w[i] {
			w[i] = width
		}
	}
}

// with spells the name that has other numbers. It reports false if there can be none.
func (r *numberedName) with(numbers coordinates, padded widths) (object.Name, bool) {
	if r.interleaved {
		key, ok := r.interleave(numbers)
		return object.Name(r.name[:r.fields[0].from] + key + r.name[r.fields[0].to:]), ok
	}
	name := r.name
	for i, f := range r.fields[:r.count] {
		if numbers[i] < 0 {
			return "", false
		}
		if numbers[i] != r.numbers[i] {
			digits := strconv.FormatInt(numbers[i], len(r.digits))
			name = name[:f.from] + strings.Repeat("0", max(0, int(padded[i])-len(digits))) + digits + name[f.to:]
		}
	}
	return object.Name(name), true
}

func (n notation) interleave(numbers coordinates) (key string, ok bool) {
	length := numbers[2]
	if numbers[0] < 0 || numbers[1] < 0 || length <= 0 || length > int64(maxNumberBits/n.digitBits()) {
		return "", false
	}
	var number int64
	for bit := range int(length) * n.digitBits() {
		number |= numbers[bit%2] >> (bit / 2) & 1 << bit
	}
	digits := make([]byte, length)
	for i := length - 1; i >= 0; i-- {
		digits[i] = n.digits[number%int64(len(n.digits))]
		number /= int64(len(n.digits))
	}
	return string(digits), true
}
