package catalog

import (
	"math"
	"path"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A name that is forgotten and published again looks new, though a download of its old bytes may be under way. To remember each
// would grow the catalogue for ever, so a bucket's names share 4,096 rows of horizons, which have the largest size that was forgotten.
// A live stream would soon fill those. So 4,096 more have how far each series of numbered names has been forgotten.

func forgottenSizeKey(name object.Name) string { return sharedKey(name, "size") }

// placeInSeries gives the row for the names that differ from one only in their last number, and that name's place among them, from 1.
func placeInSeries(name object.Name) (key string, place int64) {
	const (
		digits     = "0123456789"
		mostDigits = 18
	)
	stem := strings.TrimSuffix(name.Key(), path.Ext(name.Key())) // which may have a digit too, as .m4s has
	end := strings.LastIndexAny(stem, digits) + 1
	start := max(len(strings.TrimRight(stem[:end], digits)), end-mostDigits)
	number, _ := strconv.ParseInt(stem[start:end], 10, 64) // zero if there is none
	series := name.Bucket() + "/" + stem[:start] + name.Key()[end:]
	return sharedKey(object.Name(series), "series"), number + 1
}

func sharedKey(name object.Name, kind string) string {
	sum := object.Sum([]byte(name))
	return name.Bucket() + "\x00" + kind + string([]byte{sum[0], sum[1] >> 4})
}

// unsizedKey is the row that has the ledger's time until which any of a bucket's names may be one that it forgot before format 5, with no note of its size.
func unsizedKey(bucket string) string { return bucket + "\x00unsized" }

// beginForgottenSizes comes as format 5 begins, while horizons has only a row for each bucket that has forgotten a name.
// Downloads that are under way get a day. With no end, older S3 tools would be shut out of those buckets for good.
func (s *step) beginForgottenSizes() {
	var forgetful []string
	s.Ascend(horizons, "", func(bucket string, _ []byte) bool {
		forgetful = append(forgetful, bucket)
		return true
	})
	for _, bucket := range forgetful {
		s.Put(horizons, unsizedKey(bucket), encodeRow(dueMs(s.Time.ElapsedMs, dayMs)))
	}
}

func (s *step) noteForgottenSize(r *object.Record) {
	if r.Name.HasQuery() { // which S3 can't ask for
		return
	}
	size := r.Size
	if r.Previous != 0 {
		size = math.MaxInt64 // that version has gone already
	}
	s.keepLargest(forgottenSizeKey(r.Name), size)
	s.keepLargest(placeInSeries(r.Name))
}

func (s *step) keepLargest(key string, value int64) {
	largest, _ := get[int64](&s.View, horizons, key)
	if value > largest {
		s.Put(horizons, key, encodeRow(value))
	}
}

// ForgottenSize is at least that of any version that a name had before it was last forgotten.
func (c *Catalog) ForgottenSize(name object.Name) (size int64) {
	if c.Summary().Format < Format5 && c.Forgotten(name.Bucket()) != 0 {
		return math.MaxInt64
	}
	series, place := placeInSeries(name)
	nowMs := c.Summary().Time.ElapsedMs
	c.store.View(func(v *tables.View) {
		furthest, _ := get[int64](v, horizons, series)
		unsizedUntilMs, _ := get[int64](v, horizons, unsizedKey(name.Bucket()))
		if nowMs < unsizedUntilMs {
			size = math.MaxInt64
		} else if place <= furthest {
			size, _ = get[int64](v, horizons, forgottenSizeKey(name))
		}
	})
	return size
}
