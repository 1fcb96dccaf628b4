package hls

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxHints of a playlist are heeded. It may have one for a part, and one for an initialisation section.
	maxHints     = 2
	namesPerHint = 2
	// A read is held for heldTargets of the playlist's target duration, as the standard advises, and never over longestHold.
	heldTargets = 3
	longestHold = 20 * time.Second
	// furthestAhead is how many segments beyond the playlist's last a client may ask for.
	furthestAhead = 2
	// numberBits keeps sums of a playlist's and a client's numbers from overflowing.
	numberBits = 62
)

// A playlist is what a box needs to know of one version of a media playlist.
type playlist struct {
	// target is the longest that a segment lasts. It is zero in what is no media playlist.
	target time.Duration
	// next is the number of the first segment that is not complete, and parts how many of its parts are listed.
	next, parts uint64
	// lastParts is how many the segment before it had.
	lastParts uint64
	hasEnded  bool
	// hints are the names that the encoder has said that it will publish next.
	hints []object.Name
}

func parsePlaylist(name object.Name, text string) (p playlist) {
	var first, segments uint64
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		tag, value, _ := strings.Cut(line, ":")
		switch {
		case tag == "#EXT-X-TARGETDURATION":
			seconds, err := strconv.ParseUint(value, 10, 16)
			if err == nil {
				p.target = time.Duration(max(1, seconds)) * time.Second
			}
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			first, _ = strconv.ParseUint(value, 10, numberBits)
		case tag == "#EXT-X-PART":
			p.parts++
		case tag == "#EXT-X-ENDLIST":
			p.hasEnded = true
		case tag == "#EXT-X-PRELOAD-HINT" && len(p.hints) < maxHints*namesPerHint:
			p.hints = append(p.hints, hintedNames(name, value)...)
		case line != "" && !strings.HasPrefix(line, "#"):
			segments++
			p.lastParts = p.parts
			p.parts = 0
		}
	}
	p.next = first + segments
	return p
}

// hintedNames resolves a hint's URI against its playlist's name, both as at a box's own URL and as at the bucket's host name.
func hintedNames(playlist object.Name, attributes string) (names []object.Name) {
	_, quoted, _ := strings.Cut(attributes, `URI="`)
	uri, _, _ := strings.Cut(quoted, `"`)
	for _, top := range [namesPerHint]string{"", playlist.Bucket() + "/"} {
		resolved, err := (&url.URL{Path: "/" + strings.TrimPrefix(string(playlist), top)}).Parse(uri)
		if err == nil {
			names = append(names, object.Name(strings.Clone(top+strings.TrimPrefix(resolved.Path, "/")))) // or it would keep the whole text
		}
	}
	return slices.Compact(names)
}

func (p playlist) isLive() bool { return p.target > 0 && !p.hasEnded }

func (p playlist) patience() time.Duration { return min(heldTargets*p.target, longestHold) }

// A point is what a client waits for a playlist to list: a whole segment, or one part of it.
type point struct {
	segment, part uint64
	isPart        bool
}

// parsePoint reads a request's _HLS_msn and _HLS_part.
func parsePoint(rawQuery string) (at point, isGiven bool, err error) {
	query, _ := url.ParseQuery(rawQuery) // other parameters may be in any form
	at.isPart = query.Has("_HLS_part")
	if !query.Has("_HLS_msn") && !at.isPart {
		return at, false, nil
	}
	at.segment, err = strconv.ParseUint(query.Get("_HLS_msn"), 10, numberBits)
	if err == nil && at.isPart {
		at.part, err = strconv.ParseUint(query.Get("_HLS_part"), 10, numberBits)
	}
	if err != nil {
		return at, false, object.Refuse(object.Malformed, "_HLS_msn must be a segment's number, and _HLS_part, which needs it, a part's")
	}
	return at, true, nil
}

// lists reports whether the playlist has got as far as a point. A part beyond a segment's last stands for the next one's first.
func (p playlist) lists(at point) bool {
	switch {
	case !at.isPart:
		return at.segment < p.next
	case at.segment+1 == p.next && p.lastParts > 0 && at.part >= p.lastParts:
		return p.parts > 0
	}
	return at.segment < p.next || at.segment == p.next && at.part < p.parts
}

func (p playlist) isFarFrom(at point) bool { return at.segment >= p.next+min(p.parts, 1)+furthestAhead }
