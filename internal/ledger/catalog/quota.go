package catalog

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A quota is tested at the publish's own place in the log, so no number of rival publishers can overshoot it.
// The same entry erases whatever must make way, which is only ever what the bucket's origin can give again.

const (
	// leastBytes is about what a record takes in every box's catalogue, so that empty objects aren't free.
	leastBytes = 256
	// leastPulledBytes is the block that a file takes. Any reader can have an object pulled, so those pay in full.
	leastPulledBytes = 4 << 10
	// maxPulledRecords bounds a bucket's pulled records, which every box keeps, however large the network's disks are.
	maxPulledRecords = 250_000
	// MaxEvictions bounds how long one entry keeps readers waiting, to about a tenth of a second.
	MaxEvictions = 4096
)

// Usage is what counts toward a bucket's quota.
type Usage struct {
	Bytes int64 `cbor:"1,keyasint,omitempty"`
	// PulledBytes is the part that came from the origin, in PulledRecords records.
	PulledBytes   int64 `cbor:"2,keyasint,omitempty"`
	PulledRecords int64 `cbor:"3,keyasint,omitempty"`
	// Evicted is the last version to have made way. The search for the next begins there.
	Evicted object.Version `cbor:"4,keyasint,omitempty"`
	// Links counts the links to releases' files, but for those that an earlier build made. Only Vet goes by it.
	Links int64 `cbor:"5,keyasint,omitempty"`
	// VariantBytes is what publishers' compressed variants take, but for those that an earlier build counted nowhere. No entry goes by it.
	VariantBytes int64      `cbor:"6,keyasint,omitempty"`
	Queries      QueryUsage `cbor:"92,keyasint,omitzero"`
}

// Usage returns a bucket's.
func (c *Catalog) Usage(bucket string) (u Usage) {
	c.store.View(func(v *tables.View) { u, _ = get[Usage](v, usages, bucket) })
	return u
}

// A usageRow is a bucket's Usage, decoded. A publish reads it four times, and the next is likely to be in the same bucket.
type usageRow struct {
	bucket string
	Usage
	exists bool
}

func (s *step) usageOf(bucket string) (_ Usage, exists bool) {
	if s.usage.bucket != bucket {
		s.usage.bucket = bucket
		s.usage.Usage, s.usage.exists = get[Usage](&s.View, usages, bucket)
	}
	return s.usage.Usage, s.usage.exists
}

func (s *step) setUsage(bucket string, u Usage, exists bool) {
	if !exists {
		u = Usage{}
	}
	s.usage = usageRow{bucket: bucket, Usage: u, exists: exists}
	s.setRow(usages, bucket, encodeRow(u), exists)
}

// cost is what a record counts for. A publisher's compressed variants are counted apart, so that it can work out what fits.
// A pulled record's are pulled records themselves. A fetch counts only from its commit, so one that fails evicts nothing.
func cost(r object.Record) int64 {
	switch {
	case r.Origin != nil && r.Name.IsPart():
		return 0
	case r.Origin != nil:
		return max(r.Size+r.Origin.EncodedBytes, leastPulledBytes)
	case r.Deleted || r.Upload.IsEncoded():
		return 0
	}
	return max(r.Size, leastBytes)
}

// MayPullVariants reports whether a name may be fetched with variants. With its version they have some sizes, which must fit a quota
// once all else has made way. And the entry that stages one must leave no deletion of that name, which would have the same version.
func (c *Catalog) MayPullVariants(name object.Name, quotaBytes int64, sizes ...int64) (may bool) {
	c.store.View(func(v *tables.View) {
		u, _ := get[Usage](v, usages, name.Bucket())
		needed := u.Bytes - u.PulledBytes
		for _, size := range sizes {
			needed += cost(object.Record{Size: size, Origin: &object.Origin{}})
		}
		may = needed <= quotaBytes && !evictionMayLeaveDeletion(v, name)
	})
	return may
}

// evictionMayLeaveDeletion reports whether a name has a record that can't make way, behind no more than one entry could evict.
func evictionMayLeaveDeletion(v *tables.View, name object.Name) bool {
	var versions []object.Version
	v.Ascend(names, nameKey(name, anyVersion), func(key string, _ []byte) bool {
		of, version := splitNameKey(key)
		if of == name {
			versions = append(versions, version)
		}
		return of == name && len(versions) <= MaxEvictions
	})
	return slices.ContainsFunc(versions, func(version object.Version) bool {
		return v.Get(pulled, pulledKey(name, version)) == nil
	})
}

