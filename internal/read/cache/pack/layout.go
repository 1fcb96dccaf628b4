package pack

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/tidewater/internal/object"
)

// The file is a row of groups. Each is one block for its table, and then up to groupBlocks of data.
// Data blocks are numbered from 0 across the whole file. A table has a slot for each of its group's, which
// describes the extent that begins there, or is zero. Each slot has its own checksum, so rot in one costs one value.

const (
	blockBytes  = object.BlockBytes
	slotBytes   = 32
	groupBlocks = blockBytes / slotBytes
	groupBytes  = (1 + groupBlocks) * blockBytes
	// maxExtentBlocks hold one chunk.
	maxExtentBlocks = object.ChunkBytes / blockBytes
	// For every blocksPerSpare in use, the file may have one that is free. With none, a value would have
	// to take whatever gaps had just been made for it, and after some weeks all would be in single blocks.
	blocksPerSpare = 64
	// layoutNumber goes into each slot's checksum, so that a pack of another layout is found empty.
	layoutNumber = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Blocks is how many blocks a value of so many bytes takes.
func Blocks(bytes int) int { return (bytes + blockBytes - 1) / blockBytes }

// Room is the length, in bytes, to allow a pack whose values take so many blocks.
func Room(blocks int) int64 { return lengthOf(blocks + blocks/blocksPerSpare) }

// lengthOf is the length of a file with so many data blocks.
func lengthOf(blocks int) int64 { return int64(blocks+groupsOf(blocks)) * blockBytes }

// blocksIn is the inverse of lengthOf.
func blocksIn(length int64) int {
	return int(length/groupBytes*groupBlocks + max(length%groupBytes/blockBytes-1, 0))
}

func groupsOf(blocks int) int { return (blocks + groupBlocks - 1) / groupBlocks }

func tableOffset(group int) int64 { return int64(group) * groupBytes }

func dataOffset(block int) int64 {
	return tableOffset(block/groupBlocks) + int64(1+block%groupBlocks)*blockBytes
}

// A part names the blocks of a value from an offset on. It is a Key, laid out to be small.
type part struct {
	version object.Version
	chunk   int32
	offset  uint32 // in blocks
}

func (p part) key() Key { return Key{Version: p.version, Chunk: int(p.chunk)} }

func (k Key) part(offset int) part {
	return part{version: k.Version, chunk: int32(k.Chunk), offset: uint32(offset)}
}

// A run is consecutive data blocks of one group.
type run struct {
	first  uint32
	blocks uint16
	// valueBlocks is the length of the value of which they hold some.
	valueBlocks uint16
}

func (r run) end() int { return int(r.first) + int(r.blocks) }

// An extent is a run, and what it holds.
type extent struct {
	part
	run
}

const slotSumAt = slotBytes - crc32.Size

// encodeTable fills a block with the table of a group's extents.
func encodeTable(table []byte, extents []extent) {
	clear(table)
	for _, e := range extents {
		slot := table[e.first%groupBlocks*slotBytes:][:slotBytes]
		binary.LittleEndian.PutUint64(slot, uint64(e.version))
		binary.LittleEndian.PutUint32(slot[8:], uint32(e.chunk))
		binary.LittleEndian.PutUint32(slot[12:], e.offset)
		binary.LittleEndian.PutUint32(slot[16:], e.first)
		binary.LittleEndian.PutUint16(slot[20:], e.blocks)
		binary.LittleEndian.PutUint16(slot[22:], e.valueBlocks)
		binary.LittleEndian.PutUint32(slot[slotSumAt:], crc32.Update(layoutNumber, castagnoli, slot[:slotSumAt]))
	}
}

// decodeTable lists, in order, the extents of a group's table that are sound and don't overlap.
func decodeTable(table []byte, group int) (extents []extent) {
	for i := 0; i < groupBlocks; i++ {
		slot := table[i*slotBytes:][:slotBytes]
		e := extent{
			part: part{
				version: object.Version(binary.LittleEndian.Uint64(slot)),
				chunk:   int32(binary.LittleEndian.Uint32(slot[8:])),
				offset:  binary.LittleEndian.Uint32(slot[12:]),
			},
			run: run{
				first:       binary.LittleEndian.Uint32(slot[16:]),
				blocks:      binary.LittleEndian.Uint16(slot[20:]),
				valueBlocks: binary.LittleEndian.Uint16(slot[22:]),
			},
		}
		isInPlace := int(e.first) == group*groupBlocks+i && e.blocks > 0 && e.blocks <= maxExtentBlocks && i+int(e.blocks) <= groupBlocks
		if isInPlace && binary.LittleEndian.Uint32(slot[slotSumAt:]) == crc32.Update(layoutNumber, castagnoli, slot[:slotSumAt]) {
			extents = append(extents, e)
			i += int(e.blocks) - 1
		}
	}
	return extents
}
