package origin

import (
	"fmt"
	"net/url"
	"path"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A target is what an origin is asked for: an escaped path below its URL, and perhaps "?" and a query.
// Each key has one of its own. Its record is the origin's answer to that, and the answer to any other is kept under a query name.

const (
	// maxTargetBytes is what a stock nginx takes.
	maxTargetBytes = 8 << 10
	// An escape of an unreserved character means that character, and one of a reserved character may not (RFC 3986, 2).
	unreserved = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~"
	reserved   = "/:@!$&'()*,=+;"
	// ambiguous are the reserved characters that a key's own target escapes: S3 takes + for a space, and servlets end a name at ;.
	ambiguous = "+;"
)

// ownTarget is a key's. At a site, an index document's is its folder, which is how readers ask for it.
func ownTarget(bucket *object.Bucket, key string) string {
	folder, document := path.Split(key)
	if len(bucket.Hosts) > 0 && document == bucket.IndexKey() {
		key = folder
	}
	return escapeKey(key)
}

func escapeKey(key string) string {
	return escape(key, func(c byte) bool { return isIn(unreserved, c) || isIn(reserved, c) && !isIn(ambiguous, c) })
}

// targetOf is what a reader has asked for. If its path is no spelling of the key, the key's own stands in.
func targetOf(bucket *object.Bucket, key, escapedPath, query string) string {
	target := ownTarget(bucket, key)
	if escapedPath != target && spells(bucket, key, escapedPath) {
		target = normalise(escapedPath)
	}
	if query == "" {
		return target
	}
	return target + "?" + escape(query, func(c byte) bool { return ' ' < c && c <= '~' && c != '#' })
}

// spells reports whether a path stands for a key.
func spells(bucket *object.Bucket, key, escapedPath string) bool {
	decoded, err := url.PathUnescape(escapedPath)
	folder, document := path.Split(key)
	return err == nil && (decoded == key || decoded == folder && document == bucket.IndexKey())
}

// normalise gives one spelling to all the valid paths that must mean the same.
func normalise(escapedPath string) string {
	const escapeBytes = len("%2F")
	var out strings.Builder
	for rest := escapedPath; rest != ""; {
		length := 1
		if rest[0] == '%' {
			length = escapeBytes
		}
		decoded, _ := url.PathUnescape(rest[:length])
		out.WriteString(escape(decoded, func(c byte) bool { return isIn(unreserved, c) || length == 1 && isIn(reserved, c) }))
		rest = rest[length:]
	}
	return strings.ReplaceAll(out.String(), ".;", ".%3B") // a servlet takes "..;" for the folder above
}

// otherReading is the key that a path stands for at the origins which make some characters ambiguous.
func otherReading(escapedPath string) string {
	segments := strings.Split(escapedPath, "/")
	for i := range segments {
		segments[i], _, _ = strings.Cut(segments[i], ";")
	}
	key, _ := url.QueryUnescape(strings.Join(segments, "/"))
	return key
}

// escape allocates only if it has something to escape.
func escape(text string, isPlain func(byte) bool) string {
	var out strings.Builder
	copied := 0
	for i := range len(text) {
		if !isPlain(text[i]) {
			fmt.Fprintf(&out, "%s%%%02X", text[copied:i], text[i])
			copied = i + 1
		}
	}
	if copied == 0 {
		return text
	}
	return out.String() + text[copied:]
}

func isIn(set string, c byte) bool { return strings.IndexByte(set, c) >= 0 }

// locate is a target's URL.
func locate(origin, target string) (*url.URL, error) {
	return url.Parse(strings.TrimSuffix(origin, "/") + "/" + target)
}
