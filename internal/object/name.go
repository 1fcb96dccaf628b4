// Package object is the vocabulary that every other package shares: names,
// versions, the records that describe them, and the ways to refuse a request.
package object

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits are S3's, so that every name can be reached through either frontend.
const (
	MaxBucketBytes = 63
	MaxKeyBytes    = 1024
)

// A Name is "bucket/key". Use ParseName on anything that came from outside.
type Name string

// ParseName checks s, and refuses it as Malformed with the reason.
func ParseName(s string) (Name, error) {
	bucket, key, _ := strings.Cut(s, "/")
	if err := CheckBucket(bucket); err != nil {
		return "", err
	}
	switch {
	case key == "":
		return "", Refuse(Malformed, "a name looks like bucket/key, and %q has no key", s)
	case len(key) > MaxKeyBytes && (bucket != LostFound || len(key) > lostFoundKeyBytes):
		return "", Refuse(Malformed, "a key may have at most %d bytes", MaxKeyBytes)
	case !utf8.ValidString(key) || strings.ContainsFunc(key, unicode.IsControl):
		return "", Refuse(Malformed, "a key must be UTF-8 without control characters")
	}
	// Browsers and proxies collapse these segments, so such a name could not be read back.
	for segment := range strings.SplitSeq(key, "/") {
		if segment == "." || segment == ".." {
			return "", Refuse(Malformed, `a key may not have a "." or ".." segment`)
		}
	}
	return Name(s), nil
}

// CheckBucket refuses a bucket name that is not lower-case letters, digits, '.', '_' and '-'.
// It must begin with a letter or digit, which leaves "/-/" free for the box's own paths.
func CheckBucket(bucket string) error {
	if bucket == "" || len(bucket) > MaxBucketBytes {
		return Refuse(Malformed, "a bucket's name must have 1 to %d characters", MaxBucketBytes)
	}
	if bucket == LostFound {
		return nil
	}
	for i := range len(bucket) {
		c := bucket[i]
		plain := 'a' <= c && c <= 'z' || '0' <= c && c <= '9'
		separator := i > 0 && (c == '-' || c == '.' || c == '_')
		if !plain && !separator {
			return Refuse(Malformed, "bucket %q must be lower-case letters and digits, with '-', '.' or '_' after the first", bucket)
		}
	}
	return nil
}

// Bucket is the part before the first slash.
func (n Name) Bucket() string {
	bucket, _, _ := strings.Cut(string(n), "/")
	return bucket
}

// Key is the part after the first slash.
func (n Name) Key() string {
	_, key, _ := strings.Cut(string(n), "/")
	return key
}

// Folder is the name up to its last slash. Names that share one are siblings.
func (n Name) Folder() string {
	return string(n[:strings.LastIndexByte(string(n), '/')+1])
}

// IsPlaylist reports whether the name is that of an HLS or DASH manifest, which lists other names in its folder and below.
func (n Name) IsPlaylist() bool {
	return strings.HasSuffix(string(n), ".m3u8") || strings.HasSuffix(string(n), ".mpd")
}

// Stem is the name without the hash that a bundler has put in it, so that the builds of one script or stylesheet
// are known for each other's successors: "app/main-B3x_9fQa.js" and "app/main.07ab33fe.js" both give "app/main.js".
// It is a heuristic, on which only the placing of copies depends.
func (n Name) Stem() Name {
	const shortestHash = 8
	dot := max(strings.LastIndexByte(string(n), '.'), 0)
	extension := n[dot:]
	isBundled := extension == ".js" || extension == ".mjs" || extension == ".css" || extension == ".wasm"
	if !isBundled || dot < shortestHash {
		return n
	}
	// Some hashes have a "-" of their own, so the search begins before the shortest.
	cut := strings.LastIndexAny(string(n[:dot-shortestHash]), "-./")
	if cut < 0 || n[cut] == '/' {
		return n
	}
	hash := string(n[cut+1 : dot])
	isWord := !strings.ContainsFunc(hash, unicode.IsUpper) && !strings.ContainsFunc(hash, unicode.IsDigit)
	if isWord || strings.ContainsAny(hash, "./") || !strings.ContainsFunc(hash, unicode.IsLetter) {
		return n
	}
	return n[:cut] + n[dot:]
}
