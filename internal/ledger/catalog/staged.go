package catalog

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A staged version has bytes and floor copies like any other, but no name leads to it. It is read only through the
// records that refer to it: a release's link to a file, or a version's to its compressed variants. The catalogue counts
// those references, and releases the version with the last.

const (
	// graceMs is how long a name outlives its release, and how long a staged version waits for its first reference.
	// It is a day, and the most by which a stamp of the ledger's time can be early, rounded up.
	graceMs = (24*60 + 1) * 60 * 1000
	// reuseTicks is at least a day, which leaves an operator time to find that a recovery gave a deploy up.
	reuseTicks = 24 * 60 * 6
	// sparedTicks is at least 60 days, which is twice as long as a file is kept in doubt.
	sparedTicks = 60 * 24 * 60 * 6
	// duePerTick bounds how long a tick keeps readers waiting. The rest wait for the next.
	duePerTick = 256
	// maxStagedSearched bounds the search for a file's bytes to its last twenty or so changes.
	maxStagedSearched = 64
)

func (s *step) stage(r object.Record) {
	r.Staged = true
	newest, _ := before(&s.View, r.Name, anyVersion)
	r = s.store(r, newest)
	s.Put(staged, nameKey(r.Name, r.Version), wire.Encode(0))
	s.Put(due, dueKey(r.ElapsedMs, r), []byte(present))
	s.changes = append(s.changes, Change{Record: r})
}

// refer counts a reference to a staged version of a name, and returns the version, or zero if there is no such one.
func (s *step) refer(name object.Name, v object.Version) object.Version {
	references, ok := get[int](&s.View, staged, nameKey(name, v))
	if !ok {
		return 0
	}
	if references == 0 {
		r, _ := get[object.Record](&s.View, records, numberKey(v))
		s.Delete(due, dueKey(r.ElapsedMs, r))
	}
	s.Put(staged, nameKey(name, v), wire.Encode(references+1))
	return v
}

// unrefer undoes refer.
func (s *step) unrefer(name object.Name, v object.Version) {
	if references, ok := get[int](&s.View, staged, nameKey(name, v)); ok {
		s.Put(staged, nameKey(name, v), wire.Encode(references-1))
		s.discard(name, v)
	}
}

// unlink is unrefer for a link. A deploy that a recovery or a restore has lately given up may have been another reference to
// its file, so if this was the last, the bytes are to be kept. Most cold starts give nothing up, so those raise only a Doubt.
func (s *step) unlink(link object.Record) {
	first := len(s.changes)
	s.unrefer(link.Name, link.Stored)
	switch {
	case s.recoveredWithin(&s.View, link.Stored, reuseTicks):
		s.keepReleased(first, claimedKey, []byte(present))
	case link.Stored <= s.BeforeColdStart(reuseTicks):
		s.keepReleased(first, doubtedKey, wire.Encode(Doubt{Since: s.ColdStart.After, Tick: s.Tick, WasDeployed: true}))
	}
}

// keepReleased has holders keep the files that the changes release, from one of those on. A setting for each says why.
// Compressed variants are not needed.
func (s *step) keepReleased(first int, key func(object.UploadID) string, value []byte) {
	for i := first; i < len(s.changes); i++ {
		if c := &s.changes[i]; c.Released && !c.Record.Deleted && !c.Record.Upload.IsEncoded() {
			s.Put(settings, key(c.Record.Upload), value)
			c.MayBeClaimed = true
		}
	}
}

// discard releases a staged version, unless something refers to it.
func (s *step) discard(name object.Name, v object.Version) bool {
	if references, ok := get[int](&s.View, staged, nameKey(name, v)); !ok || references > 0 {
		return false
	}
	r, _ := get[object.Record](&s.View, records, numberKey(v))
	s.Delete(staged, nameKey(name, v))
	s.Delete(due, dueKey(r.ElapsedMs, r))
	s.unstore(r)
	return true
}

func dueKey(sinceMs int64, r object.Record) string {
	return numberKey(uint64(sinceMs+graceMs)) + nameKey(r.Name, r.Version)
}

