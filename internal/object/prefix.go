package object

import (
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ParsePrefix checks BUCKET/PREFIX, for every command and request that acts on the names under one. A bucket's name alone
// stands for all of that bucket. One that is spelt as a pattern or as in a URL is refused, unless some name does begin so:
// the action would seem to succeed, and touch nothing. hasNames is asked only then, of whole prefixes.
func ParsePrefix(text string, hasNames func(prefix string) bool) (string, error) {
	bucket, start, _ := strings.Cut(text, "/")
	if err := checkPrefix(bucket, start); err != nil {
		return "", err
	}
	hasKeys := func(start string) bool { return hasNames(bucket + "/" + start) }
	meant := keyPrefixOf(start)
	if spaced := strings.ReplaceAll(meant, "+", " "); spaced != meant && !hasKeys(meant) && hasKeys(spaced) {
		meant = spaced
	}
	if meant != start && !hasKeys(start) {
		return "", Refuse(Malformed, "a prefix is the start of some keys, not a pattern or a URL, and no key begins %+q; you may mean: %s/%s", start, bucket, meant)
	}
	return bucket + "/" + start, nil
}

// AsSpelt is ParsePrefix's hasNames for a prefix whose spelling is not in question, such as one that is to be withdrawn.
func AsSpelt(string) bool { return true }

// NamesIn is ParsePrefix's hasNames for a catalogue.
func NamesIn(list func(prefix, after string, limit int) []Record) func(string) bool {
	return func(prefix string) bool { return len(list(prefix, "", 1)) > 0 }
}

func checkPrefix(bucket, start string) error {
	if len(start) > MaxKeyBytes || !utf8.ValidString(start) {
		return Refuse(Malformed, "a prefix must be UTF-8, of at most %d bytes", MaxKeyBytes)
	}
	return CheckBucket(bucket)
}

// keyPrefixOf undoes what a pattern, a URL or a paste may have done to the start of a key.
func keyPrefixOf(spelt string) string {
	if end := strings.IndexAny(spelt, "*?#"); end >= 0 {
		spelt = spelt[:end]
	}
	prefix := strings.TrimFunc(spelt, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	if decoded, err := url.PathUnescape(prefix); err == nil {
		prefix = strings.ToValidUTF8(decoded, "")
	}
	segments := strings.Split(prefix, "/")
	var kept []string
	for _, folder := range segments[:len(segments)-1] {
		if folder == ".." {
			kept = kept[:max(0, len(kept)-1)]
		} else if folder != "" && folder != "." {
			kept = append(kept, folder)
		}
	}
	return strings.Join(append(kept, segments[len(segments)-1]), "/")
}
