package pack

import (
	"errors"
	"io/fs"
	"iter"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/custody/store"
)

// tablesAtOnce are read at a start, to keep a flash disk's queue full.
const tablesAtOnce = 16

// Open finds the values in a pack, as far as they fit in so much Room, and cuts off the rest. What it can't read is not held.
// What it finds may be in the kernel's memory only, until the next Sync.
func Open(disk store.Disk, path string, maxRoom int64) *Pack {
	p := &Pack{disk: store.Watch(disk), path: path, index: map[part]run{}}
	stamp, err := p.disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrStalled) {
		return p
	}
	p.length = max(stamp.Bytes, 1) // so that Shrink removes even what is no file
	p.isUnsynced = true
	p.isNameUnsynced = true
	p.space.setEnd(min(blocksIn(stamp.Bytes), blocksIn(maxRoom)))
	found := p.readTables()
	p.adopt(found)
	if Room(p.usedBlocks) > maxRoom {
		p.space.setEnd(p.space.end * blocksPerSpare / (blocksPerSpare + 1))
		for _, e := range p.space.beyondEnd() {
			p.Delete(e.key())
		}
		p.space.trim()
	}
	_, _ = p.Shrink(lengthOf(p.space.end)) // nothing has to move, and Length tells if it failed
	p.space.noteGapsAsRemains()
	return p
}

// readTables gives, for each part, the last run that claims it. Two do only if a Shrink was cut short, and the first may then be unwritten.
func (p *Pack) readTables() map[part]run {
	tables := make([][]extent, len(p.space.groups))
	var readers errgroup.Group
	readers.SetLimit(tablesAtOnce)
	for group := range tables {
		readers.Go(func() error {
			table := make([]byte, blockBytes)
			if store.ReadFull(p.disk, p.path, table, tableOffset(group)) == nil {
				tables[group] = decodeTable(table, group)
			}
			return nil
		})
	}
	_ = readers.Wait() // none fails
	found := map[part]run{}
	for _, extents := range tables {
		for _, e := range extents {
			e.blocks = min(e.blocks, uint16(min(p.within(e), maxExtentBlocks)))
			if e.blocks > 0 {
				found[e.part] = e.run
			}
		}
	}
	p.space.groups = tables
	return found
}

// adopt keeps the values that have all their parts, and frees every other extent.
func (p *Pack) adopt(found map[part]run) {
	for first, r := range found {
		if first.offset != 0 {
			continue
		}
		var extents []extent
		next := first
		for found[next].valueBlocks == r.valueBlocks && next.offset < uint32(r.valueBlocks) {
			extents = append(extents, extent{part: next, run: found[next]})
			next.offset += uint32(found[next].blocks)
		}
		if next.offset == uint32(r.valueBlocks) {
			p.enter(extents)
		}
	}
	for group, extents := range p.space.groups {
		kept := extents[:0]
		isChanged := false
		for _, e := range extents {
			r, ok := p.index[e.part]
			isChanged = isChanged || r != e.run
			if ok && r.first == e.first {
				kept = append(kept, extent{part: e.part, run: r})
			}
		}
		p.space.groups[group] = kept
		p.space.changed.set(group, isChanged)
		p.space.survey(group)
	}
}

// All yields each value's key and its length in blocks, in no order. The one that has been yielded may be deleted meanwhile.
func (p *Pack) All() iter.Seq2[Key, int] {
	return func(yield func(Key, int) bool) {
		for first, r := range p.index {
			if first.offset == 0 && !yield(first.key(), int(r.valueBlocks)) {
				return
			}
		}
	}
}
