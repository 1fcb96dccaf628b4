// Package usage says what was read, where, in the last week. It is behind `tidewater top`.
//
// Each box counts its own reads by the hour (meter.go), keeps them on its own disk (files.go), and sends nothing until a person asks.
// Then it signs one summary (answer.go), and the asker adds up one from each box (gather.go). No count is ever passed on to be
// kept, so none can be counted twice, and no box can change another's.
package usage

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

const (
	// A sheet that grows past maxNames is cut to workingNamesBytes, which is about half as many.
	maxNames          = 8192
	workingNamesBytes = 256 << 10
	// keptNamesBytes holds about 500 names. It bounds those of an hour on disk, and those of a summary.
	keptNamesBytes = 32 << 10
	// namesOfQuietBucket is how many of a bucket's names are kept, if there is room, though other buckets' are busier.
	namesOfQuietBucket = 10
	// figuresBytes is about what one row's figures take in CBOR.
	figuresBytes = 32
	// No box reaches these in a week, and no sum of thousands of them overflows.
	mostReads = 1 << 40
	mostBytes = 1 << 50
)

// figures are those of some reads.
type figures struct {
	Reads uint64 `cbor:"1,keyasint,omitempty"`
	Bytes uint64 `cbor:"2,keyasint,omitempty"`
	// Hits had their first bytes on the box, and SiteHits on a site-mate.
	Hits     uint64      `cbor:"3,keyasint,omitempty"`
	SiteHits uint64      `cbor:"4,keyasint,omitempty"`
	Waits    tally.Waits `cbor:"5,keyasint,omitempty"`
}

func (f *figures) add(other figures) {
	f.Reads += other.Reads
	f.Bytes += other.Bytes
	f.Hits += other.Hits
	f.SiteHits += other.SiteHits
	f.Waits.Add(other.Waits)
}

// isPossible keeps a stolen box from taking anything off a sum, by making it overflow.
func (f figures) isPossible() bool {
	isTooMany := func(count uint64) bool { return count > f.Reads }
	hitsFit := f.Hits <= f.Reads && f.SiteHits <= f.Reads-f.Hits
	return f.Reads <= mostReads && f.Bytes <= mostBytes && hitsFit && !slices.ContainsFunc(f.Waits, isTooMany)
}

// A table has the figures of some sites, buckets or names.
type table map[string]figures

func (t table) add(key string, f figures) {
	sum := t[key]
	sum.add(f)
	t[key] = sum
}

// busiest lists the keys, the most read first.
func (t table) busiest() []string {
	type count struct {
		key   string
		reads uint64
	}
	counts := make([]count, 0, len(t))
	for key, f := range t {
		counts = append(counts, count{key, f.Reads})
	}
	slices.SortFunc(counts, func(a, b count) int {
		if a.reads != b.reads {
			return cmp.Compare(b.reads, a.reads)
		}
		return cmp.Compare(a.key, b.key)
	})
	keys := make([]string, len(counts))
	for i, c := range counts {
		keys[i] = c.key
	}
	return keys
}

// A sheet has every read under its bucket, and those of the busiest names under their names too.
type sheet struct {
	Buckets table `cbor:"1,keyasint,omitempty"`
	Names   table `cbor:"2,keyasint,omitempty"`
}

func newSheet() sheet { return sheet{Buckets: table{}, Names: table{}} }

func (s sheet) add(other sheet) {
	for bucket, f := range other.Buckets {
		s.Buckets.add(bucket, f)
	}
	for name, f := range other.Names {
		s.Names.add(name, f)
	}
}

// bounded is a sheet that is still being added to, less its quietest names if they have grown too many.
func (s sheet) bounded() sheet {
	if len(s.Names) > maxNames {
		s.Names = busiestNames(s.Names, workingNamesBytes)
	}
	if len(s.Buckets) > maxNames {
		s.Buckets = busiestBuckets(s.Buckets, maxNames/2)
	}
	return s
}

// trimmed is as much of a sheet as is saved or sent. It shares its figures with the sheet, so don't add to it.
func (s sheet) trimmed(namesBytes int) sheet {
	return sheet{Buckets: busiestBuckets(s.Buckets, tally.MaxBuckets), Names: busiestNames(s.Names, namesBytes)}
}

// busiestBuckets sums up the rest as one, so no read is lost.
func busiestBuckets(all table, most int) table {
	if len(all) <= most {
		return all
	}
	kept := table{}
	for i, bucket := range all.busiest() {
		if i < most {
			kept.add(bucket, all[bucket])
		} else {
			kept.add(tally.OtherBucket, all[bucket])
		}
	}
	return kept
}

// busiestNames keeps the last quarter of the room for buckets that would otherwise have few names, or none.
func busiestNames(all table, roomBytes int) table {
	kept := table{}
	keptOf := map[string]int{}
	reserveBytes := roomBytes / 4
	for _, name := range all.busiest() {
		bucket := object.Name(name).Bucket()
		leftBytes := roomBytes - len(name) - figuresBytes
		if leftBytes >= reserveBytes || leftBytes >= 0 && keptOf[bucket] < namesOfQuietBucket {
			kept[name] = all[name]
			keptOf[bucket]++
			roomBytes = leftBytes
		}
	}
	return kept
}

// only is the part of a sheet that is about one bucket, or all of it for "".
func (s sheet) only(bucket string) sheet {
	if bucket == "" {
		return s
	}
	part := newSheet()
	if f, ok := s.Buckets[bucket]; ok {
		part.Buckets[bucket] = f
	}
	for name, f := range s.Names {
		if object.Name(name).Bucket() == bucket {
			part.Names[name] = f
		}
	}
	return part
}
