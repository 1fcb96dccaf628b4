package catalog

import (
	"encoding/binary"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// Whatever a bucket gives up falls due some period after a publish or a deletion. So each bucket has two timelines, one for each of
// those, and a cursor for each period. That is an index by due time which needs no rebuilding when a period is set or changed.

// timelines is keyed by bucket, zero byte, timeline and event. Its rows are present.
const timelines tables.Table = 'e'

// A timeline is one of a bucket's two.
type timeline string

const (
	// publishes also has each publisher's deletion, at the time of the publish before it, which may have been erased.
	publishes timeline = "p"
	deletions timeline = "d"
)

func (t timeline) prefix(bucket string) string { return bucket + "\x00" + string(t) }

// An event is a record's place on a timeline: a time, its version and, since links share their versions, a link's key.
type event string

func eventOf(r *object.Record, atMs int64, isLink bool) event {
	e := binary.BigEndian.AppendUint64(make([]byte, 0, 2*numberKeyBytes), uint64(atMs))
	e = binary.BigEndian.AppendUint64(e, uint64(r.Version))
	if isLink {
		return event(e) + event(r.Name.Key())
	}
	return event(e)
}

func (e event) atMs() int64 { return int64(binary.BigEndian.Uint64([]byte(e[:numberKeyBytes]))) }

// record finds the record of one of a bucket's events, unless it has been erased since the event was read.
func (e event) record(v *tables.View, bucket string) (object.Record, bool) {
	version := object.Version(binary.BigEndian.Uint64([]byte(e[numberKeyBytes : 2*numberKeyBytes])))
	if key := string(e[2*numberKeyBytes:]); key != "" {
		return at(v, object.Name(bucket+"/"+key), version)
	}
	return recordOf(v, version, []byte(present))
}

// setEvents puts a named record on its bucket's timelines, or takes it off.
func (s *step) setEvents(r *object.Record, isLink, exist bool) {
	if s.Format < Format4 {
		return
	}
	bucket := r.Name.Bucket()
	if !r.Deleted || !isLink {
		s.setRow(timelines, publishes.prefix(bucket)+string(eventOf(r, lastPublishMs(r), isLink)), []byte(present), exist)
	}
	if r.Deleted {
		s.setRow(timelines, deletions.prefix(bucket)+string(eventOf(r, r.ElapsedMs, isLink)), []byte(present), exist)
	}
	if exist {
		s.sweepSoon(bucket)
	}
}

// backfillKey is the row of the sweeps table that is there until the records from before Format4 are on their timelines.
// It has the key in the names table from which to go on.
const backfillKey = "backfill"

// beginTimelines comes before the entry that begins a format.
func (s *step) beginTimelines(next Format) {
	if _, _, row := seek(&s.View, ""); row != nil && s.Format < Format4 && next >= Format4 {
		s.Put(sweeps, backfillKey, []byte{0})
	}
}

// backfill puts the next of those records on their timelines, and reports whether there were any left to put.
func (s *step) backfill() bool {
	from := s.Get(sweeps, backfillKey)
	if from == nil {
		return false
	}
	var keys []string
	s.Ascend(names, string(from), func(key string, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) < sweepSteps
	})
	for _, key := range keys {
		_, version := splitNameKey(key)
		row := s.Get(names, key)
		r, _ := recordOf(&s.View, version, row)
		s.setEvents(&r, string(row) != present, true)
	}
	if len(keys) < sweepSteps {
		s.Delete(sweeps, backfillKey)
	} else {
		s.Put(sweeps, backfillKey, []byte(keys[len(keys)-1]+"\x00"))
	}
	return true
}
