package catalog

import (
	"iter"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// ReadableFiles yields the files that a name leads to. A staged one is among them only once its
// version or its release has been committed. It may leave out any that come meanwhile.
func (c *Catalog) ReadableFiles() iter.Seq[object.FloorFile] {
	return func(yield func(object.FloorFile) bool) {
		position, isUnclaimed := c.unclaimed()
		for _, set := range c.Copysets() {
			for _, f := range c.Contents(set.ID) {
				if f.Version <= position && !isUnclaimed[f.Version] && !yield(f) {
					return
				}
			}
		}
	}
}

// IsReadable reports whether ReadableFiles would yield a version that has a file.
func (c *Catalog) IsReadable(version object.Version) bool {
	_, isUnclaimed := c.unclaimed()
	_, exists := c.Lookup(version)
	return exists && !isUnclaimed[version]
}

// unclaimed has, as of a position, the staged versions whose only references are from stagings, or
// from others among them.
func (c *Catalog) unclaimed() (position object.Version, isUnclaimed map[object.Version]bool) {
	u := unclaimedSearch{idleReferences: map[object.Version]int{}, found: map[object.Version]bool{}}
	c.store.View(func(v *tables.View) {
		u.View = v
		position = mirrorOf(v).summary.Mark.Position
		v.Ascend(due, "", func(key string, _ []byte) bool {
			if references, isStaged := get[int](v, staged, key[numberKeyBytes:]); isStaged && references == 0 {
				_, version := splitNameKey(key[numberKeyBytes:])
				u.discount(version, 0)
			}
			return true
		})
		for _, row := range firstRows(v, stagings, openPrefix, "", anyCount) {
			u.discountMembers(stagingKey(row.key))
		}
		for _, row := range firstRows(v, stagings, endedPrefix, "", anyCount) {
			if fate(row.value[:1]) != unreferenced {
				u.discountMembers(stagingKey(row.key))
			}
		}
	})
	return position, u.found
}

type unclaimedSearch struct {
	*tables.View
	// idleReferences counts each staged version's references that make it no more readable.
	idleReferences map[object.Version]int
	found          map[object.Version]bool
}

func (u *unclaimedSearch) discountMembers(k stagingKey) {
	u.AscendPrefix(stagings, k.members(), k.members(), func(_ string, row []byte) bool {
		u.discount(decode[object.Version](row), 1)
		return true
	})
}

// discount notes that so many of a version's references are idle. If all are, so are its own.
func (u *unclaimedSearch) discount(version object.Version, idle int) {
	r, exists := get[object.Record](u.View, records, numberKey(version))
	if !exists || u.found[version] {
		return
	}
	u.idleReferences[version] += idle
	references, isStaged := get[int](u.View, staged, nameKey(r.Name, version))
	if !isStaged || references > u.idleReferences[version] {
		return
	}
	u.found[version] = true
	for _, part := range r.Manifest.Parts() {
		u.discount(part.Version, 1)
	}
	u.discount(r.Encoded.Brotli, 1)
	u.discount(r.Encoded.Gzip, 1)
}
