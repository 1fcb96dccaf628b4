package catalog

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// OpTransact is a trusted box's request that Transaction take effect in the bucket named by Key.
// Like a release, it gives each name a link to a staged version, so a box has all of it or none.
const OpTransact Op = 72

// transact carries out an OpTransact. One that is refused erases what was staged for it, which would count toward the quota for a day.
func (s *step) transact(c Command) Result {
	t := c.Transaction
	if s.Format < Format4 || t == nil {
		return Result{Refused: object.Malformed}
	}
	bucket := c.Key
	files := filesOf(&s.View, bucket, FilesOf(t.Files))
	if len(files) != len(t.Files) || !s.mayWrite(bucket, files, t.Removed) || !s.readsFreeze(bucket, t.Reads) || s.hasAnyReceipt(t.Receipts) {
		s.discardStaged(t)
		return Result{Refused: object.Conflict}
	}
	for _, file := range files {
		newest, _ := before(&s.View, file.Name, anyVersion)
		s.link(s.linkTo(file, c), newest, newest)
	}
	s.countLinks(bucket, int64(len(files)))
	for _, key := range t.Removed {
		newest, exists := before(&s.View, object.Name(bucket+"/"+key), anyVersion)
		if exists && !newest.Deleted && newest.Version != s.Mark.Position {
			s.link(object.Record{Name: newest.Name, Deleted: true, PublishedUnixMs: c.Record.PublishedUnixMs}, newest, newest)
		}
	}
	s.keepReceipts(t)
	return Result{}
}

// mayWrite keeps a transaction from publishing under a prefix that has just stopped being writable, and so private.
func (s *step) mayWrite(bucket string, files []object.Record, removed []string) bool {
	powers := s.buckets.byName.get(bucket).Powers
	isOutside := func(key string) bool { return !powers.IsWritable(key) }
	return !slices.ContainsFunc(removed, isOutside) && !slices.ContainsFunc(files, func(r object.Record) bool { return isOutside(r.Name.Key()) })
}

func (s *step) readsFreeze(bucket string, reads []object.Read) bool {
	left := object.MaxListedInTransaction
	for _, read := range reads {
		if s.Format >= Format5 && read.Subject.Aspect == object.FolderUnfilled {
			if !s.isUnfilled(bucket, read) {
				return false
			}
			continue
		}
		found, ok := read.Subject.Look(newestIn{&s.View}, bucket, left)
		if !ok || found.State != read.State {
			return false
		}
		left -= found.Listed
	}
	return true
}

// discardStaged erases what was staged for a transaction, which may be nil.
func (s *step) discardStaged(t *object.Transaction) {
	if t == nil {
		return
	}
	for _, v := range append(slices.Clip(t.Files), t.Answers) {
		s.discardVersion(v)
	}
}

func (s *step) discardVersion(v object.Version) {
	if r, ok := get[object.Record](&s.View, records, numberKey(v)); ok {
		s.discard(r.Name, v)
	}
}

// newestIn is a view as object.NewestRecords.
type newestIn struct{ view *tables.View }

func (n newestIn) Newest(name object.Name) (object.Record, bool) {
	return before(n.view, name, anyVersion)
}

// First leaves out the answers to queries, as List does.
func (n newestIn) First(prefix, after string) (object.Record, bool) {
	for {
		name, version, row := seek(n.view, max(prefix, after+pastQueries))
		if row == nil || !strings.HasPrefix(string(name), prefix) {
			return object.Record{}, false
		}
		if !name.HasQuery() {
			return recordOf(n.view, version, row)
		}
		after = string(name.WithoutQuery())
	}
}

// First implements object.NewestRecords.
func (c *Catalog) First(prefix, after string) (r object.Record, ok bool) {
	c.store.View(func(v *tables.View) { r, ok = newestIn{v}.First(prefix, after) })
	return r, ok
}
