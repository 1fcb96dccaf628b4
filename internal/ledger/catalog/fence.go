package catalog

import (
	"strconv"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A request with a Fence is turned back if what it would replace is newer than that. It then has no effect and no Result,
// so its box can propose it again with a later Fence, if its client is still waiting.

// orderSlots bounds the rows that say when a setting was last changed. An order that shares one with another costs a second proposal at worst.
const orderSlots = 4096

// A Target is what a request replaces: one Part of a Scope, or any if Part is empty.
type Target struct{ Scope, Part string }

// Overlaps reports whether either request could turn the other back.
func (t Target) Overlaps(other Target) bool {
	return t.Scope == other.Scope && (t.Part == other.Part || t.Part == "" || other.Part == "")
}

// Target is a name, a whole bucket, or an order's slot.
func (c Command) Target() Target {
	switch {
	case c.Op == OpPublish || c.Op == OpErase:
		return Target{Scope: c.Record.Name.Bucket(), Part: c.Record.Name.Key()}
	case gates[c.Op].isOrder:
		return Target{Scope: c.orderKey()}
	}
	return Target{Scope: c.Key}
}

// orderKey is the setting that has the position of the last fenced order about the same setting, bucket or box.
func (c Command) orderKey() string {
	return "ordered/" + strconv.FormatUint(roster.Score(c.Key+string(c.Member.Box), 0)%orderSlots, 10)
}

// WouldTurnBack reports whether a request that has no Result would be turned back now. The repeat of a marked write
// is refused before its fence is tested, and so gets its first answer, though the first try is newer than that fence.
func (c *Catalog) WouldTurnBack(request Command) (isTurnedBack bool) {
	c.store.View(func(v *tables.View) {
		view := fenceViewOf(v)
		view.replaced = replacedBy(v, &request)
		hasResult := v.Get(results, resultKey(request.Until, request.Request())) != nil
		isTurnedBack = !hasResult && !hasSettledMark(v, &request) && !view.admits(&request)
	})
	return isTurnedBack
}

// LastWritten is the position of a name's latest write. For a name that has been forgotten it may be higher.
func (c *Catalog) LastWritten(name object.Name) (position object.Version) {
	c.store.View(func(v *tables.View) { position = fenceViewOf(v).lastWritten(name) })
	return position
}

// replacedBy finds the newest record of a publish's name. That is the dearest search of all, so its fence and its condition share it.
func replacedBy(v *tables.View, c *Command) (newest object.Record) {
	if c.Op == OpPublish {
		newest, _ = before(v, c.Record.Name, anyVersion)
	}
	return newest
}

// A fenceView is the catalogue as a fence is tested against it.
type fenceView struct {
	*tables.View
	format  Format
	buckets *bucketIndex
	// replaced is what replacedBy gave for the request.
	replaced object.Record
}

func fenceViewOf(v *tables.View) fenceView {
	return fenceView{View: v, format: mirrorOf(v).summary.Format, buckets: mirrorOf(v).buckets}
}

func (v fenceView) admits(c *Command) bool {
	g := gates[c.Op]
	if c.Fence == nil || g.lastChange == nil || v.format < g.fencedFrom {
		return true
	}
	return max(g.lastChange(v, c), v.lastOfBasis(c.Basis, c.Fence.Position)) <= c.Fence.Position
}

func (v fenceView) lastOfBasis(b object.Basis, fence object.Version) (last object.Version) {
	if v.format < Format5 {
		return 0
	}
	if b.Name != "" {
		last = v.lastWritten(b.Name)
	}
	if b.Setting != "" {
		last = max(last, v.lastOrder(&Command{Key: b.Setting}))
	}
	if b.Bucket != "" {
		last = max(last, v.buckets.byName.get(b.Bucket).Release, v.publishAfter(fence, func(r *object.Record) bool { return r.Name.Bucket() == b.Bucket }))
	}
	return last
}

// publishAfter finds a version after a position that is, or may be, one that matters. A waiting client's fence is recent, so there are few to look at.
func (v fenceView) publishAfter(position object.Version, matters func(*object.Record) bool) (found object.Version) {
	const mostSearched = 2048
	searched := 0
	v.Ascend(records, numberKey(position+1), func(_ string, row []byte) bool {
		searched++
		if r := decode[object.Record](row); matters(&r) || searched == mostSearched {
			found = r.Version
		}
		return found == 0
	})
	return found
}

func (v fenceView) lastWritten(name object.Name) object.Version {
	newest, _ := before(v.View, name, anyVersion)
	return v.lastWrittenGiven(name, &newest)
}

// lastWrittenGiven also counts the writes that a name's newest record doesn't show.
func (v fenceView) lastWrittenGiven(name object.Name, newest *object.Record) object.Version {
	if v.format < Format5 {
		return newest.Version
	}
	if newest.Version == 0 {
		forgotten, _ := get[object.Version](v.View, horizons, forgottenWriteKey(name))
		return forgotten
	}
	return max(newest.Version, v.carriedBy(newest))
}

// carriedBy is the later release that has left a file's link standing, whether it kept the file or dropped it, or else zero.
func (v fenceView) carriedBy(newest *object.Record) object.Version {
	bucket := v.buckets.byName.get(newest.Name.Bucket())
	if newest.Stored == 0 || bucket.Release <= newest.Version || bucket.Powers.IsWritable(newest.Name.Key()) {
		return 0
	}
	return bucket.Release
}

func (v fenceView) lastOfName(c *Command) object.Version {
	return v.lastWrittenGiven(c.Record.Name, &v.replaced)
}

// lastUseOfVersion matters because erasing a name's newest version deletes the name, from any release that has it.
func (v fenceView) lastUseOfVersion(c *Command) object.Version {
	newest, _ := before(v.View, c.Record.Name, anyVersion)
	if newest.Version != c.Record.Version {
		return 0
	}
	return v.carriedBy(&newest)
}

func (v fenceView) lastOfFiles(bucket string, files Files) (last object.Version) {
	for _, file := range filesOf(v.View, bucket, files) {
		last = max(last, v.lastWritten(file.Name))
	}
	return last
}

func (v fenceView) lastOfRelease(c *Command) object.Version {
	return max(v.buckets.byName.get(c.Key).Release, v.lastOfFiles(c.Key, c.Files))
}

// lastOfStaged is lastOfRelease for an OpRelease. It looks at what was written after the fence, since the files may be a million.
func (v fenceView) lastOfStaged(c *Command) object.Version {
	layers := append(layersOf(v.View, c.Key), c.stagingKey().layer())
	isOfAFile := func(r *object.Record) bool {
		return !r.Staged && r.Name.Bucket() == c.Key && fileIn(v.View, layers, r.Name.Key()) != 0
	}
	return max(v.buckets.byName.get(c.Key).Release, v.publishAfter(c.Fence.Position, isOfAFile))
}

func (v fenceView) lastOfTransaction(c *Command) object.Version {
	if c.Transaction == nil {
		return 0
	}
	last := v.lastOfFiles(c.Key, FilesOf(c.Transaction.Files))
	for _, key := range c.Transaction.Removed {
		last = max(last, v.lastWritten(object.Name(c.Key+"/"+key)))
	}
	return last
}

// lastTakedown is the latest of the deletions that a purge would end.
func (v fenceView) lastTakedown(c *Command) (last object.Version) {
	for _, key := range withheldUnder(v.View, c.Key+"/"+string(c.Value)) {
		_, deletion := splitNameKey(key)
		last = max(last, deletion)
	}
	return last
}

func (v fenceView) lastOrder(c *Command) object.Version {
	changed, _ := get[object.Version](v.View, settings, c.orderKey())
	return changed
}

// passFence reports whether a request may be carried out. If it may, it leaves the mark by which later ones are tested.
func (s *step) passFence(c *Command, replaced object.Record) bool {
	if s.Format < Format4 || c.Fence == nil {
		return true
	}
	view := fenceView{View: &s.View, format: s.Format, buckets: s.buckets, replaced: replaced}
	if !view.admits(c) {
		return false
	}
	if gates[c.Op].isOrder {
		s.Put(settings, c.orderKey(), encodeRow(s.Mark.Position))
	}
	return true
}

// forgottenWriteKey is the row of horizons that has the latest write of any forgotten name that shares it. The horizon
// itself won't do for a fence: each expiry brings that up to the present, which would turn back a live stream's next segment.
func forgottenWriteKey(name object.Name) string { return sharedKey(name, "written") }

// noteForgotten comes before the removal of a name's only record.
func (s *step) noteForgotten(r *object.Record) {
	if s.Format < Format5 {
		return
	}
	s.noteForgottenSize(r)
	key := forgottenWriteKey(r.Name)
	written, _ := get[object.Version](&s.View, horizons, key)
	if r.Version > written {
		s.Put(horizons, key, encodeRow(r.Version))
	}
}
