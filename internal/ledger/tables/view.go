package tables

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"harborline.example/tidewater/internal/ledger/tables/segment"
)

// rowOverheadBytes is roughly what a buffer spends on a row, beyond its key and value.
const rowOverheadBytes = 64

// A buffer holds the changes between two cuts, by table and key. A nil value hides a row below.
type buffer struct {
	rows  btree.Map[string, []byte]
	bytes int // of keys and values
	// These are given at the cut.
	note    []byte
	rewrite bool
}

// A View reads the buffers and the segments as one. Do not modify the values that it returns.
type View struct {
	disk *segment.Disk
	// Both slices have the oldest first. They are replaced, and never modified.
	segments []*segment.Segment
	cut      []*buffer
	fresh    *buffer
}

// row is a key as it is stored.
func (t Table) row(key string) string { return string([]byte{byte(t)}) + key }

// Get returns a row's value, or nil.
func (v *View) Get(t Table, key string) []byte {
	row := t.row(key)
	if value, ok := v.fresh.rows.Get(row); ok {
		return value
	}
	return v.atLastCut(row)
}

func (v *View) atLastCut(row string) []byte {
	for _, b := range slices.Backward(v.cut) {
		if value, ok := b.rows.Get(row); ok {
			return value
		}
	}
	return v.disk.Get(v.segments, []byte(row))
}

// Ascend visits a table's rows in order, from a key onwards, until visit returns false. visit must not write.
func (v *View) Ascend(t Table, from string, visit func(key string, value []byte) bool) {
	v.AscendPrefix(t, "", from, visit)
}

// AscendPrefix is Ascend for the keys that begin with a prefix. It does not pass through the deleted rows beyond them, which may be many.
func (v *View) AscendPrefix(t Table, prefix, from string, visit func(key string, value []byte) bool) {
	from = t.row(max(from, prefix))
	within := []byte(t.row(prefix))
	layers := make(segment.Layers, 0, len(v.segments)+len(v.cut)+1)
	for _, s := range v.segments {
		layers = append(layers, v.disk.Seek(s, []byte(from)))
	}
	for _, b := range v.cut {
		layers = append(layers, b.seek(from))
	}
	layers = append(layers, v.fresh.seek(from))
	for top := layers.Top(); top != nil && bytes.HasPrefix(top.Key(), within); top = layers.Top() {
		if value := top.Value(); value != nil && !visit(string(top.Key()[1:]), value) {
			return
		}
		layers.Pass(top)
	}
}

// bufferRows are the segment.Rows of a buffer.
type bufferRows struct {
	iter btree.MapIter[string, []byte]
	key  []byte
}

func (b *buffer) seek(from string) *bufferRows {
	r := &bufferRows{iter: b.rows.Iter()}
	r.arrive(r.iter.Seek(from))
	return r
}

func (r *bufferRows) arrive(atRow bool) {
	if atRow {
		r.key = append(r.key[:0], r.iter.Key()...)
	} else {
		r.key = nil
	}
}

func (r *bufferRows) Key() []byte   { return r.key }
func (r *bufferRows) Value() []byte { return r.iter.Value() }
func (r *bufferRows) Next()         { r.arrive(r.iter.Next()) }

// An Edit is a View that can also write.
type Edit struct{ View }

// Put sets a row, or deletes it if value is empty. value belongs to the Store from now on.
func (e *Edit) Put(t Table, key string, value []byte) {
	row := t.row(key)
	if len(value) > 0 {
		e.fresh.set(row, value)
	} else if e.atLastCut(row) != nil {
		e.fresh.set(row, nil)
	} else if old, had := e.fresh.rows.Delete(row); had { // so a row that comes and goes between two cuts leaves nothing
		e.fresh.bytes -= len(row) + len(old)
	}
}

func (b *buffer) deletions() (count int64) {
	b.rows.Scan(func(_ string, value []byte) bool {
		if value == nil {
			count++
		}
		return true
	})
	return count
}

func (b *buffer) set(row string, value []byte) {
	old, had := b.rows.Set(row, value)
	b.bytes += len(value) - len(old)
	if !had {
		b.bytes += len(row)
	}
}

// Delete removes a row.
func (e *Edit) Delete(t Table, key string) { e.Put(t, key, nil) }

// Uncut is about how much memory the changes since the last cut take.
func (v *View) Uncut() int { return v.fresh.bytes + rowOverheadBytes*v.fresh.rows.Len() }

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
