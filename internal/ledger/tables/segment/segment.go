// Package segment is the format of rows on disk: sorted, immutable, and cut into pages that are known by their hashes.
// The same rows, merged in the same order, give the same pages on every box. So the pages are their own snapshot.
//
// A segment is lists, a list describes pages, and a page is blocks and an index of them. Each level has the checksums
// of the one below, so damage can neither change a row, hide one, nor bring an old one back.
package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// cachedBlocks is about 4 MB.
const cachedBlocks = 1024

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Segment is some rows, in the order of their keys. It is never modified.
type Segment struct {
	// Lists name the segment.
	Lists            []packs.Hash
	pages            []*page
	bytes, deletions int64
}

// A page is what a list says of one.
type page struct {
	_           struct{} `cbor:",toarray"`
	Hash        packs.Hash
	First, Last []byte
	// Index is the page's last block. It has a row for each other one: its last key, and its extent.
	Index     extent
	Deletions int64

	index atomic.Pointer[block] // once it has been needed
}

func (p *page) size() int { return int(p.Index.Offset + p.Index.Bytes) }

// An extent is a block's place in its page.
type extent struct {
	_                       struct{} `cbor:",toarray"`
	Offset, Bytes, Checksum uint32
}

func (e extent) encode() []byte {
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 12), e.Offset)
	data = binary.BigEndian.AppendUint32(data, e.Bytes)
	return binary.BigEndian.AppendUint32(data, e.Checksum)
}

func decodeExtent(data []byte) extent {
	return extent{Offset: binary.BigEndian.Uint32(data), Bytes: binary.BigEndian.Uint32(data[4:]), Checksum: binary.BigEndian.Uint32(data[8:])}
}

// Bytes is the size of the segment's pages.
func (s *Segment) Bytes() int64 { return s.bytes }

// Deletions counts the rows that hide one in an older segment.
func (s *Segment) Deletions() int64 { return s.deletions }

// AppendHashes appends those of the segment's lists and pages.
func (s *Segment) AppendHashes(to []packs.Hash) []packs.Hash {
	to = append(to, s.Lists...)
	for _, p := range s.pages {
		to = append(to, p.Hash)
	}
	return to
}

func (s *Segment) add(p *page) {
	s.pages = append(s.pages, p)
	s.bytes += int64(p.size())
	s.deletions += p.Deletions
}

// A Disk is where segments are read and written.
type Disk struct {
	Packs *packs.Folder
	// Failed is told of a page with a block that can't be read, which is tried again when it returns.
	// A reader never goes on without: a row that is not found says that a version was erased.
	Failed func(packs.Hash)

	cache [cachedBlocks]atomic.Pointer[cachedBlock]
	// reading counts the reads under way that began in the present turn, and in the one before.
	reading [2]atomic.Int32
	turn    atomic.Uint32
}

type cachedBlock struct {
	page   *page
	offset uint32
	block
}

// Open reads a segment's lists.
func (d *Disk) Open(lists []packs.Hash) (*Segment, error) {
	s := &Segment{Lists: lists}
	for _, list := range lists {
		data, err := d.Packs.Read(list)
		if err != nil {
			return nil, err
		}
		pages, err := wire.DecodeRow[[]*page](data)
		if err != nil {
			return nil, fmt.Errorf("decode the list %x: %w", list[:8], err)
		}
		for _, p := range pages {
			s.add(p)
		}
	}
	return s, nil
}

func (d *Disk) read(p *page, at extent) block {
	reading := &d.reading[d.turn.Load()]
	reading.Add(1)
	defer reading.Add(-1)
	data := make([]byte, at.Bytes)
	for d.Packs.ReadAt(p.Hash, data, at.Offset) != nil || crc32.Checksum(data, castagnoli) != at.Checksum {
		d.Failed(p.Hash)
	}
	return parseBlock(data)
}

// HaveEarlierReadsEnded reports whether every read has ended that began before it last said so. It is for one watcher.
func (d *Disk) HaveEarlierReadsEnded() bool {
	earlier := 1 - d.turn.Load()
	if d.reading[earlier].Load() > 0 {
		return false
	}
	d.turn.Store(earlier)
	return true
}

func (d *Disk) index(p *page) *block {
	index := p.index.Load()
	if index == nil {
		index = new(d.read(p, p.Index))
		p.index.Store(index)
	}
	return index
}

func (d *Disk) block(p *page, number int) *block {
	_, value := d.index(p).row(number)
	at := decodeExtent(value)
	slot := &d.cache[at.Checksum%cachedBlocks]
	cached := slot.Load()
	if cached == nil || cached.page != p || cached.offset != at.Offset {
		cached = &cachedBlock{page: p, offset: at.Offset, block: d.read(p, at)}
		slot.Store(cached)
	}
	return &cached.block
}
