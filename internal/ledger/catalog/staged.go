package catalog

import (
	"encoding/binary"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A staged version has bytes and floor copies like any other, but no name leads to it. It is read only through the
// records that refer to it: a release's link to a file, or a version's to its compressed variants. The catalogue counts
// those references, and releases the version with the last.

const (
	// graceMs is how long a name outlives its release, and how long a staged version waits for its first reference.
	// It is a day, and the most by which a stamp of the ledger's time can be early, rounded up.
	graceMs = (24*60 + 1) * 60 * 1000
	// duePerTick bounds how long a tick keeps readers waiting. The rest wait for the next.
	duePerTick = 256
	// maxStagedSearched bounds the search for a file's bytes to its last twenty or so changes.
	maxStagedSearched = 64
)

func (s *step) stage(r object.Record) {
	r.Staged = true
	newest, _ := before(&s.View, r.Name, anyVersion)
	r = s.store(r, newest)
	s.Put(staged, nameKey(r.Name, r.Version), encodeRow(0))
	s.Put(due, dueKey(r.ElapsedMs, r), []byte(present))
	s.changes = append(s.changes, Change{Record: r})
}

// withStager gives an OpStage's record. One that a deploy could take says whose it is.
func withStager(c *Command) object.Record {
	r := c.Record
	if len(c.Tokens) > 0 && !r.Name.IsPart() && !r.Upload.IsEncoded() && !r.Unvetted {
		r.StagedBy = c.Tokens[0]
	}
	return r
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
	} else {
		s.chargeToOwnBucket(v)
	}
	s.Put(staged, nameKey(name, v), encodeRow(references+1))
	return v
}

// unrefer undoes refer.
func (s *step) unrefer(name object.Name, v object.Version) {
	if name.Bucket() == object.LostFound { // whose links lead to other names' versions
		file, _ := get[object.Record](&s.View, records, numberKey(v))
		name = file.Name
	}
	if references, ok := get[int](&s.View, staged, nameKey(name, v)); ok {
		s.Put(staged, nameKey(name, v), encodeRow(references-1))
		s.discard(name, v)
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
	s.noteDiscarded(name, v)
	s.chargeToOwnBucket(v)
	s.unstore(r)
	return true
}

func dueKey(sinceMs int64, r object.Record) string {
	return numberKey(uint64(sinceMs+graceMs)) + nameKey(r.Name, r.Version)
}

// endGrace deletes the names that a release dropped a day ago, and the staged versions that nothing has claimed in a day.
func (s *step) endGrace() {
	if s.erasuresFrozen() {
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
		isServicesNow := s.Format >= Format5 && s.buckets.byName.get(name.Bucket()).Powers.IsWritable(name.Key())
		newest, _ := before(&s.View, name, anyVersion)
		madeWayForIt := s.Format >= Format5 && newest.Deleted // in the entry that staged it, and so with its number
		if newest.Version != v || madeWayForIt {
			s.endUnclaimed(name, v)
		} else if !isServicesNow {
			s.link(object.Record{Name: name, Deleted: true, PublishedUnixMs: s.Time.UnixMs}, newest, newest)
		}
	}
}

// hasGraceEnded reports whether an OpSweep's endGrace would have anything to do, outside a freeze.
func hasGraceEnded(v *tables.View) bool {
	s := &mirrorOf(v).summary
	first := firstRows(v, due, "", "", 1)
	return s.Format >= Format6 && len(first) > 0 && first[0].key < numberKey(uint64(s.Time.ElapsedMs+1))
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
