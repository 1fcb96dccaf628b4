package object

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// A version of over MaxBytes is large. It has no file of its own, but a Manifest: a list of parts,
// each a staged version with its own floor. So custody, placement and fetching see only parts.

const (
	// MaxVersionBytes is the largest version.
	MaxVersionBytes = 64 << 30
	// PartBytes is the size to which parts are cut. One is repaired in about a second on the slowest
	// uplink, and packs well on a small disk.
	PartBytes = 16 << 20
	// MaxParts allows for an S3 upload in 10,000 pieces, each of which ends in a short part.
	MaxParts = MaxVersionBytes/PartBytes + 10_000
)

// A Part is a staged version that has some of a large version's bytes.
type Part struct {
	Version Version
	Size    int64
	// Root says which bytes are meant, since voters that were put back from images may give a number
	// again. A Manifest needs none, and nor did the notes of release 0.4.0 have any.
	Root Hash
}

// PartOf names a staged version as a Part.
func PartOf(file *Record) Part { return Part{Version: file.Version, Size: file.Size, Root: file.Root} }

// A Manifest lists a large version's parts, in order. Each is written as two varints: how its
// version and its size differ from the last one's. That is about two bytes a part.
type Manifest []byte

// ManifestOf makes a Manifest.
func ManifestOf(parts []Part) (m Manifest) {
	var last Part
	for _, part := range parts {
		m = binary.AppendVarint(m, int64(part.Version-last.Version))
		m = binary.AppendVarint(m, part.Size-last.Size)
		last = part
	}
	return m
}

// Parts yields each part, after the offset at which it begins. It stops where the list is damaged.
func (m Manifest) Parts() iter.Seq2[int64, Part] {
	return func(yield func(int64, Part) bool) {
		var part Part
		var begins int64
		for rest := m; len(rest) > 0; begins += part.Size {
			versionStep, n := binary.Varint(rest)
			sizeStep, more := binary.Varint(rest[max(n, 0):])
			if n <= 0 || more <= 0 {
				return
			}
			rest = rest[n+more:]
			part = Part{Version: part.Version + Version(versionStep), Size: part.Size + sizeStep}
			if !yield(begins, part) {
				return
			}
		}
	}
}

// Cut divides a span of the version among its parts. It yields each part's version, and its own
// span. An empty span is of the part that has its offset.
func (m Manifest) Cut(span Span) iter.Seq2[Version, Span] {
	return func(yield func(Version, Span) bool) {
		for begins, part := range m.Parts() {
			ends := begins + part.Size
			if ends <= span.Offset {
				continue
			}
			from := max(begins, span.Offset)
			own := Span{Offset: from - begins, Length: min(ends, span.End()) - from}
			if !yield(part.Version, own) || ends >= span.End() {
				return
			}
		}
	}
}

// PartsPerPage of a Manifest's parts, in its order, are sent together to a box that is behind. That is about 50 KB. The first page is 1.
const PartsPerPage = 256

// Page lists the versions of one page's parts.
func (m Manifest) Page(page int) (versions []Version) {
	index := 0
	for _, part := range m.Parts() {
		if 1+index/PartsPerPage == page {
			versions = append(versions, part.Version)
		}
		index++
	}
	return versions
}

// PagesBeyond lists the pages that have a part of a span whose version is beyond a position. An empty span is as in Cut.
func (m Manifest) PagesBeyond(position Version, span Span) (pages []int) {
	index := 0
	for begins, part := range m.Parts() {
		isInSpan := begins+part.Size > span.Offset && begins < max(span.End(), span.Offset+1)
		if page := 1 + index/PartsPerPage; isInSpan && part.Version > position && !slices.Contains(pages, page) {
			pages = append(pages, page)
		}
		index++
	}
	return pages
}

// IsLarge reports whether the record's bytes are those of its Manifest's parts.
func (r *Record) IsLarge() bool { return len(r.Manifest) > 0 }

// FileBytes is the size of the record's own file. A large version's bytes are counted by its parts.
func (r *Record) FileBytes() int64 {
	if r.IsLarge() {
		return 0
	}
	return r.Size
}

// Files yields the versions whose files have the record's bytes in an encoding, in order.
func (r *Record) Files(e Encoding) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		if e != Plain || !r.IsLarge() {
			if v := r.Variant(e); v != 0 {
				yield(v)
			}
			return
		}
		for _, part := range r.Manifest.Parts() {
			if !yield(part.Version) {
				return
			}
		}
	}
}

// RefersTo reports whether a staged version has some of the record's bytes, in any encoding.
func (r *Record) RefersTo(v Version) bool {
	for _, part := range r.Manifest.Parts() {
		if part.Version == v {
			return true
		}
	}
	return v == r.Stored || v == r.Encoded.Brotli || v == r.Encoded.Gzip
}

// A part has a name of its own, so that a site's boxes share a version's parts out among them: the
// version's, partMark and a PartPlace. No key has a control character, so no client can spell it.
const partMark = "\x1e"

// A PartPlace says where a part belongs: at an offset in an S3 upload's piece, or else in piece zero.
type PartPlace struct {
	Piece  int
	Offset int64
}

// String sorts as the bytes do.
func (p PartPlace) String() string { return fmt.Sprintf("%05d-%011d", p.Piece, p.Offset) }

// Part is the name of a part of one of n's versions.
func (n Name) Part(place PartPlace) Name { return n + partMark + Name(place.String()) }

// IsPart reports whether the name came from Part.
func (n Name) IsPart() bool { return strings.Contains(string(n), partMark) }

// Whole undoes Part. It leaves any other name as it is.
func (n Name) Whole() Name {
	whole, _, _ := strings.Cut(string(n), partMark)
	return Name(whole)
}

// Place is what Part was given. It reports false for any other name.
func (n Name) Place() (place PartPlace, ok bool) {
	_, text, _ := strings.Cut(string(n), partMark)
	piece, offset, _ := strings.Cut(text, "-")
	place.Piece, _ = strconv.Atoi(piece) // whatever is wrong with these is spelt otherwise below
	place.Offset, _ = strconv.ParseInt(offset, 10, 64)
	return place, place.String() == text
}

// Printable spells a part's name as "BUCKET/KEY.part-PLACE", and leaves any other as it is.
func (n Name) Printable() Name { return Name(strings.Replace(string(n), partMark, ".part-", 1)) }
