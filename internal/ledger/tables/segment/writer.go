package segment

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// These decide the pages' hashes. Boxes that differ in one share no pages.
const (
	// blockBytes ends a block. With one more record it is about 2 KB.
	blockBytes = 1800
	// maxIndexBytes keeps the offsets in a page's index within two bytes, however long the keys are.
	maxIndexBytes = 32 << 10
	// pageBytes is about the mean size of a page. The largest, with one more row of any size, is inside a message.
	pageBytes    = 128 << 10
	maxPageBytes = 2 * pageBytes
	// leastPageBytes keeps whoever chooses the keys from making each row a page.
	leastPageBytes = pageBytes / 4
	// pagesPerList is the mean.
	pagesPerList = 64
)

// A Writer makes a segment of rows that it is given in order. After an error it writes nothing more.
type Writer struct {
	disk         *Disk
	segment      *Segment
	block, index blockBuilder
	// first is the first key of the page at hand, or nil if that has no rows. data has its finished blocks.
	first, data []byte
	deletions   int64
	err         error
}

// NewWriter begins a segment.
func (d *Disk) NewWriter() *Writer { return &Writer{disk: d, segment: new(Segment)} }

// Add appends a row. A nil value is a deletion. A key's first byte is its table, and no page has rows of two.
func (w *Writer) Add(key, value []byte) {
	if w.first != nil && w.first[0] != key[0] {
		w.endPage()
	}
	if w.first == nil {
		w.first = bytes.Clone(key)
	}
	if value == nil {
		w.deletions++
	}
	w.block.add(key, value)
	if w.block.bytes() >= blockBytes {
		w.endBlock()
	}
	isFull := len(w.data) >= maxPageBytes || w.index.bytes() >= maxIndexBytes
	if isFull || len(w.data) >= leastPageBytes && endsPage(key, value) {
		w.endPage()
	}
}

// endsPage picks the rows that may end a page. It goes by the row alone, and not by those before it, so two
// segments have the same page wherever they have the same rows.
func endsPage(key, value []byte) bool {
	const oddConstant = 0x9E3779B97F4A7C15 // spreads the checksums of keys that count up
	score := uint64(crc32.Checksum(key, castagnoli)) * oddConstant >> 32
	return score%pageBytes < uint64(len(key)+len(value))
}

func (w *Writer) appendBlock(b *blockBuilder) extent {
	offset := len(w.data)
	w.data = b.finish(w.data)
	return extent{Offset: uint32(offset), Bytes: uint32(len(w.data) - offset), Checksum: crc32.Checksum(w.data[offset:], castagnoli)}
}

func (w *Writer) endBlock() {
	if len(w.block.rows) > 0 {
		last := w.block.lastKey() // which stays until the next row is added
		w.index.add(last, w.appendBlock(&w.block).encode())
	}
}

func (w *Writer) endPage() {
	if w.first == nil {
		return
	}
	w.endBlock()
	p := &page{First: w.first, Last: bytes.Clone(w.index.lastKey()), Deletions: w.deletions}
	p.Index = w.appendBlock(&w.index)
	p.Hash = w.put(w.data)
	w.segment.add(p)
	w.first = nil
	w.deletions = 0
	w.data = w.data[:0]
}

func (w *Writer) put(data []byte) packs.Hash {
	hash := sha256.Sum256(data)
	if w.err == nil {
		w.err = w.disk.Packs.Put(hash, data)
	}
	return hash
}

// Finish writes the segment's lists. These too end where their contents say, so most outlast a merge.
func (w *Writer) Finish() (*Segment, error) {
	w.endPage()
	s := w.segment
	from := 0
	size := 0
	for i, p := range s.pages {
		size += len(p.Hash) + len(p.First) + len(p.Last)
		if p.Hash[0]%pagesPerList == 0 || size >= pageBytes || i == len(s.pages)-1 {
			s.Lists = append(s.Lists, w.put(wire.Encode(s.pages[from:i+1])))
			from = i + 1
			size = 0
		}
	}
	return s, w.err
}
