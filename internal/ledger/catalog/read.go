package catalog

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	anyVersion object.Version = math.MaxUint64
	// rowsPerView bounds how long a long listing keeps a flush waiting, and a snapshot in memory.
	rowsPerView = 256
	// pastQueries is the character after object.QueryMark.
	pastQueries = " "
)

// Summary returns the small part of the catalogue.
func (c *Catalog) Summary() Summary { return c.mirror().summary }

// Position is the last entry applied. Whatever is read afterwards is at least that new.
func (c *Catalog) Position() object.Version { return c.mirror().summary.Mark.Position }

// Roster returns the members.
func (c *Catalog) Roster() *roster.Roster { return c.mirror().members.roster }

// Revoked reports whether a box's certificate is no longer to be believed.
func (c *Catalog) Revoked(box roster.Box) bool { return c.mirror().members.gone[box].Revoked }

// Revocations counts the boxes that were revoked. It never falls.
func (c *Catalog) Revocations() int { return len(c.RevokedBoxes()) }

// RevokedBoxes lists them, in no order.
func (c *Catalog) RevokedBoxes() (boxes []roster.Box) {
	for box, e := range c.mirror().members.gone {
		if e.Revoked {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

// Removed reports whether a box was removed or revoked.
func (c *Catalog) Removed(box roster.Box) bool { return c.mirror().members.gone[box].Removed }

// Unrevoked lists, in order, the boxes that were removed and not revoked.
func (c *Catalog) Unrevoked() []roster.Box {
	var left []roster.Box
	for box, e := range c.mirror().members.gone {
		if !e.Revoked {
			left = append(left, box)
		}
	}
	slices.Sort(left)
	return left
}

// Newest returns a name's newest record, which may be a deletion. Do not modify what it points to.
func (c *Catalog) Newest(name object.Name) (object.Record, bool) {
	if r := c.newest.get(name); r != nil {
		return *r, true
	}
	return c.loadNewest(name)
}

// loadNewest shares its record with the cache of versions, since a read that has to fetch will look there next.
func (c *Catalog) loadNewest(name object.Name) (object.Record, bool) {
	var r *object.Record
	c.store.View(func(v *tables.View) {
		version, row := rowBefore(v, name, anyVersion)
		switch {
		case row == nil:
		case string(row) == present:
			r = c.rememberVersion(v, version)
		default:
			r = new(decode[object.Record](row))
		}
		if r != nil {
			c.remember(v, func() { c.newest.put(r) })
		}
	})
	return valueOf(r)
}

func valueOf(r *object.Record) (object.Record, bool) {
	if r == nil {
		return object.Record{}, false
	}
	return *r, true
}

// Forgotten is at or above the last version of any name in a bucket that has been forgotten. It is zero if none has.
func (c *Catalog) Forgotten(bucket string) (horizon object.Version) {
	c.store.View(func(v *tables.View) { horizon, _ = get[object.Version](v, horizons, bucket) })
	return horizon
}

// Before returns a name's newest unreleased record strictly below a version.
func (c *Catalog) Before(name object.Name, version object.Version) (r object.Record, ok bool) {
	c.store.View(func(v *tables.View) { r, ok = before(v, name, version) })
	return r, ok
}

func before(v *tables.View, name object.Name, below object.Version) (r object.Record, ok bool) {
	if below > 0 {
		if version, row := rowBefore(v, name, below); row != nil {
			return recordOf(v, version, row)
		}
	}
	return r, false
}

// descend visits a name's rows below a version, newest first, until visit returns false. It doesn't step over
// the deleted rows of the names that follow, of which an expiry leaves thousands.
func descend(v *tables.View, name object.Name, below object.Version, visit func(object.Version, []byte) bool) {
	version, owed := owedRow(v, name)
	if owed == nil || version >= below || visit(version, owed) {
		descendWritten(v, name, below, visit)
	}
}

// descendWritten is descend without the row that a switch may owe the name.
func descendWritten(v *tables.View, name object.Name, below object.Version, visit func(object.Version, []byte) bool) {
	from := nameKey(name, below-1)
	v.AscendPrefix(names, from[:len(name)+1], from, func(key string, row []byte) bool {
		of, version := splitNameKey(key)
		return of == name && visit(version, row)
	})
}

// rowBefore finds a name's newest row below a version. It is nil if there is none.
func rowBefore(v *tables.View, name object.Name, below object.Version) (version object.Version, row []byte) {
	descend(v, name, below, func(found object.Version, value []byte) bool {
		version = found
		row = value
		return false
	})
	return version, row
}

// At returns one of a name's unreleased records. Do not modify what it points to.
func (c *Catalog) At(name object.Name, version object.Version) (object.Record, bool) {
	if r := c.newest.get(name); r != nil && r.Version == version {
		return *r, true
	}
	if r, ok := c.Lookup(version); ok && r.Name == name && !r.Staged {
		return r, true
	}
	return c.loadLink(name, version)
}

func (c *Catalog) loadLink(name object.Name, version object.Version) (r object.Record, ok bool) {
	c.store.View(func(v *tables.View) { r, ok = at(v, name, version) })
	return r, ok
}

func at(v *tables.View, name object.Name, version object.Version) (r object.Record, ok bool) {
	if row := v.Get(names, nameKey(name, version)); row != nil {
		return recordOf(v, version, row)
	}
	if position, owed := owedRow(v, name); owed != nil && position == version {
		return recordOf(v, version, owed)
	}
	return r, false
}

// recordOf follows a row of the names table.
func recordOf(v *tables.View, version object.Version, row []byte) (object.Record, bool) {
	if string(row) == present {
		r, ok := get[object.Record](v, records, numberKey(version))
		return withHolders(v, r), ok
	}
	return decode[object.Record](row), true
}

// seek returns the first row of the names table at or after a key. The row is nil if there is none.
func seek(v *tables.View, from string) (name object.Name, version object.Version, row []byte) {
	v.Ascend(names, from, func(key string, value []byte) bool {
		name, version = splitNameKey(key)
		row = value
		return false
	})
	if owedName, position, owed := seekOwed(v, from, name); owed != nil {
		return owedName, position, owed
	}
	return name, version, row
}

// Lookup returns a version's record, staged or not, unless it was erased or lies beyond Position. It finds
// no link, since those share their versions. Do not modify what it points to.
func (c *Catalog) Lookup(version object.Version) (object.Record, bool) {
	if r := c.versions.get(version); r != nil {
		return *r, true
	}
	return c.loadVersion(version)
}

func (c *Catalog) loadVersion(version object.Version) (object.Record, bool) {
	var r *object.Record
	c.store.View(func(v *tables.View) { r = c.rememberVersion(v, version) })
	return valueOf(r)
}

// rememberVersion gives a version's record, or nil.
func (c *Catalog) rememberVersion(v *tables.View, version object.Version) *object.Record {
	if r := c.versions.get(version); r != nil {
		return r
	}
	r, ok := get[object.Record](v, records, numberKey(version))
	if !ok {
		return nil
	}
	r = withHolders(v, r)
	c.remember(v, func() { c.versions.put(&r) })
	return &r
}

// List returns the newest record, deletions included, of up to limit names
// that begin with prefix and come after the name after. It leaves out the answers to queries.
func (c *Catalog) List(prefix, after string, limit int) []object.Record {
	return c.listKeys(prefix, after, limit, false)
}

// ListWithQueries is List for whoever would delete the names. A key that has no record of its own is given by
// an origin's answer to one of its queries. An origin's deletion counts as none, since other queries' answers may outlast it.
func (c *Catalog) ListWithQueries(prefix, after string, limit int) []object.Record {
	found := c.listKeys(prefix, after, limit, true)
	for i, r := range found {
		if r.Deleted && !r.Name.HasQuery() && r.Origin != nil {
			answers := c.Versions(string(r.Name)+object.QueryMark, "", 0, 1)
			found[i] = append(answers, r)[0]
		}
		found[i].Deleted = found[i].Deleted && !found[i].Name.HasQuery()
		found[i].Name = r.Name.WithoutQuery()
	}
	return found
}

func (c *Catalog) listKeys(prefix, after string, limit int, withQueries bool) []object.Record {
	pastName := func(name object.Name, _ object.Version) string { return string(name.WithoutQuery()) + pastQueries }
	after, _, _ = strings.Cut(after, "\x00") // no name has a zero, and the rows of the name before it do
	return c.list(prefix, pastName(object.Name(after), 0), limit, withQueries, pastName)
}

// Names returns up to limit of the names that come after one, deleted ones included. It reads no record, and so costs far less than List.
func (c *Catalog) Names(after object.Name, limit int) (found []object.Name) {
	for more := true; more && len(found) < limit; {
		rows := 0
		more = false
		c.store.View(func(v *tables.View) {
			if len(mirrorOf(v).summary.Switches) > 0 {
				after, _, _ = seek(v, string(after)+"\x01")
				more = after != ""
				if more {
					found = append(found, after)
				}
				return
			}
			v.Ascend(names, string(after)+"\x01", func(key string, _ []byte) bool {
				if name, _ := splitNameKey(key); name != after {
					after = name
					found = append(found, name)
				}
				rows++
				more = rows == rowsPerView
				return !more && len(found) < limit
			})
		})
	}
	return found
}

// Versions returns up to limit records, deletions included, of the names that begin with prefix: by name,
// and newest first. It resumes after a name's version, or after the whole name if afterVersion is zero.
func (c *Catalog) Versions(prefix string, afterName object.Name, afterVersion object.Version, limit int) []object.Record {
	pastVersion := func(name object.Name, v object.Version) string { return nameKey(name, v) + "\x00" }
	if name, _, hasZero := strings.Cut(string(afterName), "\x00"); hasZero { // as in List
		afterName = object.Name(name)
		afterVersion = 0
	}
	return c.list(prefix, pastVersion(afterName, afterVersion), limit, true, pastVersion)
}

func (c *Catalog) list(prefix, from string, limit int, withQueries bool, past func(object.Name, object.Version) string) []object.Record {
	var found []object.Record
	from = max(from, prefix)
	for more := true; more && len(found) < limit; {
		c.store.View(func(v *tables.View) {
			for range min(rowsPerView, limit-len(found)) {
				name, version, row := seek(v, from)
				more = name != "" && strings.HasPrefix(string(name), prefix)
				if !more {
					return
				}
				if withQueries || !name.HasQuery() {
					r, _ := recordOf(v, version, row)
					found = append(found, r)
				}
				from = past(name, version)
			}
		})
	}
	return found
}

// Scan returns up to limit unreleased records after a version, in order.
func (c *Catalog) Scan(after object.Version, limit int) []object.Record {
	var found []object.Record
	if limit > 0 {
		c.scan(after, func(v *tables.View, value []byte) bool {
			found = append(found, withHolders(v, decode[object.Record](value)))
			return len(found) < limit
		})
	}
	return found
}

// uploadField is how a record's Upload begins in CBOR: the key 6, and a string of 16 bytes.
const uploadField = "\x06\x50"

// FindUploads looks through the records after a version for those that some uploads became. A box does
// that for all its floor copies when it starts, so only records whose bytes mention one of them are decoded.
func (c *Catalog) FindUploads(uploads []object.UploadID, after object.Version) (found []object.Record) {
	wanted := map[object.UploadID]bool{}
	for _, upload := range uploads {
		wanted[upload] = true
	}
	c.scan(after, func(v *tables.View, value []byte) bool {
		if mentionsAny(value, wanted) {
			if r := withHolders(v, decode[object.Record](value)); wanted[r.Upload] && !r.Deleted {
				delete(wanted, r.Upload)
				found = append(found, r)
			}
		}
		return len(wanted) > 0
	})
	return found
}

func mentionsAny(record []byte, uploads map[object.UploadID]bool) bool {
	if record[0] == compactRecord {
		return uploads[uploadOf(record)]
	}
	for {
		_, rest, ok := bytes.Cut(record, []byte(uploadField))
		if !ok || len(rest) < len(object.UploadID{}) {
			return false
		}
		if uploads[object.UploadID(rest)] {
			return true
		}
		record = rest
	}
}

func (c *Catalog) scan(after object.Version, visit func(v *tables.View, value []byte) bool) {
	last := numberKey(after)
	for more := true; more; {
		rows := 0
		more = false
		c.store.View(func(v *tables.View) {
			v.Ascend(records, last+"\x00", func(key string, value []byte) bool {
				more = rows == rowsPerView
				if more {
					return false
				}
				last = key
				rows++
				return visit(v, value)
			})
		})
	}
}

// Result returns what became of a request, from when it is applied until its tick has passed.
func (c *Catalog) Result(until uint64, id RequestID) (r Result, ok bool) {
	c.store.View(func(v *tables.View) { r, ok = get[Result](v, results, resultKey(until, id)) })
	return r, ok
}

// Setting returns one setting.
func (c *Catalog) Setting(key string) (value []byte, ok bool) {
	c.store.View(func(v *tables.View) { value = bytes.Clone(v.Get(settings, key)) })
	return value, value != nil
}

// Settings returns the settings whose keys begin with prefix, by their whole keys.
func (c *Catalog) Settings(prefix string) map[string][]byte {
	found := map[string][]byte{}
	c.store.View(func(v *tables.View) {
		v.Ascend(settings, prefix, func(key string, value []byte) bool {
			if !strings.HasPrefix(key, prefix) {
				return false
			}
			found[key] = bytes.Clone(value)
			return true
		})
	})
	return found
}
