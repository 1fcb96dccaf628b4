package segment

import (
	"bytes"
	"sort"
)

// pageFor is the number of the first page that ends at or after a key.
func (s *Segment) pageFor(key []byte) int {
	return sort.Search(len(s.pages), func(i int) bool { return bytes.Compare(s.pages[i].Last, key) >= 0 })
}

// Get returns a key's value in the newest segment that has one, or nil if that is a deletion or there is none. The oldest comes first.
func (d *Disk) Get(segments []*Segment, key []byte) []byte {
	for i := len(segments) - 1; i >= 0; i-- {
		s := segments[i]
		number := s.pageFor(key)
		if number == len(s.pages) || bytes.Compare(s.pages[number].First, key) > 0 {
			continue
		}
		p := s.pages[number]
		b := d.block(p, d.index(p).search(key))
		suffix, value := b.row(b.search(key))
		if rest, shares := bytes.CutPrefix(key, b.prefix); shares && bytes.Equal(rest, suffix) {
			return nilIfEmpty(value)
		}
	}
	return nil
}

func nilIfEmpty(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}

// Rows go through some rows in order.
type Rows interface {
	// Key is nil at the end. It lasts until Next.
	Key() []byte
	// Value is nil for a deletion.
	Value() []byte
	Next()
}

// A cursor is the Rows of a segment. It reads no page for its first key alone.
type cursor struct {
	disk  *Disk
	pages []*page // the one at hand, and those after it
	// block is nil at a page that has not been read.
	block       *block
	number, row int
	key         []byte
}

// Seek gives a segment's rows, from a key onwards.
func (d *Disk) Seek(s *Segment, from []byte) Rows {
	c := &cursor{disk: d, pages: s.pages[s.pageFor(from):]}
	if len(c.pages) > 0 && bytes.Compare(c.pages[0].First, from) < 0 {
		c.enter(d.index(c.pages[0]).search(from))
		c.stand(c.block.search(from))
	}
	return c
}

func (c *cursor) enter(number int) {
	c.number = number
	c.block = c.disk.block(c.pages[0], number)
}

func (c *cursor) stand(row int) {
	suffix, _ := c.block.row(row)
	c.row = row
	c.key = append(append(c.key[:0], c.block.prefix...), suffix...)
}

func (c *cursor) Key() []byte {
	switch {
	case c.block != nil:
		return c.key
	case len(c.pages) > 0:
		return c.pages[0].First
	}
	return nil
}

func (c *cursor) readPage() {
	if c.block == nil {
		c.enter(0)
		c.stand(0)
	}
}

func (c *cursor) Value() []byte {
	c.readPage()
	_, value := c.block.row(c.row)
	return nilIfEmpty(value)
}

func (c *cursor) Next() {
	c.readPage()
	switch {
	case c.row+1 < c.block.len():
		c.stand(c.row + 1)
	case c.number+1 < c.disk.index(c.pages[0]).len():
		c.enter(c.number + 1)
		c.stand(0)
	default:
		c.skipPage()
	}
}

func (c *cursor) skipPage() {
	c.pages = c.pages[1:]
	c.block = nil
}

// Layers are Rows that lie one over another, the oldest first.
type Layers []Rows

// Top is the newest of the layers that have the lowest key, or nil at the end of them all.
func (layers Layers) Top() (top Rows) {
	var lowest []byte
	for _, layer := range layers {
		key := layer.Key()
		if key != nil && (lowest == nil || bytes.Compare(key, lowest) <= 0) {
			top = layer
			lowest = key
		}
	}
	return top
}

// Pass moves every layer past Top's key.
func (layers Layers) Pass(top Rows) {
	key := top.Key()
	for _, layer := range layers {
		if layer != top && bytes.Equal(layer.Key(), key) {
			layer.Next()
		}
	}
	top.Next()
}
