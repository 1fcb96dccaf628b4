package web

import (
	"encoding/hex"
	"iter"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// tagRootBytes of the content's hash follow the version in an ETag, as in "42-9f86d081".
// They tell our tags from anyone else's, whose numbers must not be taken for versions.
const tagRootBytes = 4

// A tag is one of our ETags.
type tag struct {
	version object.Version
	root    [tagRootBytes]byte
	weak    bool // a proxy on the way marked it W/
}

func tagOf(rec *object.Record) tag {
	return tag{version: rec.Version, root: [tagRootBytes]byte(rec.Root[:])}
}

func (t tag) String() string {
	text := strconv.AppendUint(append(make([]byte, 0, 32), '"'), uint64(t.version), 10)
	return string(append(hex.AppendEncode(append(text, '-'), t.root[:]), '"'))
}

// tags yields our ETags in a header's list. Anyone else's can match nothing, and are skipped.
func tags(header string) iter.Seq[tag] {
	return func(yield func(tag) bool) {
		for header != "" {
			var item string
			item, header, _ = strings.Cut(header, ",")
			if t, ok := parseTag(strings.TrimSpace(item)); ok && !yield(t) {
				return
			}
		}
	}
}

func parseTag(text string) (t tag, ok bool) {
	text, t.weak = strings.CutPrefix(text, "W/")
	text, opened := strings.CutPrefix(text, `"`)
	text, closed := strings.CutSuffix(text, `"`)
	number, root, _ := strings.Cut(text, "-")
	if !opened || !closed || len(root) != hex.EncodedLen(tagRootBytes) {
		return t, false
	}
	version, numberErr := strconv.ParseUint(number, 10, 64)
	_, rootErr := hex.Decode(t.root[:], []byte(root))
	t.version = object.Version(version)
	return t, numberErr == nil && rootErr == nil && version != 0
}

// lists reports whether a header names the record, by RFC 9110's weak or strong comparison.
func lists(header string, rec *object.Record, weakWillDo bool) bool {
	for t := range tags(header) {
		if t.weak = t.weak && !weakWillDo; t == tagOf(rec) {
			return true
		}
	}
	return false
}

// highest is the newest version that a header shows the client to have seen.
func highest(header string) (v object.Version) {
	for t := range tags(header) {
		v = max(v, t.version)
	}
	return v
}
