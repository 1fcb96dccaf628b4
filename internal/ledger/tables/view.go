package tables

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"
	berrors "go.etcd.io/bbolt/errors"
)

// A View reads the buffers and the file as one. The values that it returns last only as long as it does.
type View struct {
	store           *Store
	fresh, flushing *buffer
	tx              *bolt.Tx // begun when first needed
	// trusted has the file's links, and during a flush those that it is about to have. With none, any are believed.
	trusted [2]links
}

// An Edit is a View that can also write.
type Edit struct {
	View
	edit edit
}

// Put sets a row. value must not be empty, and belongs to the Store from now on.
func (e *Edit) Put(t Table, key string, value []byte) {
	row := t.row(key)
	e.fresh.Set(row, value)
	e.edit.changes = append(e.edit.changes, change{row: row, value: value})
	e.edit.bytes += rowOverheadBytes + len(key) + len(value)
}

// Delete removes a row.
func (e *Edit) Delete(t Table, key string) { e.Put(t, key, nil) }

// row is a key as it is stored. The table's letter also keeps it from being empty, which bbolt refuses.
func (t Table) row(key string) string { return string([]byte{byte(t)}) + key }

// Get returns a row's value, or nil.
func (v *View) Get(t Table, key string) []byte {
	row := t.row(key)
	if value, ok := v.fresh.Get(row); ok {
		return value
	}
	if value, ok := v.flushing.Get(row); ok {
		return value
	}
	if key, value := v.walkFile(t, row).next(); string(key) == row {
		return value
	}
	return nil
}

// Ascend visits a table's rows in order, from a key onwards, until visit returns false. visit must not write.
func (v *View) Ascend(t Table, from string, visit func(key string, value []byte) bool) {
	v.ascend(t, from, func(row string, value []byte) bool { return visit(row[1:], value) })
}

func (v *View) ascend(t Table, from string, visit func(row string, value []byte) bool) {
	from = t.row(from)
	file := v.walkFile(t, from)
	layers := [...]cursor{walk(v.fresh, from), walk(v.flushing, from), func() (string, []byte) {
		row, value := file.next()
		return string(row), value
	}}
	var rows [len(layers)]string
	var values [len(layers)][]byte
	for i, next := range layers {
		rows[i], values[i] = next()
	}
	for {
		top := 0 // of the layers that have the lowest row, the newest
		for i, row := range rows {
			if row != "" && (rows[top] == "" || row < rows[top]) {
				top = i
			}
		}
		row := rows[top]
		value := values[top]
		if row == "" || Table(row[0]) != t {
			return
		}
		if value != nil && !visit(row, value) {
			return
		}
		for i, next := range layers {
			if rows[i] == row {
				rows[i], values[i] = next()
			}
		}
	}
}

// A cursor returns one layer's next row, or "" at the end.
type cursor func() (row string, value []byte)

func walk(b *buffer, from string) cursor {
	it := b.Iter()
	more := it.Seek(from)
	return func() (row string, value []byte) {
		if more {
			row = it.Key()
			value = it.Value()
			more = it.Next()
		}
		return row, value
	}
}

// A fileWalk reads a table's rows from the file, from a row onwards, and believes none that it hasn't checked.
type fileWalk struct {
	view   *View
	table  Table
	from   string
	cursor *bolt.Cursor // nil until the first step
	last   mark
	ended  bool
}

func (v *View) walkFile(t Table, from string) *fileWalk {
	return &fileWalk{view: v, table: t, from: from, last: t.edge(), ended: !v.begin()}
}

// next returns no row at the end.
func (w *fileWalk) next() (row, value []byte) {
	if w.ended {
		return nil, nil
	}
	defer w.view.store.stopAtPanic()
	var stored []byte
	if w.cursor != nil {
		row, stored = w.cursor.Next()
	} else if bucket := w.view.tx.Bucket([]byte{byte(w.table)}); bucket != nil {
		row, stored = w.seek(bucket)
	}
	here := w.markOf(row, stored)
	if !w.view.trusts(linkOf(w.last, here)) {
		panic("a row is missing, or out of its place")
	}
	w.last = here
	w.ended = row == nil
	if w.ended {
		return nil, nil
	}
	return row, stored[:len(stored)-crc32.Size]
}

// trusts reports whether a step from one row to the next is one that the file has, or is about to have.
func (v *View) trusts(step link) bool {
	return v.trusted[0] == nil || v.trusted[0].has(step) || v.trusted[1].has(step)
}

// seek finds the first row, and notes the one before it. If those are neighbours, and on either side of the place, it is the right one.
func (w *fileWalk) seek(bucket *bolt.Bucket) (row, stored []byte) {
	w.cursor = bucket.Cursor()
	row, stored = w.cursor.Seek([]byte(w.from))
	before, storedBefore := w.cursor.Prev()
	overshot := before != nil && string(before) >= w.from
	fellShort := row != nil && string(row) < w.from
	if overshot || fellShort {
		panic("a search ended in the wrong place")
	}
	w.last = w.markOf(before, storedBefore)
	if before != nil { // otherwise the cursor has stayed on the first row
		w.cursor.Next()
	}
	return row, stored
}

func (w *fileWalk) markOf(row, stored []byte) mark {
	if row == nil {
		return w.table.edge()
	}
	if !intact(row, stored) {
		panic("a row's checksum is wrong")
	}
	return markOf(stored)
}

// begin reports false only after Close.
func (v *View) begin() bool {
	if v.tx == nil {
		defer v.store.stopAtPanic()
		tx, err := v.store.file.Load().Begin(false)
		if errors.Is(err, berrors.ErrDatabaseNotOpen) {
			return false
		}
		if err != nil {
			v.store.stopUnreadable(err)
		}
		v.tx = tx
		v.store.inFile.Add(1)
	}
	return true
}

func (v *View) close() {
	if v.tx != nil {
		_ = v.tx.Rollback() // ending a read cannot fail
		v.store.leaveFile()
	}
}

// bbolt has checksums only on its root pages, so each row gets its own.
func checksum[Row string | []byte](row Row, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(row)), crc32.IEEETable, value)
}

func withChecksum(row string, value []byte) []byte {
	stored := append(make([]byte, 0, len(value)+crc32.Size), value...)
	return binary.BigEndian.AppendUint32(stored, checksum(row, value))
}

func intact(row, stored []byte) bool {
	n := len(stored) - crc32.Size
	return n > 0 && binary.BigEndian.Uint32(stored[n:]) == checksum(row, stored[:n])
}
