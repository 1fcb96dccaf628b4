// Package memtable keeps rows in memory, in the order of their keys. Neighbours share one array of bytes, so a row
// takes about half of what it would in a B-tree of strings, and leaves the collector nothing to scan.
//
// A snapshot costs nothing at once, and can be read with no lock while the table changes. The first change to each
// leaf after it copies that leaf's list of rows, and the lists that lead there.
package memtable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// branchLeaves is where a branch is split. It balances the two lists that a change copies, in a table of 40 MB.
const branchLeaves = 128

// A Table is some rows. The zero value has none. The keys and values that it returns never change.
type Table struct {
	branches []*branch // none is empty
	// heads has the start of each branch's low. They lie together, so a search seldom leaves the processor's caches.
	// The slice is replaced, and never modified.
	heads       []head
	rows, bytes int
	// owner marks what no snapshot shares. While it is nil, even the list of branches is shared.
	owner *owner
}

// An owner is known only by its address.
type owner struct{ _ byte }

// A branch is some neighbouring leaves, none of them empty. Its low is like a leaf's, and its heads like a Table's.
type branch struct {
	owner  *owner
	low    []byte
	leaves []*leaf
	heads  []head
}

// A head is a key's first bytes, padded with zeros. If two differ, their keys are in the same order as they are.
type head [3]uint64

func headOf(key []byte) head {
	var padded [24]byte
	copy(padded[:], key)
	return head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint64(padded[16:])}
}

// search finds the last of some nodes whose low is at or below a key, or else the first.
func search(heads []head, lowOf func(int) []byte, key []byte, sought head) int {
	return sort.Search(len(heads)-1, func(i int) bool {
		for place, word := range &heads[i+1] {
			if word != sought[place] {
				return word > sought[place]
			}
		}
		return bytes.Compare(lowOf(i+1), key) > 0
	})
}

func withHead(heads []head, at int, low []byte) []head {
	return slices.Concat(heads[:at], []head{headOf(low)}, heads[at:])
}

func withoutHead(heads []head, at int) []head { return slices.Concat(heads[:at], heads[at+1:]) }

// Len counts the rows.
func (t *Table) Len() int { return t.rows }

// Bytes adds up their keys and values.
func (t *Table) Bytes() int { return t.bytes }

// Snapshot gives the present rows, which later changes to the table leave alone. It must not be changed itself.
func (t *Table) Snapshot() Table {
	t.owner = nil
	return *t
}

// A place is where a key is, or would go.
type place struct{ branch, leaf, row int }

func (t *Table) leafAt(at place) *leaf { return t.branches[at.branch].leaves[at.leaf] }

func (t *Table) find(key []byte) (at place, found bool) {
	if len(t.branches) == 0 {
		return at, false
	}
	sought := headOf(key)
	at.branch = search(t.heads, func(i int) []byte { return t.branches[i].low }, key, sought)
	b := t.branches[at.branch]
	at.leaf = search(b.heads, func(i int) []byte { return b.leaves[i].low }, key, sought)
	l := b.leaves[at.leaf]
	at.row, found = sort.Find(len(l.rows), func(i int) int { return bytes.Compare(key, l.key(i)) })
	return at, found
}

// own gives the branch and the leaf at a place, having copied whatever of them a snapshot shares.
func (t *Table) own(at place) (*branch, *leaf) {
	const spareRows = 4
	if t.owner == nil {
		t.owner = new(owner)
		t.branches = slices.Clone(t.branches)
	}
	b := t.branches[at.branch]
	if b.owner != t.owner {
		b = &branch{owner: t.owner, low: b.low, leaves: slices.Clone(b.leaves), heads: b.heads}
		t.branches[at.branch] = b
	}
	l := b.leaves[at.leaf]
	if l.owner != t.owner {
		l = &leaf{owner: t.owner, low: l.low, data: l.data, rows: append(make([]row, 0, len(l.rows)+spareRows), l.rows...)}
		b.leaves[at.leaf] = l
	}
	return b, l
}