// count enters a record in its bucket's usage with a sign of +1, and takes it out with -1.
func (s *step) count(r object.Record, sign int64) {
	if cost(r) == 0 && !r.Upload.IsEncoded() {
		return
	}
	bucket := s.chargedBucket(&r)
	u, _ := s.usageOf(bucket)
	u.Bytes += sign * cost(r)
	if r.Upload.IsEncoded() && r.Origin == nil {
		u.VariantBytes = max(0, u.VariantBytes+sign*r.Size)
	}
	if r.Origin != nil {
		u.countPulled(&r, sign)
		s.setRow(pulled, pulledKey(r.Name, r.Version), []byte(present), sign > 0)
	}
	s.setUsage(bucket, u, u.Bytes > 0 || u.VariantBytes > 0)
}

// countLinks changes a bucket's count of links. Their files keep its row in being.
func (s *step) countLinks(bucket string, by int64) {
	if u, used := s.usageOf(bucket); used {
		u.Links = max(0, u.Links+by)
		s.setUsage(bucket, u, true)
	}
}

func (s *step) setRow(t tables.Table, key string, value []byte, exists bool) {
	if exists {
		s.Put(t, key, value)
	} else {
		s.Delete(t, key)
	}
}

// quotaOf is the most that a bucket may use, as of a command.
func (s *step) quotaOf(bucket string, c Command) int64 {
	return cmp.Or(s.buckets.byName.get(bucket).Quota(c.DefaultQuota), math.MaxInt64)
}

// admit refuses the command's record if it would be past its bucket's quota even once all that can make way has.
// If more must make way than one entry may evict, it makes a start, and has the publisher try again.
// A large version is too dear to fetch again, so it is taken, and its box has the rest make way.
func (s *step) admit(c Command) object.Reason {
	if c.Record.IsLarge() {
		refused := s.checkParts(&c.Record)
		if refused != 0 || c.Record.Origin == nil { // a publisher's parts were each admitted
			return refused
		}
	}
	if s.TakesRoomForRepair(c.Record, s.membersAfter().roster) && !s.evictsAsMuch(c) {
		return object.NoRoom
	}
	if c.Record.Deleted || cost(c.Record) == 0 {
		return 0
	}
	bucket := c.Record.Name.Bucket()
	room := s.quotaOf(bucket, c) - cost(c.Record)
	u, _ := s.usageOf(bucket)
	kept := u.Bytes
	if s.mayEvict(bucket) {
		kept -= u.PulledBytes
	}
	if s.Format >= Format6 && c.Op == OpStage && c.Record.Name.Key() == object.AnswersKey {
		kept -= object.AnswersPastQuota
	}
	if kept > room {
		return object.NoRoom
	}
	if !c.Record.IsLarge() && len(s.victims(bucket, room)) == MaxEvictions {
		s.makeWay(bucket, room)
		return object.NotNow
	}
	return 0
}

// mayEvict reports whether a bucket's pulled records can make way. Once its origin has been taken away, they could not be fetched again.
func (s *step) mayEvict(bucket string) bool {
	return s.buckets.byName.get(bucket).Origin != "" && !s.erasuresFrozen()
}

// keepToQuota ends an entry that may have taken a bucket past its quota.
func (s *step) keepToQuota(bucket string, c Command) { s.makeWay(bucket, s.quotaOf(bucket, c)) }

// makeWay evicts pulled records until a bucket is within some bytes.
func (s *step) makeWay(bucket string, quotaBytes int64) {
	victims := s.victims(bucket, quotaBytes)
	if len(victims) == 0 {
		return
	}
	u, _ := s.usageOf(bucket)
	for i := range victims {
		u.noteEvicted(&victims[i])
	}
	s.setUsage(bucket, u, true)
	// A search steps over every deleted row that follows its key and is not yet flushed. In order of name, none of ours does.
	slices.SortStableFunc(victims, byName)
	for _, r := range victims {
		s.evict(r)
	}
}

// evict erases a pulled record. If that was its name's newest, the next read asks the origin again.
// It leaves no deletion behind unless one must hide a publisher's older record, or a scan would grow the catalogue for ever.
// A pulled variant stays until its version goes, which is further on, so it may take another entry to make way.
func (s *step) evict(r object.Record) {
	newest, _ := before(&s.View, r.Name, anyVersion)
	if newest.Version != r.Version {
		s.remove(r)
		return
	}
	older, exists := before(&s.View, r.Name, r.Version)
	if exists && older.Origin != nil { // a deletion by fetchAgain: all other pulled records went before r
		s.remove(older)
		_, exists = before(&s.View, r.Name, r.Version)
	}
	if exists {
		s.fetchAgain(r)
	} else {
		s.Put(horizons, r.Name.Bucket(), encodeRow(s.Mark.Position))
		s.noteForgotten(&r)
		s.newest.forget(r.Name)
	}
	s.remove(r)
}

// fetchAgain follows a name's newest record with a deletion that stands for no time, so that the next read asks the origin.
func (s *step) fetchAgain(newest object.Record) {
	deletion := object.Record{Name: newest.Name, Deleted: true, PublishedUnixMs: s.Time.UnixMs, Origin: &object.Origin{}}
	s.link(deletion, newest, newest)
}
