package catalog

import (
	"cmp"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A publisher who deletes what the origin has is withholding it: it stays 404 until a purge covers it.
// A deletion of a publisher's own object is not undone by a purge, which concerns only what came from the origin.

// noteWithheld records whether a new record, which follows previous, is a publisher's deletion of an origin's object.
func (s *step) noteWithheld(r, previous object.Record) {
	if !r.Deleted || r.Origin != nil || s.buckets.byName[r.Name.Bucket()].Origin == "" {
		return
	}
	neverFetched := previous.Version == 0
	if neverFetched || previous.Origin != nil || isWithheld(&s.View, previous) {
		s.Put(withheld, nameKey(r.Name, r.Version), []byte(present))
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
	b := s.buckets.byName[bucket]
	if b.Origin == "" {
		return s.releaseQueries(bucket, prefix)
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

// releaseQueries is a purge in a bucket whose origin is gone. The answers to queries are in no listing, and no longer make way, so this is how they go.
// One that is newer than its key's own fetched version stays, or its readers would go back.
// If there may be more than one entry can release, it makes a start, and gives NotNow.
func (s *step) releaseQueries(bucket, prefix string) object.Reason {
	if u, _ := s.usageOf(bucket); s.Format < Format5 || u.Queries.Records == 0 {
		return object.NotFound
	}
	var answers []object.Record
	var plain object.Record
	s.AscendPrefix(names, bucket+"/"+prefix, bucket+"/"+prefix, func(key string, _ []byte) bool {
		name, version := splitNameKey(key)
		if !name.HasQuery() {
			return true
		}
		if plain.Name != name.WithoutQuery() {
			plain, _ = before(&s.View, name.WithoutQuery(), anyVersion)
			plain.Name = name.WithoutQuery()
		}
		isServed := plain.Origin != nil && !plain.Deleted && plain.Version < version
		if !isServed && s.Get(pulled, pulledKey(name, version)) != nil {
			r, _ := get[object.Record](&s.View, records, numberKey(version))
			answers = append(answers, r)
		}
		return len(answers) < MaxEvictions
	})
	slices.SortFunc(answers, func(a, b object.Record) int { return cmp.Or(byName(a, b), cmp.Compare(a.Version, b.Version)) })
	for _, r := range answers {
		s.evict(r)
	}
	if len(answers) == MaxEvictions {
		return object.NotNow
	}
	return 0
}