// Get returns a row's value, which is nil if it is empty.
func (t *Table) Get(key []byte) (value []byte, found bool) {
	at, found := t.find(key)
	if !found {
		return nil, false
	}
	return t.leafAt(at).value(at.row), true
}

// Set copies a row in.
func (t *Table) Set(key, value []byte) {
	if len(t.branches) == 0 {
		t.branches = []*branch{{leaves: []*leaf{{}}, heads: []head{{}}}}
		t.heads = []head{{}}
	}
	size := len(key) + len(value)
	at, found := t.find(key)
	for l := t.leafAt(at); cap(l.data)-len(l.data) < size; l = t.leafAt(at) {
		t.makeRoom(at, size)
		at, found = t.find(key)
	}
	_, l := t.own(at)
	t.bytes += size
	if found {
		t.bytes -= l.rows[at.row].bytes()
		l.rows[at.row] = l.append(key, value)
	} else {
		t.rows++
		l.rows = slices.Insert(l.rows, at.row, l.append(key, value))
	}
}

func (t *Table) makeRoom(at place, size int) {
	b, l := t.own(at)
	half := len(l.rows) / 2
	if half == 0 || liveBytes(l.rows) < leafBytes {
		b.leaves[at.leaf] = l.copyOf(l.low, l.rows, size+slackBytes)
		return
	}
	b.leaves[at.leaf] = l.copyOf(l.low, l.rows[:half], 0)
	b.leaves = slices.Insert(b.leaves, at.leaf+1, l.copyOf(bytes.Clone(l.key(half)), l.rows[half:], slackBytes))
	b.heads = withHead(b.heads, at.leaf+1, l.key(half))
	if len(b.leaves) >= branchLeaves {
		t.splitBranch(at.branch)
	}
}

// splitBranch takes the number of a branch that the table owns.
func (t *Table) splitBranch(number int) {
	b := t.branches[number]
	half := len(b.leaves) / 2
	upper := &branch{owner: t.owner, low: b.leaves[half].low, leaves: slices.Clone(b.leaves[half:]), heads: b.heads[half:]}
	b.leaves = slices.Delete(b.leaves, half, len(b.leaves))
	b.heads = b.heads[:half]
	t.branches = slices.Insert(t.branches, number+1, upper)
	t.heads = withHead(t.heads, number+1, upper.low)
}

// Remove takes a row out, if it is there.
func (t *Table) Remove(key []byte) {
	at, found := t.find(key)
	if !found {
		return
	}
	b, l := t.own(at)
	t.rows--
	t.bytes -= l.rows[at.row].bytes()
	l.rows = slices.Delete(l.rows, at.row, at.row+1)
	switch {
	case len(l.rows) == 0 && len(b.leaves) == 1:
		t.branches = slices.Delete(t.branches, at.branch, at.branch+1)
		t.heads = withoutHead(t.heads, at.branch)
	case len(l.rows) == 0:
		b.leaves = slices.Delete(b.leaves, at.leaf, at.leaf+1)
		b.heads = withoutHead(b.heads, at.leaf)
	case cap(l.data) > slackBytes && liveBytes(l.rows) < cap(l.data)/4:
		b.leaves[at.leaf] = l.copyOf(l.low, l.rows, 0)
	}
}

// A Cursor goes through the rows in order. The table must not change meanwhile.
type Cursor struct {
	branches []*branch // those after the one at hand
	leaves   []*leaf   // the one at hand, and those after it in its branch
	at       int
}

// Seek begins at the first row at or after a key.
func (t *Table) Seek(from []byte) *Cursor {
	if len(t.branches) == 0 {
		return new(Cursor)
	}
	at, _ := t.find(from)
	c := &Cursor{branches: t.branches[at.branch+1:], leaves: t.branches[at.branch].leaves[at.leaf:], at: at.row - 1}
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
	if len(c.leaves) == 0 || c.at < len(c.leaves[0].rows) {
		return
	}
	c.leaves = c.leaves[1:]
	c.at = 0
	if len(c.leaves) == 0 && len(c.branches) > 0 {
		c.leaves = c.branches[0].leaves
		c.branches = c.branches[1:]
	}
}
