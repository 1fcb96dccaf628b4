package object

import (
	"maps"
	"slices"
	"unicode/utf8"
)

// MaxReleaseFiles keeps a release within one entry of the ledger, at up to three bytes for each file.
const MaxReleaseFiles = 20_000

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

// A Release is one that a bucket has had, and may have again.
type Release struct {
	// Files are staged versions.
	Files []Record
	// Removed are those of their names that a publisher has deleted since.
	Removed []Name
	Rules   SiteRules
	// Replaces is the bucket's present release.
	Replaces Version
	// LeftOut, if that was a rollback, are the names that it did not bring back.
	LeftOut []Name
}

// WithoutRemoved leaves the Removed names out of Files.
func (r Release) WithoutRemoved() Release {
	isRemoved := map[Name]bool{}
	for _, name := range r.Removed {
		isRemoved[name] = true
		if name.Key() == NotFoundPage {
			r.Rules.HasNotFoundPage = false
		}
	}
	r.Files = slices.DeleteFunc(slices.Clone(r.Files), func(file Record) bool { return isRemoved[file.Name] })
	return r
}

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
