package web

import (
	"encoding/hex"
	"iter"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// The network's mark and tagRootBytes of the content's hash follow the version in an ETag, as in "42-c0ffee119f86d081".
// They tell our tags from anyone else's, whose numbers must not be taken for versions. A compressed variant's ends in "-br" or "-gzip".
const tagRootBytes = resolve.MarkBytes

// fallbackSuffix ends a tag whose number is a fallback's own, and so was never that of a page at that address.
const fallbackSuffix = "-f"

// headersPrefix begins the part of a tag that says which _headers its answer had. A 304 can't take a header away, so a copy
// that came with other rules is sent again.
const headersPrefix = "-h"

// routedPrefix begins the part of a tag that has its site's number, if that is later than its own.
// An earlier build takes it for part of what comes before, so it matches nothing there, and the number still counts.
const routedPrefix = "-r"

// freedDigit leads that number if the host name was freed there. An earlier build reads the same number.
const freedDigit = "0"

// usualTagBytes keeps the making of an ETag off the heap.
const usualTagBytes = 48

// A tag is one of our ETags.
type tag struct {
	version  object.Version
	network  string
	root     [tagRootBytes]byte
	encoding object.Encoding
	weak     bool // a proxy on the way marked it W/
	// headersMark matters only to a 304, since the bytes are the same whatever it is.
	headersMark string
	// routed is zero unless it is above version.
	routed object.Version
	// isFreed says that since then the host name has stood for no site.
	isFreed bool
	// ofFallback plays no part in whether two tags match.
	ofFallback bool
}

func tagOf(n session.Network, rec *object.Record) tag {
	return tag{version: rec.Version, network: n.Mark(), root: [tagRootBytes]byte(rec.Root[:])}
}

// tagOf is the tag of a read's answer. A fallback's shows the deletion that it stands for, or a box
// that is behind would take the client back to the deleted page. At a host name the number is only a position.
func (a *ask) tagOf(rec *object.Record) tag {
	t := tagOf(a.network, rec)
	t.version = max(t.version, a.target.Absence)
	t.headersMark = a.headersMark
	t.isFreed = a.site.Bucket == "" && a.target.Since > t.version
	if rec.Stored != 0 && rec.Version < a.target.Version && a.target.Kind == site.Own {
		return t.routedSince(a.site.SettingsSince) // an earlier release's file is served with that release's rules
	}
	return t.routedSince(a.target.Since)
}

func (t tag) routedSince(since object.Version) tag {
	if since > t.version {
		t.routed = since
	}
	return t
}

func (t tag) String() string {
	text := strconv.AppendUint(append(make([]byte, 0, usualTagBytes), '"'), uint64(t.version), 10)
	text = hex.AppendEncode(append(append(text, '-'), t.network...), t.root[:])
	if t.encoding != object.Plain {
		text = append(append(text, '-'), t.encoding...)
	}
	if t.headersMark != "" {
		text = append(append(text, headersPrefix...), t.headersMark...)
	}
	if t.routed != 0 {
		text = append(text, routedPrefix...)
		if t.isFreed {
			text = append(text, freedDigit...)
		}
		text = strconv.AppendUint(text, uint64(t.routed), 10)
	}
	if t.ofFallback {
		text = append(text, fallbackSuffix...)
	}
	return string(append(text, '"'))
}

// tags yields our ETags in a header's list. Anyone else's can match nothing, and are skipped.
func tags(n session.Network, header string) iter.Seq[tag] {
	return func(yield func(tag) bool) {
		for header != "" {
			var item string
			item, header, _ = strings.Cut(header, ",")
			if t, ok := parseTag(n, strings.TrimSpace(item)); ok && !yield(t) {
				return
			}
		}
	}
}

func parseTag(n session.Network, text string) (t tag, ok bool) {
	text, t.weak = strings.CutPrefix(text, "W/")
	text, opened := strings.CutPrefix(text, `"`)
	text, closed := strings.CutSuffix(text, `"`)
	text, t.ofFallback = strings.CutSuffix(text, fallbackSuffix)
	text, routed, isRouted := strings.Cut(text, routedPrefix)
	if isRouted {
		position, err := strconv.ParseUint(routed, 10, 64)
		if err != nil {
			return t, false
		}
		t.routed = object.Version(position)
		t.isFreed = strings.HasPrefix(routed, freedDigit)
	}
	text, t.headersMark, _ = strings.Cut(text, headersPrefix)
	number, root, _ := strings.Cut(text, "-")
	root, encoding, _ := strings.Cut(root, "-")
	markDigits := len(root) - hex.EncodedLen(tagRootBytes)
	if !opened || !closed || markDigits < 0 {
		return t, false
	}
	version, numberErr := strconv.ParseUint(number, 10, 64)
	_, rootErr := hex.Decode(t.root[:], []byte(root[markDigits:]))
	t.version = object.Version(version)
	t.network = root[:markDigits]
	t.encoding = object.Encoding(encoding)
	return t, numberErr == nil && rootErr == nil && max(t.version, t.routed) != 0 && t.network == n.Mark()
}

// lists reports whether a header names the record, by RFC 9110's weak or strong comparison. Only If-None-Match has the weak one.
func (a *ask) lists(header string, rec *object.Record, weakWillDo bool) bool {
	_, ok := a.listed(header, rec, weakWillDo)
	return ok
}

// listed is lists, and gives the tag as the header has it. Only the encodings that the client could be sent count.
func (a *ask) listed(header string, rec *object.Record, weakWillDo bool) (tag, bool) {
	want := a.tagOf(rec)
	for held := range tags(a.network, header) {
		t := held
		// The reader brings no bytes for a tag that has the present mark, so that must match whichever the answer has.
		if !weakWillDo || t.headersMark == a.presentMark {
			t.headersMark = want.headersMark
		}
		// A 304 can't change a tag, so a copy from before the path was last rerouted is sent again.
		if !weakWillDo || t.routed > want.routed {
			t.routed = want.routed
		}
		t.weak = t.weak && !weakWillDo
		t.encoding = object.Plain
		t.ofFallback = false
		t.isFreed = want.isFreed
		if t == want && (held.encoding == object.Plain || held.encoding == a.encoding) {
			return held, true
		}
	}
	return tag{}, false
}

// highest is the newest version that a header shows the client to have seen.
func (a *ask) highest(header string) (v object.Version) {
	for t := range tags(a.network, header) {
		v = max(v, t.version)
	}
	return v
}

// taggedRouting is the latest routing in the request's tags.
func (a *ask) taggedRouting() (v object.Version) {
	for _, header := range [...]string{a.seen, a.ifNoneMatch, a.ifRange, a.ifMatch} {
		for t := range tags(a.network, header) {
			v = max(v, t.routed)
		}
	}
	return v
}

// taggedAsPage is the highest version in the request's tags that may have been of a page at its address, or its deletion.
func (a *ask) taggedAsPage() (v object.Version) {
	for _, header := range [...]string{a.seen, a.ifNoneMatch, a.ifRange, a.ifMatch} {
		for t := range tags(a.network, header) {
			if !t.ofFallback {
				v = max(v, t.version)
			}
		}
	}
	return v
}
