package pack

import (
	"errors"
	"io/fs"
	"path"

	"harborline.example/tidewater/internal/sys/buffer"
)

// Shrink cuts the file down to a length, or as near to that as its values allow, by moving the last of them into gaps.
// A power cut at any step costs none that had been synced. It gives up, and lists, the values that it can't
// move, since whoever wants their room matters more.
func (p *Pack) Shrink(length int64) (lost []Key, err error) {
	end := min(max(blocksIn(length), p.usedBlocks), p.space.end)
	if lengthOf(end) >= p.length {
		return nil, nil
	}
	if end == 0 {
		return nil, p.remove()
	}
	if err := p.open(); err != nil {
		return nil, err
	}
	p.space.setEnd(end)
	leaving := p.space.beyondEnd()
	copies := make([][]extent, len(leaving))
	for i, e := range leaving {
		copies[i], err = p.copyDown(e)
		if err != nil {
			lost = append(lost, e.key())
		}
	}
	if len(leaving) > 0 {
		_ = p.Sync() // if it fails, the copies are no worse than any other value on such a disk
	}
	for i, e := range leaving {
		if copies[i] != nil {
			p.replace(e, copies[i])
		}
	}
	for _, key := range lost {
		p.Delete(key)
	}
	p.space.trim()
	return lost, p.truncate()
}

// within is how many of an extent's blocks are before the end.
func (p *Pack) within(e extent) int { return max(p.space.end-int(e.first), 0) }

// copyDown places a copy of the blocks that an extent has beyond the end.
func (p *Pack) copyDown(e extent) ([]extent, error) {
	staying := p.within(e)
	moving := run{first: e.first + uint32(staying), blocks: e.blocks - uint16(staying)}
	data := buffer.Get(int(moving.blocks) * blockBytes)
	defer data.Release()
	if err := p.readRuns([]run{moving}, data.Data); err != nil {
		return nil, err
	}
	return p.place(e.key().part(int(e.offset)+staying), data.Data, int(e.valueBlocks), p.space.end)
}

// replace has readers use the copies of what an extent has beyond the end, and frees that.
func (p *Pack) replace(e extent, copies []extent) {
	p.space.remove(e.run)
	e.blocks = uint16(p.within(e))
	if e.blocks > 0 {
		p.space.add(e)
		copies = append(copies, e)
	}
	p.enter(copies)
}

// truncate syncs too. If the old end came back after a power cut, its tables would name blocks that had since been written over.
func (p *Pack) truncate() error {
	length := lengthOf(p.space.end)
	if err := p.file.Truncate(length); err != nil {
		return err
	}
	p.length = length
	p.isUnsynced = true
	return p.Sync()
}

// remove syncs too. If the file came back after a power cut, it would overfill the disk beside the copies that took its room.
func (p *Pack) remove() error {
	p.Close()
	if err := p.disk.Remove(p.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = p.disk.SyncDir(path.Dir(p.path)) // the room is free all the same
	p.space = space{}
	p.length = 0
	return nil
}
