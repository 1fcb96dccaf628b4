package catalog

import (
	"encoding/binary"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// From Format4 a record's row names a copyset, and the copyset's row names the boxes. This file has those rows, and reads them.

const (
	copysets     tables.Table = 'S' // id → encodeCopyset
	contents     tables.Table = 'm' // id, version → its upload and size
	openCopysets tables.Table = 'o' // openKey → the id that new versions on those boxes join; "" → the last id that was given
	silentBoxes  tables.Table = 'z' // box → present

	// idKeyBytes is the length of an idKey.
	idKeyBytes = 4
)

func idKey(id object.CopysetID) string {
	return string(binary.BigEndian.AppendUint32(make([]byte, 0, idKeyBytes), uint32(id)))
}

// idOf undoes idKey. It gives zero for a row that is absent.
func idOf(key []byte) object.CopysetID {
	if len(key) < idKeyBytes {
		return 0
	}
	return object.CopysetID(binary.BigEndian.Uint32(key))
}

// openKey is the same for the same holders, in any order.
func openKey(holders, former []roster.Box) string {
	return string(appendBoxes(appendBoxes(nil, slices.Sorted(slices.Values(holders))), former))
}

func appendBoxes(row []byte, boxes []roster.Box) []byte {
	row = binary.AppendUvarint(row, uint64(len(boxes)))
	for _, box := range boxes {
		row = append(binary.AppendUvarint(row, uint64(len(box))), box...)
	}
	return row
}

// encodeCopyset puts the counts first, so that a publish can change them without reading the rest.
func encodeCopyset(c object.Copyset) []byte {
	var pinned uint64
	if c.Pinned {
		pinned = 1
	}
	var row []byte
	for _, number := range []uint64{uint64(c.Versions), uint64(c.Bytes), uint64(c.ChangedAt), pinned} {
		row = binary.AppendUvarint(row, number)
	}
	return appendBoxes(appendBoxes(appendBoxes(row, c.Holders), c.Former), c.Home)
}

// A copysetRow is what is left to read of a row that this package wrote.
type copysetRow []byte

func (r *copysetRow) number() uint64 {
	number, length := binary.Uvarint(*r)
	*r = (*r)[length:]
	return number
}

func (r *copysetRow) boxes() (boxes []roster.Box) {
	count := int(r.number())
	boxes = slices.Grow(boxes, count)
	for range count {
		length := r.number()
		boxes = append(boxes, roster.Box((*r)[:length]))
		*r = (*r)[length:]
	}
	return slices.Clip(boxes)
}

func decodeCopyset(id object.CopysetID, row copysetRow) object.Copyset {
	c := object.Copyset{ID: id}
	c.Versions = int64(row.number())
	c.Bytes = int64(row.number())
	c.ChangedAt = object.Version(row.number())
	c.Pinned = row.number() != 0
	c.Holders = row.boxes()
	c.Former = row.boxes()
	c.Home = row.boxes()
	return c
}

func copysetAt(v *tables.View, id object.CopysetID) (object.Copyset, bool) {
	row := v.Get(copysets, idKey(id))
	if row == nil {
		return object.Copyset{}, false
	}
	return decodeCopyset(id, row), true
}

// withHolders completes a record that has been read from its row.
func withHolders(v *tables.View, r object.Record) object.Record {
	if r.Copyset != 0 {
		c, _ := copysetAt(v, r.Copyset)
		r.Holders = slices.Clip(append(c.Holders, c.Former...))
	}
	return r
}

// Copyset finds one.
func (c *Catalog) Copyset(id object.CopysetID) (set object.Copyset, found bool) {
	c.store.View(func(v *tables.View) { set, found = copysetAt(v, id) })
	return set, found
}

// Copysets lists them all, in order.
func (c *Catalog) Copysets() (all []object.Copyset) {
	var last object.CopysetID
	for more := true; more; {
		more = false
		c.store.View(func(v *tables.View) {
			v.Ascend(copysets, idKey(last+1), func(key string, row []byte) bool {
				last = idOf([]byte(key))
				all = append(all, decodeCopyset(last, row))
				more = len(all)%rowsPerView == 0
				return !more
			})
		})
	}
	return all
}

// CopysetOn gives the copyset that a new version on these boxes would join, or zero if it would begin one.
func (c *Catalog) CopysetOn(holders []roster.Box) (id object.CopysetID) {
	c.store.View(func(v *tables.View) { id = idOf(v.Get(openCopysets, openKey(holders, nil))) })
	return id
}

// Contents lists a copyset's versions, in order. It reads no record.
func (c *Catalog) Contents(id object.CopysetID) (files []object.FloorFile) {
	prefix := idKey(id)
	c.store.View(func(v *tables.View) {
		set, _ := copysetAt(v, id)
		files = make([]object.FloorFile, 0, set.Versions)
		v.Ascend(contents, prefix, func(key string, row []byte) bool {
			if key[:idKeyBytes] != prefix {
				return false
			}
			file := object.FloorFile{Version: object.Version(binary.BigEndian.Uint64([]byte(key[idKeyBytes:]))), Upload: object.UploadID(row)}
			file.Size, _ = binary.Varint(row[len(file.Upload):])
			files = append(files, file)
			return true
		})
	})
	return files
}

// SilentBoxes lists, in order, the boxes that are recorded as silent.
func (c *Catalog) SilentBoxes() (silent []roster.Box) {
	c.store.View(func(v *tables.View) {
		v.Ascend(silentBoxes, "", func(key string, _ []byte) bool {
			silent = append(silent, roster.Box(strings.Clone(key)))
			return true
		})
	})
	return silent
}
