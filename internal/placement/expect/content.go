package expect

import (
	"context"
	"iter"

	"harborline.example/tidewater/internal/object"
)

// namesPerPage are read from the catalogue at once, in a millisecond or two.
const namesPerPage = 256

// A Catalog is the records that expectations are of. Package ledger describes each method.
type Catalog interface {
	List(prefix, after string, limit int) []object.Record
	Before(object.Name, object.Version) (object.Record, bool)
	Scan(after object.Version, limit int) []object.Record
	Bucket(name string) object.Bucket
	IsInRelease(name object.Name, stored object.Version) bool
}

// A release is a bucket's present one.
type release struct {
	settings object.Bucket
	catalog  Catalog
}

// releaseOver gives the release of a prefix's bucket. Its settings are read first, so a deploy meanwhile makes none of its own files seem dropped.
func releaseOver(c Catalog, prefix string) release {
	bucket := object.Name(prefix).Bucket()
	settings := c.Bucket(bucket)
	return release{settings: settings, catalog: c}
}

// hasDropped reports whether a record is of an earlier release only. Such a name stays for a day, for pages that are still open.
func (r release) hasDropped(rec object.Record) bool {
	return rec.Stored != 0 && rec.Version < r.settings.Release && !r.settings.Powers.IsWritable(rec.Name.Key()) && !r.catalog.IsInRelease(rec.Name, rec.Stored)
}

// newestUnder yields the newest record of each name under a prefix, until ctx ends.
func newestUnder(ctx context.Context, c Catalog, prefix string) iter.Seq[object.Record] {
	return func(yield func(object.Record) bool) {
		page := c.List(prefix, "", namesPerPage)
		for len(page) > 0 && ctx.Err() == nil {
			for _, rec := range page {
				if !yield(rec) {
					return
				}
			}
			page = c.List(prefix, string(page[len(page)-1].Name), namesPerPage)
		}
	}
}

// filesOf yields the records of all the bytes that a reader of a version may be sent: one for each encoding, or part.
func filesOf(c Catalog, rec object.Record) iter.Seq[object.Record] {
	return func(yield func(object.Record) bool) {
		for _, encoding := range [...]object.Encoding{object.Brotli, object.Gzip, object.Plain} {
			for v := range rec.Files(encoding) {
				file := rec
				if v != rec.Version {
					file = fileAt(c, v)
				}
				if file.Size > 0 && !yield(file) {
					return
				}
			}
		}
	}
}

// fileAt is a version's record, or the zero Record. It passes by the catalogue's cache, which is for what is being read.
func fileAt(c Catalog, v object.Version) object.Record {
	if v == 0 {
		return object.Record{}
	}
	if found := c.Scan(v-1, 1); len(found) == 1 && found[0].Version == v {
		return found[0]
	}
	return object.Record{}
}

// roomFor is the disk that a piece takes. The first is charged for its version's chunk hashes too.
func roomFor(file object.Record, piece int) int64 {
	room := inBlocks(file.PieceSpan(piece).Length)
	if piece == 0 && file.Chunks() > 1 {
		room += inBlocks(int64(file.Chunks()) * object.HashBytes)
	}
	return room
}

func inBlocks(bytes int64) int64 {
	return (bytes + object.BlockBytes - 1) / object.BlockBytes * object.BlockBytes
}

// measure adds up the room that a site needs for a prefix.
func measure(ctx context.Context, c Catalog, prefix string) (bytes int64, _ error) {
	present := releaseOver(c, prefix)
	for rec := range newestUnder(ctx, c, prefix) {
		if present.hasDropped(rec) {
			continue
		}
		for file := range filesOf(c, rec) {
			for piece := range file.Pieces() {
				bytes += roomFor(file, piece)
			}
		}
	}
	return bytes, ctx.Err()
}
