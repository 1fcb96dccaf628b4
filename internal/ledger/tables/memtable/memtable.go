// Package memtable keeps rows in memory, in the order of their keys. Neighbours share one array of bytes, so a row
// takes about half of what it would in a B-tree of strings, and leaves the collector nothing to scan.
package memtable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// A leaf that has outgrown its array is split if it has leafBytes, and otherwise gets slackBytes more.
	leafBytes  = 4 << 10
	slackBytes = 1 << 10
)

// A Table is some rows. The zero value has none. The keys and values that it returns never change.
type Table struct {
	leaves []*leaf // none is empty
	// heads has the start of each leaf's low. They lie together, so a search for a leaf seldom leaves the processor's caches.
	heads       []head
	rows, bytes int
}

// A leaf's data is only appended to. A row that is replaced or removed stays there until the array is outgrown.
type leaf struct {
	// low is above every key of the leaf before, and at or below each of its own. The first leaf's is not used.
	low  []byte
	data []byte
	rows []row // in the order of their keys
}

// A head is a key's first bytes, padded with zeros. If two differ, their keys are in the same order as they are.
type head [3]uint64

func headOf(key []byte) head {
	var padded [24]byte
	copy(padded[:], key)
	return head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint64(padded[16:])}
}

// A row is three offsets in a leaf's data.
type row struct{ key, value, end uint32 }

func (r row) bytes() int { return int(r.end - r.key) }

func (l *leaf) key(i int) []byte { return l.data[l.rows[i].key:l.rows[i].value] }

func (l *leaf) value(i int) []byte {
	r := l.rows[i]
	if r.value == r.end {
		return nil
	}
	return l.data[r.value:r.end:r.end]
}

func liveBytes(rows []row) (total int) {
	for _, r := range rows {
		total += r.bytes()
	}
	return total
}

// copyOf makes a leaf of some of this one's rows, with room for so many bytes more.
func (l *leaf) copyOf(low []byte, rows []row, room int) *leaf {
	to := &leaf{low: low, data: slices.Grow([]byte(nil), liveBytes(rows)+room), rows: make([]row, len(rows))}
	for i, r := range rows {
		to.rows[i] = to.append(l.data[r.key:r.value], l.data[r.value:r.end])
	}
	return to
}

func (l *leaf) append(key, value []byte) row {
	at := len(l.data)
	l.data = append(append(l.data, key...), value...)
	return row{key: uint32(at), value: uint32(at + len(key)), end: uint32(len(l.data))}
}

// Len counts the rows.
func (t *Table) Len() int { return t.rows }

// Bytes adds up their keys and values.
func (t *Table) Bytes() int { return t.bytes }

// find gives the leaf and the place in it where a key is, or would go.
func (t *Table) find(key []byte) (number, at int, found bool) {
	if len(t.leaves) == 0 {
		return 0, 0, false
	}
	sought := headOf(key)
	number = sort.Search(len(t.leaves)-1, func(i int) bool {
		for place, word := range &t.heads[i+1] {
			if word != sought[place] {
				return word > sought[place]
			}
		}
		return bytes.Compare(t.leaves[i+1].low, key) > 0
	})
	l := t.leaves[number]
	at, found = sort.Find(len(l.rows), func(i int) int { return bytes.Compare(key, l.key(i)) })
	return number, at, found
}

// Get returns a row's value, which is nil if it is empty.
func (t *Table) Get(key []byte) (value []byte, found bool) {
	number, at, found := t.find(key)
	if !found {
		return nil, false
	}
	return t.leaves[number].value(at), true
}

// Set copies a row in.
func (t *Table) Set(key, value []byte) {
	if len(t.leaves) == 0 {
		t.leaves = []*leaf{{}}
		t.heads = []head{{}}
	}
	size := len(key) + len(value)
	number, at, found := t.find(key)
	for cap(t.leaves[number].data)-len(t.leaves[number].data) < size {
		t.makeRoom(number, size)
		number, at, found = t.find(key)
	}
	l := t.leaves[number]
	t.bytes += size
	if found {
		t.bytes -= l.rows[at].bytes()
		l.rows[at] = l.append(key, value)
	} else {
		t.rows++
		l.rows = slices.Insert(l.rows, at, l.append(key, value))
	}
}

func (t *Table) makeRoom(number, size int) {
	l := t.leaves[number]
	half := len(l.rows) / 2
	if half == 0 || liveBytes(l.rows) < leafBytes {
		t.leaves[number] = l.copyOf(l.low, l.rows, size+slackBytes)
		return
	}
	t.leaves[number] = l.copyOf(l.low, l.rows[:half], 0)
	t.leaves = slices.Insert(t.leaves, number+1, l.copyOf(bytes.Clone(l.key(half)), l.rows[half:], slackBytes))
	t.heads = slices.Insert(t.heads, number+1, headOf(l.key(half)))
}

// Remove takes a row out, if it is there.
func (t *Table) Remove(key []byte) {
	number, at, found := t.find(key)
	if !found {
		return
	}
	l := t.leaves[number]
	t.rows--
	t.bytes -= l.rows[at].bytes()
	l.rows = slices.Delete(l.rows, at, at+1)
	if len(l.rows) == 0 {
		t.leaves = slices.Delete(t.leaves, number, number+1)
		t.heads = slices.Delete(t.heads, number, number+1)
	} else if cap(l.data) > slackBytes && liveBytes(l.rows) < cap(l.data)/4 {
		t.leaves[number] = l.copyOf(l.low, l.rows, 0)
	}
}

// Clone gives a table that later changes to this one leave alone.
func (t *Table) Clone() Table {
	clone := Table{heads: slices.Clone(t.heads), rows: t.rows, bytes: t.bytes}
	for _, l := range t.leaves {
		clone.leaves = append(clone.leaves, &leaf{low: l.low, data: slices.Clip(l.data), rows: slices.Clone(l.rows)})
	}
	return clone
}

// A Cursor goes through the rows in order. The table must not change meanwhile.
type Cursor struct {
	leaves []*leaf // the one at hand, and those after it
	at     int
}

// Seek begins at the first row at or after a key.
func (t *Table) Seek(from []byte) *Cursor {
	number, at, _ := t.find(from)
	c := &Cursor{leaves: t.leaves[number:], at: at - 1}
	c.Next()
	return c
}

// Key is nil at the end.
func (c *Cursor) Key() []byte {
	if len(c.leaves) == 0 {
		return nil
	}
	return c.leaves[0].key(c.at)
}

// Value is nil if it is empty.
func (c *Cursor) Value() []byte { return c.leaves[0].value(c.at) }

// Next moves on by one row.
func (c *Cursor) Next() {
	c.at++
	if len(c.leaves) > 0 && c.at == len(c.leaves[0].rows) {
		c.leaves = c.leaves[1:]
		c.at = 0
	}
}