// endGrace deletes the names that a release dropped a day ago, and the staged versions that nothing has claimed in a day.
func (s *step) endGrace() {
	if s.releasesHeld() {
		return
	}
	var ended []string
	s.Ascend(due, "", func(key string, _ []byte) bool {
		if int64(binary.BigEndian.Uint64([]byte(key))) > s.Time.ElapsedMs {
			return false
		}
		ended = append(ended, key)
		return len(ended) < duePerTick
	})
	for _, key := range ended {
		s.Delete(due, key)
		name, v := splitNameKey(key[numberKeyBytes:])
		if newest, _ := before(&s.View, name, anyVersion); newest.Version == v {
			s.link(object.Record{Name: name, Deleted: true, PublishedUnixMs: s.Time.UnixMs}, newest, newest)
		} else {
			s.discardUnclaimed(name, v)
		}
	}
}

// discardUnclaimed is discard for a version that has waited in vain. If the history was cut short meanwhile, it may have lost a deploy
// that claimed the file and was acknowledged. Every build must release the record, so a setting says that the bytes are to be kept.
// Any election may have been such a cut, if the voters were put back from images of their disks.
func (s *step) discardUnclaimed(name object.Name, v object.Version) {
	release := len(s.changes)
	if !s.discard(name, v) {
		return
	}
	upload := s.changes[release].Record.Upload
	switch {
	case upload.IsEncoded():
	case s.cutShortSince(&s.View, v):
		s.keepReleased(release, claimedKey, []byte(present))
	case v < s.Tenure.From:
		s.Put(settings, doubtedKey(upload), wire.Encode(Doubt{Since: v, Tick: s.Tick}))
		s.changes[release].MayBeClaimed = true
	}
}

// A Doubt is of a file that was released at a tick, and that a deploy may have claimed if entries have been lost since a position.
type Doubt struct {
	Since object.Version `cbor:"1,keyasint"`
	Tick  uint64         `cbor:"2,keyasint"`
	// WasDeployed says that this history deployed it, and released it soon after a ColdStart. That may be a whole site.
	WasDeployed bool `cbor:"3,keyasint,omitempty"`
}

func doubtedKey(upload object.UploadID) string { return "doubted/" + hex.EncodeToString(upload[:]) }

// DoubtOf reports whether an upload was such a file.
func (c *Catalog) DoubtOf(upload object.UploadID) (Doubt, bool) {
	value, noted := c.Setting(doubtedKey(upload))
	if !noted {
		return Doubt{}, false
	}
	return decode[Doubt](value), true
}

const sparedPrefix = "spared/"

func sparedKey(upload object.UploadID) string { return sparedPrefix + hex.EncodeToString(upload[:]) }

// forgetSpared drops the rows of files whose doubt is long over, or each cold start would add a stream's for good.
// It looks at a few, from a place that is drawn by the entry's hash, and so is the same on every box.
func (s *step) forgetSpared() {
	var ended []string
	looked := 0
	s.Ascend(settings, sparedKey(object.UploadID(s.Mark.Hash[:len(object.UploadID{})])), func(key string, value []byte) bool {
		if !strings.HasPrefix(key, sparedPrefix) {
			return false
		}
		if decode[uint64](value)+sparedTicks < s.Tick {
			ended = append(ended, key)
		}
		looked++
		return looked < duePerTick
	})
	for _, key := range ended {
		s.Delete(settings, key)
	}
}

// SparedAt reports whether an upload was released with KeepBytes, and at which tick.
func (c *Catalog) SparedAt(upload object.UploadID) (tick uint64, spared bool) {
	value, noted := c.Setting(sparedKey(upload))
	if !noted {
		return 0, false
	}
	return decode[uint64](value), true
}

func claimedKey(upload object.UploadID) string { return "claimed/" + hex.EncodeToString(upload[:]) }

// MayBeClaimed reports whether an upload was released, though another history may have a deploy of it.
func (c *Catalog) MayBeClaimed(upload object.UploadID) bool {
	_, noted := c.Setting(claimedKey(upload))
	return noted
}

// Staged returns a name's latest staged versions, newest first.
func (c *Catalog) Staged(name object.Name) (found []object.Record) {
	c.store.View(func(v *tables.View) {
		var versions []object.Version
		v.Ascend(staged, string(name)+"\x00", func(key string, _ []byte) bool {
			of, version := splitNameKey(key)
			if of == name {
				versions = append(versions, version)
			}
			return of == name && len(versions) < maxStagedSearched
		})
		for _, version := range versions {
			r, _ := get[object.Record](v, records, numberKey(version))
			found = append(found, r)
		}
	})
	return found
}
