package object

import (
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"
)

const (
	// MaxReleaseFiles keeps a release's rows to about 400 MB of every box's disk.
	MaxReleaseFiles = 1_000_000
	// MaxListedFiles is the most that one request, or one entry of the ledger, may list.
	MaxListedFiles = 20_000
)

// maxIdempotencyKeyBytes bounds a deploy's or a rollback's Idempotency-Key, which the ledger keeps.
const maxIdempotencyKeyBytes = 64

// CheckIdempotencyKey refuses a key as Malformed, with the reason.
func CheckIdempotencyKey(key string) error {
	if len(key) > maxIdempotencyKeyBytes || !utf8.ValidString(key) {
		return Refuse(Malformed, "an Idempotency-Key must be UTF-8, of at most %d bytes", maxIdempotencyKeyBytes)
	}
	return nil
}

// A File is one name of a release, as its publisher describes it.
type File struct {
	Key   string `json:"key"`
	Bytes int64  `json:"bytes"`
	// Root is the Root of the file's ChunkHashes, in hexadecimal.
	Root         string `json:"root"`
	CacheControl string `json:"cache_control,omitempty"`
}

// A ReleaseFile is a row of a release's manifest.
type ReleaseFile struct {
	Key string
	// Stored is a staged version.
	Stored Version
}

// Differences yields the files that turn one list into another, and a file with no version for each key that must go.
// Both are in the order of their keys. A wanted file that has no version leaves its key as it is.
func Differences(present, wanted []ReleaseFile) iter.Seq[ReleaseFile] {
	return func(yield func(ReleaseFile) bool) {
		for len(present)+len(wanted) > 0 {
			if len(wanted) == 0 || len(present) > 0 && present[0].Key < wanted[0].Key {
				if !yield(ReleaseFile{Key: present[0].Key}) {
					return
				}
				present = present[1:]
				continue
			}
			isThere := len(present) > 0 && present[0] == wanted[0]
			if !isThere && wanted[0].Stored != 0 && !yield(wanted[0]) {
				return
			}
			if len(present) > 0 && present[0].Key == wanted[0].Key {
				present = present[1:]
			}
			wanted = wanted[1:]
		}
	}
}

// A KeyRange is the keys after one, and up to another. An empty Through is no end.
type KeyRange struct {
	After   string `json:"after,omitempty"`
	Through string `json:"through,omitempty"`
}

// Has reports whether a key is in the range.
func (r KeyRange) Has(key string) bool { return key > r.After && (r.Through == "" || key <= r.Through) }

// AppendLine appends a file's line of a manifest. A manifest's root is the SHA-256 of its lines, in the order of their keys.
func (f *File) AppendLine(manifest []byte) []byte {
	return append(manifest, fmt.Sprintf("%s\x00%d\x00%s\x00%s\n", f.Key, f.Bytes, f.Root, f.CacheControl)...)
}

// FileOf describes a staged version as its publisher would.
func FileOf(r *Record) File {
	return File{Key: r.Name.Key(), Bytes: r.Size, Root: hex.EncodeToString(r.Root[:]), CacheControl: r.Meta[MetaCacheControl]}
}

// A ReleaseOrder asks that a deploy's staging become its bucket's release.
type ReleaseOrder struct {
	Bucket  string
	Staging StagingID
	Rules   SiteRules
	// Request is the order's idempotency key, if it has one.
	Request string
	// Checked is the position at which its box began to check the release, and Files is how many it found.
	Checked Version
	Files   int64
}

// A Release is one that a bucket has had, and may have again.
type Release struct {
	// Files are in the order of their keys.
	Files []ReleaseFile
	// Removed are those of their names that a publisher has deleted since.
	Removed []Name
	Rules   SiteRules
	// Replaces is the bucket's present release.
	Replaces Version
	// AsOf is a position at or before which all this was so.
	AsOf Version
}

// WithoutRemoved leaves the Removed names out of Files.
func (r Release) WithoutRemoved() Release {
	isRemoved := map[string]bool{}
	for _, name := range r.Removed {
		isRemoved[name.Key()] = true
		if name.Key() == NotFoundPage {
			r.Rules.HasNotFoundPage = false
		}
	}
	r.Files = slices.DeleteFunc(slices.Clone(r.Files), func(file ReleaseFile) bool { return isRemoved[file.Key] })
	return r
}

// DroppedTags mark the deletion by which a rollback drops a name at once. It is no publisher's, so a later rollback may undo it.
const DroppedTags = "dropped-by=rollback"

// SameFile reports whether a reader could tell two records apart only by their versions.
func SameFile(a, b Record) bool {
	return a.Name == b.Name && a.Size == b.Size && a.Root == b.Root && a.ContentType == b.ContentType && maps.Equal(a.Meta, b.Meta)
}

// The files at the top of a deployed folder that say how the site is served.
const (
	HeadersFile     = "_headers"
	RedirectsFile   = "_redirects"
	NotFoundPage    = "404.html"
	UnavailablePage = "503.html"
)

// IsRuleFile reports whether a key is one of the two that a deploy reads, and doesn't publish.
func IsRuleFile(key string) bool { return key == HeadersFile || key == RedirectsFile }

// MaxRuleBytes bounds HeadersFile and RedirectsFile together. They go in the release's entry, and every box holds them in memory.
const MaxRuleBytes = 48 << 10

// RuleFiles are the text of a release's HeadersFile and RedirectsFile, which are not among its files and are never served.
type RuleFiles struct {
	Headers   string `cbor:"1,keyasint,omitempty" json:"headers,omitempty"`
	Redirects string `cbor:"2,keyasint,omitempty" json:"redirects,omitempty"`
}

// SiteRules are how a release is served at its bucket's host names.
type SiteRules struct {
	RuleFiles
	// HasNotFoundPage is whether NotFoundPage is one of the release's files. One that was dropped can still be read for a day.
	HasNotFoundPage bool `cbor:"3,keyasint,omitempty"`
	// Since is the release in which the RuleFiles last changed. The ledger sets it.
	Since Version `cbor:"4,keyasint,omitempty"`
}

// ErrFileErased refuses a release that needs a version which is gone.
var ErrFileErased = Refuse(ConditionFailed, "a file of that release is no longer kept, so nothing changed; deploy its folder again")
