package boltfile

import (
	"encoding/binary"
	"io"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// bbolt believes its pages. One that points back up the tree sends a cursor down for ever, inside a call that
// can't be stopped, and a rotten length has it allocate without bound. So their shape is checked here first.
// These are the parts of its format, version 2, that the check needs.
const (
	headerBytes    = 16
	elementBytes   = 16
	bucketBytes    = 16
	branchPage     = 0x01
	leafPage       = 0x02
	freelistPage   = 0x10
	freelistInMeta = 48     // where a meta page names the list of free pages
	longFreelist   = 0xFFFF // as a count: the true count is the first element
	pageIDBytes    = 8

	// Offsets in a page's header.
	idAt       = 0
	kindAt     = 8
	countAt    = 10
	overflowAt = 12
	// Offsets in a branch's element. The key's offset counts from the element.
	branchKeyOffsetAt = 0
	branchKeyBytesAt  = 4
	childAt           = 8
	// Offsets in a leaf's element. The value follows the key, whose offset counts from the element.
	flagsAt      = 0
	keyOffsetAt  = 4
	keyBytesAt   = 8
	valueBytesAt = 12
	// An offset in a table's header.
	sequenceAt = 8
)

// A page is the bytes of one page and its overflow. Reading past its end panics, which Read takes for damage.
type page []byte

func (p page) u16(at int) int    { return int(binary.NativeEndian.Uint16(p[at:])) }
func (p page) u32(at int) int    { return int(binary.NativeEndian.Uint32(p[at:])) }
func (p page) u64(at int) uint64 { return binary.NativeEndian.Uint64(p[at:]) }
func (p page) kind() int         { return p.u16(kindAt) }
func (p page) count() int        { return p.u16(countAt) }
func (p page) overflow() int     { return p.u32(overflowAt) }

// pageOwners gives each page of a file to one owner at most, and so reads each once at most.
type pageOwners struct {
	file      io.ReaderAt
	pageBytes int
	taken     []bool
	left      int
	// spare pages are read into again, or a large file would be that much garbage.
	spare []page
	rows  *rowCheck
}

// pagesFormATree reports whether every page is either free or in exactly one place in the tree.
// rows must pass every table, key and row too.
func pagesFormATree(file io.ReaderAt, tx *bolt.Tx, rows *rowCheck) bool {
	c := pageOwners{file: file, pageBytes: tx.DB().Info().PageSize, rows: rows}
	c.left = int(tx.Size()) / c.pageBytes
	c.taken = make([]bool, c.left)
	meta := c.read(uint64(tx.ID()%2), 1)
	if !c.take(0) || !c.take(1) { // the two meta pages
		return false
	}
	if !c.freelist(meta.u64(freelistInMeta)) {
		return false
	}
	root := uint64(tx.Cursor().Bucket().Root())
	return c.tree(root, true) && c.left == 0
}

func (c *pageOwners) take(id uint64) bool {
	if id >= uint64(len(c.taken)) || c.taken[id] {
		return false
	}
	c.taken[id] = true
	c.left--
	return true
}

func (c *pageOwners) read(id uint64, pages int) page {
	var p page
	if last := len(c.spare) - 1; pages == 1 && last >= 0 {
		p = c.spare[last]
		c.spare = c.spare[:last]
	} else {
		p = make(page, pages*c.pageBytes)
	}
	n, _ := c.file.ReadAt(p, int64(id)*int64(c.pageBytes)) // a short page is a damaged one
	return p[:n:n]
}

// claim takes a page and its overflow, and returns nil if it can't.
func (c *pageOwners) claim(id uint64) page {
	if !c.take(id) {
		return nil
	}
	p := c.read(id, 1)
	for i := range p.overflow() {
		if !c.take(id + 1 + uint64(i)) {
			return nil
		}
	}
	if p.overflow() > 0 {
		return c.read(id, 1+p.overflow())
	}
	return p
}

func (c *pageOwners) freelist(id uint64) bool {
	p := c.claim(id)
	if p == nil || p.kind() != freelistPage {
		return false
	}
	count := uint64(p.count())
	ids := p[headerBytes:]
	if count == longFreelist {
		count = ids.u64(0)
		ids = ids[pageIDBytes:]
	}
	for i := range count {
		if !c.take(ids.u64(pageIDBytes * int(i))) {
			return false
		}
	}
	return true
}

// tree claims a tree's pages. The rows of the top one are the tables, each a tree of its own or one leaf held inline.
func (c *pageOwners) tree(id uint64, top bool) bool {
	p := c.claim(id)
	if p == nil || !p.isTreeNode() || p.u64(idAt) != id {
		return false
	}
	var sound bool
	switch {
	case p.kind() == branchPage:
		sound = c.children(p, top)
	case top:
		sound = c.tables(p)
	default:
		sound = c.leaf(p)
	}
	if len(p) == c.pageBytes {
		c.spare = append(c.spare, p)
	}
	return sound
}

func (c *pageOwners) children(branch page, top bool) bool {
	for i := range branch.count() {
		element := branch.element(i)
		if !top && !c.rows.branch(element.branchKey()) {
			return false
		}
		if !c.tree(element.u64(childAt), top) {
			return false
		}
	}
	return true
}

func (c *pageOwners) tables(leaf page) bool {
	for i := range leaf.count() {
		element := leaf.element(i)
		if !c.rows.beginTable(element.key(), element.value()) {
			return false
		}
		if !c.table(element.value()) {
			return false
		}
	}
	return true
}

// table claims the pages of one table. One whose root is zero has none: its only leaf follows its header.
func (c *pageOwners) table(header page) bool {
	root := header.u64(0)
	if root == 0 {
		inline := header[bucketBytes:]
		return inline.kind() == leafPage && c.leaf(inline)
	}
	return c.tree(root, false)
}

func (c *pageOwners) leaf(p page) bool {
	for i := range p.count() {
		element := p.element(i)
		if element.u32(flagsAt) != 0 || !c.rows.row(element.key(), element.value()) {
			return false
		}
	}
	return true
}

// isTreeNode reports whether a page is a leaf, or a branch that has children.
func (p page) isTreeNode() bool {
	return p.kind() == leafPage || p.kind() == branchPage && p.count() > 0
}

// element is the rest of a page, from one of its elements on.
func (p page) element(i int) page { return p[headerBytes+i*elementBytes:] }

// branchKey is that of the branch's element with which p begins.
func (p page) branchKey() []byte { return p[p.u32(branchKeyOffsetAt):][:p.u32(branchKeyBytesAt)] }

// key is that of the leaf's element with which p begins.
func (p page) key() []byte { return p[p.u32(keyOffsetAt):][:p.u32(keyBytesAt)] }

// value is that of the leaf's element with which p begins.
func (p page) value() page {
	return slices.Clip(p[p.u32(keyOffsetAt)+p.u32(keyBytesAt):][:p.u32(valueBytesAt)])
}
