package catalog

import (
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A publisher who deletes what the origin has is withholding it: it stays 404 until a purge covers it.
// A deletion of a publisher's own object is not undone by a purge, which concerns only what came from the origin.

// noteWithheld records whether a new record, which follows previous, is a publisher's deletion of an origin's object.
func (s *step) noteWithheld(r, previous object.Record) {
	if !r.Deleted || r.Origin != nil || s.buckets.byName.get(r.Name.Bucket()).Origin == "" {
		return
	}
	neverFetched := previous.Version == 0
	if neverFetched || previous.Origin != nil || isWithheld(&s.View, previous) {
		s.Put(withheld, nameKey(r.Name, r.Version), []byte(present))
	}
}

// uncoverTakedown follows the deletion that takes the place of a name's newest version. If that
// version had covered a takedown, the deletion is one too, so that a purge still ends it.
func (s *step) uncoverTakedown(erased *object.Record) {
	if s.Format < Format6 || s.buckets.byName.get(erased.Name.Bucket()).Origin == "" {
		return
	}
	deletion, _ := at(&s.View, erased.Name, s.Mark.Position)
	covered, _ := before(&s.View, erased.Name, erased.Version)
	if deletion.Origin != nil || erased.Deleted || !covered.Deleted || covered.Origin != nil {
		return
	}
	hidden, _ := before(&s.View, covered.Name, covered.Version)
	if isWithheld(&s.View, covered) || hidden.Origin != nil {
		s.Put(withheld, nameKey(deletion.Name, deletion.Version), []byte(present))
	}
}

func isWithheld(v *tables.View, r object.Record) bool {
	return r.Deleted && v.Get(withheld, nameKey(r.Name, r.Version)) != nil
}

// Withholds reports whether a record is a publisher's deletion of an origin's object.
func (c *Catalog) Withholds(r object.Record) (is bool) {
	c.store.View(func(v *tables.View) { is = isWithheld(v, r) })
	return is
}

// withheldUnder lists the keys of the withheld table whose names have a prefix.
func withheldUnder(v *tables.View, prefix string) (keys []string) {
	v.Ascend(withheld, prefix, func(key string, _ []byte) bool {
		name, _ := splitNameKey(key)
		if !strings.HasPrefix(string(name), prefix) {
			return false
		}
		keys = append(keys, key)
		return true
	})
	return keys
}

// purge carries out an OpPurge. It changes no pulled record, however many there are: readers compare theirs with the bucket's Purges.
func (s *step) purge(bucket, prefix string) object.Reason {
	b := s.buckets.byName.get(bucket)
	if b.Origin == "" {
		return object.NotFound
	}
	b.Purges = b.Purges.With(object.Purge{Prefix: prefix, At: s.Mark.Position})
	s.putBucket(bucket, b)

	for _, key := range withheldUnder(&s.View, bucket+"/"+prefix) {
		s.Delete(withheld, key)
		name, deletion := splitNameKey(key)
		newest, _ := before(&s.View, name, anyVersion)
		if newest.Version == deletion {
			s.fetchAgain(newest)
		}
	}
	return 0
}
