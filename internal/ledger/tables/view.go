package tables

import (
	"bytes"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables/memtable"
	"harborline.example/tidewater/internal/ledger/tables/segment"
)

// rowOverheadBytes is roughly what a buffer spends on a row, beyond its key and value.
const rowOverheadBytes = 16

// A buffer holds the changes between two cuts, by table and key. A nil value hides a row below.
type buffer struct {
	memtable.Table
	// These are given at the cut.
	note    []byte
	rewrite bool
}

// A View reads the buffers and the segments as one. Do not modify the values that it returns.
type View struct {
	// Mirror is whatever the writer keeps in step with the rows. Readers get both at one instant.
	Mirror any

	disk *segment.Disk
	// Both slices have the oldest first. They are replaced, and never modified.
	segments []*segment.Segment
	cut      []*buffer
	fresh    *buffer
}

// usualKeyBytes is the room on the stack in which a key is put together.
const usualKeyBytes = 128

// row is a key as it is stored.
func (t Table) row(key string) []byte {
	return append(append(make([]byte, 0, usualKeyBytes), byte(t)), key...)
}

// Get returns a row's value, or nil.
func (v *View) Get(t Table, key string) []byte {
	row := t.row(key)
	if value, ok := v.fresh.Get(row); ok {
		return value
	}
	return v.atLastCut(row)
}

func (v *View) atLastCut(row []byte) []byte {
	for _, b := range slices.Backward(v.cut) {
		if value, ok := b.Get(row); ok {
			return value
		}
	}
	return v.disk.Get(v.segments, row)
}

// Ascend visits a table's rows in order, from a key onwards, until visit returns false. visit must not write.
func (v *View) Ascend(t Table, from string, visit func(key string, value []byte) bool) {
	v.AscendPrefix(t, "", from, visit)
}

// AscendPrefix is Ascend for the keys that begin with a prefix. It does not pass through the deleted rows beyond them, which may be many.
func (v *View) AscendPrefix(t Table, prefix, from string, visit func(key string, value []byte) bool) {
	first := t.row(max(from, prefix))
	within := t.row(prefix)
	layers := make(segment.Layers, 0, len(v.segments)+len(v.cut)+1)
	for _, s := range v.segments {
		layers = append(layers, v.disk.Seek(s, first))
	}
	for _, b := range v.cut {
		layers = append(layers, b.Seek(first))
	}
	layers = append(layers, v.fresh.Seek(first))
	for top := layers.Top(); top != nil && bytes.HasPrefix(top.Key(), within); top = layers.Top() {
		if value := top.Value(); value != nil && !visit(string(top.Key()[1:]), value) {
			return
		}
		layers.Pass(top)
	}
}

// An Edit is a View that can also write.
type Edit struct{ View }

// Put sets a row, or deletes it if value is empty.
func (e *Edit) Put(t Table, key string, value []byte) {
	row := t.row(key)
	if len(value) > 0 || e.atLastCut(row) != nil {
		e.fresh.Set(row, value)
	} else { // so a row that comes and goes between two cuts leaves nothing
		e.fresh.Remove(row)
	}
}

func (b *buffer) deletions() (count int64) {
	for rows := b.Seek(nil); rows.Key() != nil; rows.Next() {
		if rows.Value() == nil {
			count++
		}
	}
	return count
}

// Delete removes a row.
func (e *Edit) Delete(t Table, key string) { e.Put(t, key, nil) }

// Uncut is about how much memory the changes since the last cut take.
func (v *View) Uncut() int { return v.fresh.Bytes() + rowOverheadBytes*v.fresh.Len() }

// Cut makes the present rows a checkpoint, which the next Flush saves. Its Manifest will have the note.
func (e *Edit) Cut(note []byte) {
	e.fresh.note = note
	e.cut = append(slices.Clip(e.cut), e.fresh)
	e.fresh = new(buffer)
}

// CutAfresh is Cut for a checkpoint whose pages depend only on its rows, and on no earlier cut. Saving it reads every row.
func (e *Edit) CutAfresh(note []byte) {
	e.fresh.rewrite = true
	e.Cut(note)
}
