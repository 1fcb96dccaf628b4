package catalog

import (
	"math"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A name that is forgotten and published again looks new, though a download of its old bytes may be under way. To remember each
// would grow the catalogue for ever, so a bucket's names share 4,096 rows of horizons, which have the largest size that was forgotten.

func forgottenSizeKey(name object.Name) string { return sharedKey(name, "size") }

func sharedKey(name object.Name, kind string) string {
	sum := object.Sum([]byte(name))
	return name.Bucket() + "\x00" + kind + string([]byte{sum[0], sum[1] >> 4})
}

func (s *step) noteForgottenSize(r *object.Record) {
	if r.Name.HasQuery() { // which S3 can't ask for
		return
	}
	size := r.Size
	if r.Previous != 0 {
		size = math.MaxInt64 // that version has gone already
	}
	key := forgottenSizeKey(r.Name)
	largest, _ := get[int64](&s.View, horizons, key)
	if size > largest {
		s.Put(horizons, key, encodeRow(size))
	}
}

// ForgottenSize is at least that of any version that a name had before it was last forgotten.
func (c *Catalog) ForgottenSize(name object.Name) (size int64) {
	if c.Summary().Format < Format5 && c.Forgotten(name.Bucket()) != 0 {
		return math.MaxInt64
	}
	c.store.View(func(v *tables.View) { size, _ = get[int64](v, horizons, forgottenSizeKey(name)) })
	return size
}
