package catalog

import (
	"strings"

	"harborline.example/tidewater/internal/object"
)

// Any reader can make up queries, so an origin's answers to those make way before its plain keys do. They are listed apart for that.

// QueryUsage is the part of a bucket's pulled records that answer queries.
type QueryUsage struct {
	Bytes   int64 `cbor:"1,keyasint,omitempty"`
	Records int64 `cbor:"2,keyasint,omitempty"`
	// Evicted is as in Usage.
	Evicted object.Version `cbor:"3,keyasint,omitempty"`
}

// pulledKey is a pulled record's row.
func pulledKey(name object.Name, v object.Version) string {
	return pulledPrefix(name.Bucket(), name.HasQuery()) + numberKey(v)
}

func pulledPrefix(bucket string, hasQuery bool) string {
	if hasQuery {
		return bucket + "\x01"
	}
	return bucket + "\x00"
}

// countPulled enters a pulled record with a sign of +1, and takes it out with -1.
func (u *Usage) countPulled(r *object.Record, sign int64) {
	u.PulledBytes += sign * cost(*r)
	u.PulledRecords += sign
	if r.Name.HasQuery() {
		u.Queries.Bytes += sign * cost(*r)
		u.Queries.Records += sign
	}
}

// noteEvicted moves the search on past a record.
func (u *Usage) noteEvicted(r *object.Record) {
	if r.Name.HasQuery() {
		u.Queries.Evicted = r.Version
	} else {
		u.Evicted = r.Version
	}
}

// victims lists the pulled records that must go, up to MaxEvictions, and those of each kind oldest first. It spares the entry's own.
func (s *step) victims(bucket string, quotaBytes int64) (victims []object.Record) {
	u, _ := get[Usage](&s.View, usages, bucket)
	take := func(hasQuery bool, must func() bool) {
		prefix := pulledPrefix(bucket, hasQuery)
		last := u.Evicted
		if hasQuery {
			last = u.Queries.Evicted
		}
		if len(victims) == MaxEvictions || !must() {
			return
		}
		s.Ascend(pulled, prefix+numberKey(last+1), func(key string, _ []byte) bool {
			number, ofBucket := strings.CutPrefix(key, prefix)
			if !ofBucket || number == numberKey(s.Mark.Position) {
				return false
			}
			r, _ := get[object.Record](&s.View, records, number)
			victims = append(victims, r)
			u.Bytes -= cost(r)
			u.countPulled(&r, -1)
			u.noteEvicted(&r)
			return must() && len(victims) < MaxEvictions
		})
	}
	isOver := func() bool { return u.Bytes > quotaBytes || u.PulledRecords > maxPulledRecords }
	switch {
	case s.mayEvict(bucket):
		take(true, isOver)
		take(false, isOver)
	case s.Format < Format5 && u.Queries.Records > 0 && !s.erasuresFrozen(): // from Format5 the sweep erases them
		take(true, func() bool { return true })
	}
	return victims
}
