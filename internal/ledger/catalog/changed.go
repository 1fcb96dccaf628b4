package catalog

import (
	"cmp"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// From format 5 on, a bucket that has private names has rows of horizons that say when some of it last changed, but not which name.

// folderSlots bounds a bucket's rows for writable folders. One that shares a row with another costs a second proposal at worst.
const folderSlots = 4096

func changedKey(bucket string) string { return bucket + "\x00changed" }

func closedKey(bucket string) string { return bucket + "\x00closed" }

func filledKey(bucket, folder string) string {
	return bucket + "\x00filled" + strconv.FormatUint(roster.Score(folder, 0)%folderSlots, 10)
}

// noteChanged follows a name's new record.
func (s *step) noteChanged(r *object.Record) {
	bucket := r.Name.Bucket()
	settings := s.buckets.byName.get(bucket)
	if s.Format < Format5 || !settings.HasPrivate() {
		return
	}
	now := encodeRow(s.Mark.Position)
	s.Put(horizons, changedKey(bucket), now)
	key := r.Name.Key()
	for i := 0; i < len(key) && !r.Deleted; i++ {
		if key[i] == '/' && settings.Powers.IsWritable(key[:i+1]) {
			s.Put(horizons, filledKey(bucket, key[:i+1]), now)
		}
	}
}

// noteClosed follows a change of a bucket's settings.
func (s *step) noteClosed(bucket string, was, now object.Bucket) {
	none := &object.Powers{}
	isSame := was.Private == now.Private && slices.Equal(cmp.Or(was.Powers, none).Writable, cmp.Or(now.Powers, none).Writable)
	if !isSame {
		s.spoil(bucket)
	}
	if s.Format < Format5 || !now.HasPrivate() || isSame && was.HasPrivate() {
		return
	}
	s.Put(horizons, closedKey(bucket), encodeRow(s.Mark.Position))
	s.Put(horizons, changedKey(bucket), encodeRow(s.Mark.Position))
}

// beginChanges gives buckets their rows as format 5 begins.
func (s *step) beginChanges() {
	for _, bucket := range s.buckets.byName.sortedKeys() {
		s.noteClosed(bucket, object.Bucket{}, s.buckets.byName.get(bucket))
	}
}

// PrivateChanges gives the position at which a bucket's private names last became other ones, and that at which that or any name last changed.
// Before format 5, all that is known of either is the present position.
func (c *Catalog) PrivateChanges(bucket string) (closed, changed object.Version) {
	c.store.View(func(v *tables.View) {
		closed, _ = get[object.Version](v, horizons, closedKey(bucket))
		changed, _ = get[object.Version](v, horizons, changedKey(bucket))
	})
	if closed == 0 {
		now := c.Summary().Mark.Position
		return now, now
	}
	return closed, changed
}

// isUnfilled tests a read of object.FolderUnfilled.
func (s *step) isUnfilled(bucket string, read object.Read) bool {
	filled, _ := get[object.Version](&s.View, horizons, filledKey(bucket, read.Subject.Key))
	closed, _ := get[object.Version](&s.View, horizons, closedKey(bucket))
	return s.buckets.byName.get(bucket).Powers.IsWritable(read.Subject.Key) && uint64(max(filled, closed)) <= read.State
}
