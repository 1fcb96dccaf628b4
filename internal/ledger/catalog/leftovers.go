package catalog

import (
	"math"

	"harborline.example/tidewater/internal/object"
)

// Once a bucket's origin is gone, its answer to a query is kept only while it updates its key's own fetched version.
// The sweep erases the others. It looks at all of them when the origin goes, and at a key's whenever that version is replaced or erased.

// leftoverPrefix begins the rows of sweeps that say where to look: a prefix of names → the key in names to go on from.
const leftoverPrefix = "l"

// reviewLeftovers has the sweep look at the answers to queries under a prefix of a bucket's names.
func (s *step) reviewLeftovers(bucket, prefix string) {
	if s.Format < Format5 || s.buckets.byName.get(bucket).Origin != "" {
		return
	}
	u, _ := s.usageOf(bucket)
	if u.Queries.Records > 0 {
		s.Put(sweeps, leftoverPrefix+prefix, []byte(prefix))
		s.sweepSoon(bucket)
	}
}

// beginLeftovers comes as format 5 begins. Format 4 erased only so many at each write.
func (s *step) beginLeftovers() {
	var used []string
	s.Ascend(usages, "", func(bucket string, _ []byte) bool {
		used = append(used, bucket)
		return true
	})
	for _, bucket := range used {
		s.reviewLeftovers(bucket, bucket+"/")
	}
}

// reviewQueriesOf follows a record's replacement or erasure.
func (s *step) reviewQueriesOf(r *object.Record) {
	if r.Origin != nil && !r.Name.HasQuery() {
		s.reviewLeftovers(r.Name.Bucket(), string(r.Name)+object.QueryMark)
	}
}

// eraseLeftovers goes as far as the steps allow, and returns the time at which to go on, or MaxInt64.
func (w *sweep) eraseLeftovers() (nextMs int64) {
	rows := leftoverPrefix + w.bucket + "/"
	for {
		var row, from string
		w.AscendPrefix(sweeps, rows, rows, func(key string, value []byte) bool {
			row = key
			from = string(value)
			return false
		})
		switch {
		case row == "":
			return math.MaxInt64
		case w.stepsLeft <= 0:
			return w.Time.ElapsedMs
		}
		w.stepsLeft--
		from = w.eraseSomeLeftovers(row[len(leftoverPrefix):], from)
		w.setRow(sweeps, row, []byte(from), from != "")
	}
}

// eraseSomeLeftovers looks at a step's worth of names. It returns the key to go on from, or "" at the end.
func (w *sweep) eraseSomeLeftovers(prefix, from string) string {
	if w.Policy.HasOrigin { // it has been given one again
		return ""
	}
	var keys []string
	w.AscendPrefix(names, prefix, from, func(key string, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) <= keysPerStep
	})
	for i, key := range keys {
		name, _ := splitNameKey(key)
		if i == keysPerStep || name.HasQuery() && !w.eraseIfLeftOver(name) {
			return key
		}
	}
	return ""
}

// eraseIfLeftOver reports false if the steps ran out, and it must be called again.
func (w *sweep) eraseIfLeftOver(name object.Name) bool {
	w.stepsLeft--
	answer, exists := before(&w.View, name, anyVersion)
	own, _ := before(&w.View, name.WithoutQuery(), anyVersion)
	isServed := answer.Updates(&own) && w.buckets.byName.get(w.bucket).QueriesSince != 0 // none is, if the origin went in format 4
	if !exists || isServed {
		return true
	}
	if !w.eraseBefore(name, answer.Version) {
		return false
	}
	w.forget(&answer, w.Mark.Position)
	return true
}
