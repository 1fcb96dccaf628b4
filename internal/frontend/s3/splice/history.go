package splice

import (
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

const (
	// A tool's parts are of whole partUnits, unless its user has chosen otherwise. They are then seldom under leastOddPart, S3's least in an upload.
	partUnit     = 1 << 20
	leastOddPart = 5 << 20
	// longPause is more than a tool goes without asking for more, on any link that would carry its parts.
	longPause = 5 * time.Minute
	// shortPause takes its place where a refusal is likely to hold up another client, or the same tool's next try. It is more than a tool backs off.
	shortPause = time.Minute
	// ListingLife is how long a tool may take to work through a listing.
	ListingLife = 24 * time.Hour
	// maxDownloads and maxTransfers are remembered for one reader. That is more versions than it has in hand, and more requests than a tool has under way.
	maxDownloads = 4
	maxTransfers = 16
)

// A sighting is a version as a reader was shown it, and when it last was.
type sighting struct {
	version object.Version
	size    int64
	stale   bool
	program uint64
	at      time.Time
}

// A history is what one reader has under way.
type history struct {
	// sized is from its latest HEAD, until it has had all of that version.
	sized sighting
	// heads has the latest HEAD of each of the last few versions, since several clients may be behind one reader.
	heads []sighting
	// listed is when it last listed the bucket, which gave it this name's size too.
	listed    time.Time
	downloads []download
	transfers []*transfer
}

// A download is a version that a reader has asked for in parts, until those that were sent make up whole files.
type download struct {
	sighting
	// isTools is set if the reader knew the size beforehand, and cut a part just as a tool would.
	isTools bool
	// looseEnds is the sum of the ends of the parts that were sent.
	looseEnds uint64
	// isJoined is set if a HEAD has come since the first, which may have been that of another copy of the tool. That has none
	// of the earlier parts, so the later ones must cover the file too. sinceHead is what they do cover.
	isJoined  bool
	sinceHead []object.Span
	// onlyPart is empty once two different ones have been asked for.
	onlyPart object.Span
}

func (d download) isFinished() bool {
	return d.looseEnds == 0 && (!d.isJoined || slices.Contains(d.sinceHead, object.Span{Length: d.size}))
}

// covering adds a span to some that don't touch. If they become too many it forgets one, so that a download may seem unfinished.
func covering(spans []object.Span, added object.Span) []object.Span {
	var apart []object.Span
	for _, s := range spans {
		if s.End() < added.Offset || added.End() < s.Offset {
			apart = append(apart, s)
			continue
		}
		from := min(s.Offset, added.Offset)
		added = object.Span{Offset: from, Length: max(s.End(), added.End()) - from}
	}
	return appendLatest(apart, added, maxTransfers)
}

// A transfer is an answer that has not all been sent.
type transfer struct {
	sighting
	span object.Span
	// reached is the offset up to which bytes have been handed over.
	reached  int64
	isBroken bool
	// isSized is set if the reader knew the size beforehand, and has not begun again since.
	isSized bool
	// precedesHead is set if there has been a HEAD of its version since it began.
	precedesHead bool
}

var endSeed = maphash.MakeSeed()

// endsOf stands for where a part begins and ends. Parts that meet cancel there, so in whatever order they come, they sum to zero once they are whole files.
// Those of two programs don't, since neither has the other's.
func (s sighting) endsOf(part object.Span) uint64 {
	end := func(offset int64) uint64 {
		if offset == 0 || offset == s.size {
			return 0
		}
		return maphash.Comparable(endSeed, [...]uint64{uint64(offset), s.program})
	}
	return end(part.Offset) - end(part.End())
}

// spanOf is what a Range header asks of this version. One that counts from the end is no tool's, and so is empty.
func (s sighting) spanOf(asked string) object.Span {
	if strings.HasPrefix(asked, "bytes=-") {
		return object.Span{}
	}
	span, _ := byterange.Select(asked, s.size)
	return span
}

// isToolsPart reports whether a span is cut from this version just as a tool would cut it.
func (s sighting) isToolsPart(span object.Span) bool {
	endsOnUnit := span.End()%partUnit == 0 || span.End() == s.size
	return span.Offset%partUnit == 0 && endsOnUnit && 0 < span.Length && span.Length < s.size
}

// mayBePart is wider, and takes any large range.
func (s sighting) mayBePart(span object.Span) bool {
	isLarge := span.Length >= leastOddPart || span.Offset >= leastOddPart && span.End() == s.size
	return s.isToolsPart(span) || isLarge && span.Length < s.size
}

// knowsSize reports whether the reader has asked how long the object is. A tool does, to plan its download, and a player doesn't.
// A recent HEAD of this version counts even if a download has ended since, which may have been another client's.
func (h *history) knowsSize(s sighting) bool {
	wasTold := slices.ContainsFunc(h.heads, func(told sighting) bool {
		return told.version == s.version && s.at.Sub(told.at) <= longPause
	})
	return wasTold || h.sized.version != 0 || s.at.Sub(h.listed) <= ListingLife
}

// splicedBy gives what a request's answer would be joined to, if that is of another version.
func (h *history) splicedBy(asked string, next sighting) (sighting, bool) {
	if h.isMiscut(asked, next) {
		return h.sized, true
	}
	for _, told := range h.heads {
		if told.cutsShort(asked, next) {
			return told, true
		}
	}
	for _, d := range h.downloads {
		pause := longPause
		if h.sized.version != 0 && h.sized.version != d.version || h.listed.After(d.at) {
			pause = shortPause // it may have begun again
		}
		if d.version != next.version && next.at.Sub(d.at) <= pause && d.goesOnWith(asked, next) {
			return d.sighting, true
		}
	}
	for _, t := range h.transfers {
		if t.version != next.version && next.at.Sub(t.at) <= longPause && t.goesOnWith(asked, next) {
			return t.sighting, true
		}
	}
	return sighting{}, false
}

// isMiscut reports whether a part was cut for the version of the latest HEAD, and that is not the one that it would get.
// After a publish that leaves the size as it was, a download that has had no part may as well be of the new version.
func (h *history) isMiscut(asked string, next sighting) bool {
	told := h.sized
	if told.version == 0 || told.version == next.version || h.listed.After(told.at) || next.at.Sub(told.at) > longPause {
		return false
	}
	if told.stale || next.stale {
		return told.mayBePart(told.spanOf(asked))
	}
	return told.size != next.size && told.isToolsPart(told.spanOf(asked))
}

// cutsShort reports whether a request is for the last part of this version, and would leave out the end of a longer one.
// If that part ends on a whole unit, the longer one has such a part too. Then only a cut is reason enough to refuse it, and not for long.
func (s sighting) cutsShort(asked string, next sighting) bool {
	span := next.spanOf(asked)
	if span.End() != s.size || next.size <= s.size || !s.mayBePart(span) {
		return false
	}
	if s.size%partUnit == 0 {
		return (s.stale || next.stale) && next.at.Sub(s.at) <= shortPause
	}
	return next.at.Sub(s.at) <= longPause
}

// goesOnWith reports whether a request may be for more of a download. A range that follows a publish may as well
// be a new read, which is owed the new version, so then it must look in every way like a tool's.
func (d download) goesOnWith(asked string, next sighting) bool {
	span := d.spanOf(asked)
	if replacesAll := next.size == d.size && span == d.onlyPart && next.endsOf(span) == d.looseEnds; replacesAll {
		return false
	}
	if d.stale || next.stale {
		return d.mayBePart(span)
	}
	return d.isTools && d.isToolsPart(span)
}

// goesOnWith reports whether a request may be for the rest of a transfer, or be the same again, to be written over what came of it.
// A player drops an open range and asks for it again as a matter of course, so after a publish only a tool's request is taken for a repeat.
func (t *transfer) goesOnWith(asked string, next sighting) bool {
	span := t.spanOf(asked)
	switch {
	case span.End() != t.span.End():
		return false
	case span.Offset != t.span.Offset:
		return t.span.Offset < span.Offset && span.Offset <= t.reached
	}
	isSuspect := t.stale || next.stale || asked == "" || t.isToolsPart(span)
	return isSuspect && t.isBroken && t.isSized && next.at.Sub(t.at) <= shortPause
}

// mayBeLaterPart reports whether a span begins where a tool's second or later part would. Where it ends says nothing, since it may have been cut for any size.
func mayBeLaterPart(span object.Span) bool { return span.Offset > 0 && span.Offset%partUnit == 0 }

// SizeCutFor gives the size that a Range header was cut for, if it looks like a tool's last part, and not that of an object of this size.
func SizeCutFor(asked string, size int64) (other int64, ok bool) {
	span := sighting{size: math.MaxInt64}.spanOf(asked)
	other = span.End()
	isOpen := other == math.MaxInt64
	return other, mayBeLaterPart(span) && !isOpen && other%partUnit != 0 && other != size
}

// hasPlanned reports whether the reader is known to have asked for the size, and then to be downloading this version.
// The HEAD that gave this version's size was another client's, if the request was cut for some other.
func (h *history) hasPlanned(asked string, s sighting) bool {
	if _, isMiscut := SizeCutFor(asked, s.size); isMiscut {
		return false
	}
	return h.sized.version == s.version || h.downloadOf(s.version) >= 0 && h.knowsSize(s)
}

func (h *history) downloadOf(version object.Version) int {
	return slices.IndexFunc(h.downloads, func(d download) bool { return d.version == version })
}

// noteSize notes a HEAD. It forgets no download, since it may be another client's at that address.
func (h *history) noteSize(s sighting) {
	h.sized = s
	if s.version != 0 {
		h.heads = slices.DeleteFunc(h.heads, func(told sighting) bool { return told.version == s.version })
		h.heads = appendLatest(h.heads, s, maxDownloads)
	}
	// Any program's HEAD counts, since a tool may ask for the size by one library and for the bytes by another.
	if i := h.downloadOf(s.version); i >= 0 {
		h.downloads[i].isJoined = true
		h.downloads[i].sinceHead = nil
	}
	for _, t := range h.transfers {
		t.precedesHead = t.precedesHead || t.version == s.version
	}
	h.allowRepeats()
}

// allowRepeats is for a reader that is beginning again, and so keeps nothing of what was broken off.
func (h *history) allowRepeats() {
	for _, t := range h.transfers {
		t.isSized = false
	}
}

// notePart notes that a part of a version is about to be sent.
func (h *history) notePart(s sighting, part object.Span) {
	d := download{sighting: s, isTools: h.knowsSize(s) && s.isToolsPart(part), onlyPart: part}
	if i := h.downloadOf(s.version); i >= 0 {
		if before := h.downloads[i]; s.at.Sub(before.at) <= longPause {
			d.stale = d.stale || before.stale
			d.isTools = d.isTools || before.isTools
			d.looseEnds = before.looseEnds
			d.isJoined = before.isJoined
			d.sinceHead = before.sinceHead
			if part != before.onlyPart {
				d.onlyPart = object.Span{}
			}
		}
		h.downloads = slices.Delete(h.downloads, i, i+1)
	}
	h.downloads = appendLatest(h.downloads, d, maxDownloads)
}

// noteTransfer notes an answer that has begun. It takes the place of the one that it repeats, if that was broken off.
func (h *history) noteTransfer(t *transfer) {
	t.isSized = h.knowsSize(t.sighting)
	repeated := slices.IndexFunc(h.transfers, func(other *transfer) bool {
		return other.isBroken && other.version == t.version && other.span == t.span
	})
	if repeated >= 0 {
		h.transfers = slices.Delete(h.transfers, repeated, repeated+1)
	}
	h.transfers = appendLatest(h.transfers, t, maxTransfers)
}

// noteProgress notes that a transfer has handed over more bytes.
func (h *history) noteProgress(t *transfer, bytes int, now time.Time) {
	t.reached += int64(bytes)
	t.at = now
	if i := h.downloadOf(t.version); i >= 0 {
		h.downloads[i].at = now
	}
}

// noteSent forgets a transfer. If the reader now has all of that version, it forgets the download and the HEAD too.
func (h *history) noteSent(t *transfer) {
	h.transfers = slices.DeleteFunc(h.transfers, func(other *transfer) bool { return other == t })
	if i := h.downloadOf(t.version); i >= 0 && t.mayBePart(t.span) {
		d := &h.downloads[i]
		d.looseEnds += t.endsOf(t.span)
		if t.precedesHead {
			d.isJoined = true
		} else {
			d.sinceHead = covering(d.sinceHead, t.span)
		}
		if d.isFinished() && !h.owesPartOf(t.version) {
			h.downloads = slices.Delete(h.downloads, i, i+1)
		}
	}
	isOfDownload := t.span.Length == t.size || t.mayBePart(t.span)
	if isOfDownload && h.sized.version == t.version && h.downloadOf(t.version) < 0 {
		h.sized = sighting{}
	}
}

func (h *history) owesPartOf(version object.Version) bool {
	return slices.ContainsFunc(h.transfers, func(t *transfer) bool { return t.version == version && t.mayBePart(t.span) })
}

func (h *history) isEmpty() bool {
	return len(h.heads) == 0 && len(h.downloads) == 0 && len(h.transfers) == 0
}

// appendLatest is append, but drops the oldest element if there would be more than a limit.
func appendLatest[T any](list []T, latest T, limit int) []T {
	if len(list) == limit {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, latest)
}
