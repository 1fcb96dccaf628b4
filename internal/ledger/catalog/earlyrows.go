package catalog

import (
	"harborline.example/tidewater/internal/object"
)

// mendEarlyRows comes before the entry that begins a format. It fills in what builds from before Format4 never wrote.
func (s *step) mendEarlyRows(next Format) {
	if s.Upgraded && s.Format < Format5 && next >= Format5 {
		s.recountUsage()
		for _, bucket := range s.buckets.byName.sortedKeys() {
			s.dateByLinks(bucket)
		}
	}
}

// dateByLinks gives a bucket's present release, if it is undated, the time of any link that it made.
func (s *step) dateByLinks(bucket string) {
	h, _ := get[history](&s.View, releases, bucket)
	if h.CarriedMs != nil {
		return
	}
	for _, file := range filesOf(&s.View, bucket, h.Files) {
		if link, exists := at(&s.View, file.Name, s.buckets.byName.get(bucket).Release); exists {
			h.CarriedMs = &link.ElapsedMs
			s.Put(releases, bucket, encodeRow(h))
			return
		}
	}
}

func (s *step) recountUsage() {
	var used []usageRow
	s.Ascend(usages, "", func(bucket string, row []byte) bool {
		used = append(used, usageRow{bucket: bucket, Usage: decode[Usage](row)})
		return true
	})
	for _, u := range used {
		s.setUsage(u.bucket, Usage{}, false)
	}
	for some := s.recordsAfter(0); len(some) > 0; some = s.recordsAfter(some[len(some)-1].Version) {
		for _, r := range some {
			s.count(r, +1)
		}
	}
	for _, u := range used {
		s.countLinks(u.bucket, u.Links)
	}
}

// recordsAfter reads a few at a time, since no row may be written during a search.
func (s *step) recordsAfter(v object.Version) (some []object.Record) {
	s.Ascend(records, numberKey(v+1), func(_ string, row []byte) bool {
		some = append(some, decode[object.Record](row))
		return len(some) < sweepSteps
	})
	return some
}
