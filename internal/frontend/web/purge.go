package web

import (
	"net/url"
	"path"
	"strings"
	"unicode"

	"harborline.example/tidewater/internal/object"
)

// checkPurgeSpelling refuses a prefix that is spelt as in a URL, unless some key does begin so.
// The purge would succeed, and leave the old file in place.
func (fe *Frontend) checkPurgeSpelling(bucket, prefix string) error {
	hasKeys := func(prefix string) bool { return len(fe.cfg.Catalog.List(bucket+"/"+prefix, "", 1)) > 0 }
	meant := keyPrefixOf(prefix)
	if spaced := strings.ReplaceAll(meant, "+", " "); !hasKeys(meant) && hasKeys(spaced) {
		meant = spaced
	}
	if meant == prefix || hasKeys(prefix) {
		return nil
	}
	return object.Refuse(object.Malformed, "a purge takes the start of some keys, not of a URL, "+
		"and no key begins %+q; you may mean: %s/%s", prefix, bucket, meant)
}

// keyPrefixOf undoes what a URL, or a paste, may have done to the start of a key.
func keyPrefixOf(spelt string) string {
	prefix, _, _ := strings.Cut(spelt, "#")
	prefix = strings.TrimFunc(prefix, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	if decoded, err := url.PathUnescape(prefix); err == nil {
		prefix = strings.ToValidUTF8(decoded, "")
	}
	folder, start := path.Split(prefix)
	return strings.TrimLeft(path.Clean("/"+folder)+"/", "/") + start
}
