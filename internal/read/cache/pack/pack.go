// Package pack keeps many small values in one file, which also holds their index. So any number of them
// outlast a power cut after one sync, and none costs an inode or a change to a folder.
//
// A value takes whole blocks. Those of a deleted one are used again in place, so a full pack copies nothing.
// Only Shrink moves values. A pack has no checksum of a value: its reader must verify what it is given.
package pack

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/durable"
)

var errNoRoom = errors.New("the pack has no free block")

// A Key names a value.
type Key struct {
	Version object.Version
	Chunk   int
}

// A Pack is one file of values. Read may be called at any time, and the other methods only one at a time.
type Pack struct {
	disk *store.Watchdog
	path string

	space space
	// usedBlocks are those of the values that are held.
	usedBlocks int
	// length is the most that the file can be long, in bytes.
	length int64
	// file is open from a change until the next Close.
	file store.File
	// isUnsynced says that the file has changed since its last sync, and isNameUnsynced that its folder has.
	isUnsynced, isNameUnsynced bool

	mu    sync.RWMutex // guards changes to index against Read
	index map[part]run
}

// Length is the most that the file can be long, in bytes.
func (p *Pack) Length() int64 { return p.length }

// Read fills into from the start of a value. It gives up on a disk that hangs.
func (p *Pack) Read(key Key, into []byte) error {
	var first, second [maxExtentBlocks]run
	for {
		runs := p.runsOf(key, first[:0])
		err := p.readRuns(runs, into)
		if slices.Equal(runs, p.runsOf(key, second[:0])) { // or its blocks may have been given to another
			return err
		}
	}
}

// Hangs reports whether a Read that needs the disk would now fail with store.ErrStalled.
func (p *Pack) Hangs() bool { return p.disk.Hangs(p.path) }

// runsOf appends a value's runs, in order.
func (p *Pack) runsOf(key Key, runs []run) []run {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for offset := 0; ; {
		r, ok := p.index[key.part(offset)]
		if !ok {
			return runs
		}
		runs = append(runs, r)
		offset += int(r.blocks)
		if offset >= int(r.valueBlocks) {
			return runs
		}
	}
}

func (p *Pack) readRuns(runs []run, into []byte) error {
	for _, r := range runs {
		bytes := min(len(into), int(r.blocks)*blockBytes)
		if bytes == 0 {
			break
		}
		if err := store.ReadFull(p.disk, p.path, into[:bytes], dataOffset(int(r.first))); err != nil {
			return err
		}
		into = into[bytes:]
	}
	if len(into) > 0 {
		return fs.ErrNotExist
	}
	return nil
}

// Put writes a value in place of any that has its key, and grows the file to maxLength at most. After an error the key has no value.
func (p *Pack) Put(key Key, value []byte, maxLength int64) error {
	p.Delete(key)
	extents, err := p.place(key.part(0), value, Blocks(len(value)), blocksIn(maxLength))
	p.enter(extents)
	return err
}

// place writes some of a value's blocks, from a part on, to free ones below limit. Nothing reads them until they are entered.
func (p *Pack) place(from part, data []byte, valueBlocks, limit int) (extents []extent, err error) {
	err = p.open()
	for len(data) > 0 && err == nil {
		first, blocks := p.space.find(min(Blocks(len(data)), maxExtentBlocks), limit)
		p.length = max(p.length, lengthOf(p.space.end))
		if blocks == 0 {
			err = errNoRoom
			break
		}
		e := extent{part: from, run: run{first: uint32(first), blocks: uint16(blocks), valueBlocks: uint16(valueBlocks)}}
		p.space.add(e)
		extents = append(extents, e)
		bytes := min(len(data), blocks*blockBytes)
		err = p.writeBlocks(data[:bytes], dataOffset(first))
		data = data[bytes:]
		from.offset += uint32(blocks)
	}
	if err != nil {
		for _, e := range extents {
			p.space.remove(e.run)
		}
		return nil, err
	}
	return extents, nil
}

func (p *Pack) enter(extents []extent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range extents {
		p.usedBlocks += int(e.blocks) - int(p.index[e.part].blocks)
		p.index[e.part] = e.run
	}
}

// writeBlocks pads data with zeros to whole blocks. The kernel would first have to read a block that was only partly written.
func (p *Pack) writeBlocks(data []byte, offset int64) error {
	if len(data)%blockBytes != 0 {
		padded := buffer.Get(Blocks(len(data)) * blockBytes)
		defer padded.Release()
		clear(padded.Data[copy(padded.Data, data):])
		data = padded.Data
	}
	p.isUnsynced = true
	_, err := p.file.WriteAt(data, offset)
	return err
}

// Delete frees a value's blocks, if it has any. It touches only memory.
func (p *Pack) Delete(key Key) {
	var few [maxExtentBlocks]run
	runs := p.runsOf(key, few[:0])
	p.mu.Lock()
	defer p.mu.Unlock()
	offset := 0
	for _, r := range runs {
		delete(p.index, key.part(offset))
		p.space.remove(r)
		p.usedBlocks -= int(r.blocks)
		offset += int(r.blocks)
	}
}

// Sync makes every Put and Delete so far outlast a power cut.
func (p *Pack) Sync() error {
	if p.length == 0 || !p.isUnsynced && !p.isNameUnsynced && p.space.changed.count == 0 {
		return nil
	}
	if err := p.open(); err != nil {
		return err
	}
	err := errors.Join(p.writeTables(), store.SyncData(p.file))
	p.isUnsynced = false // a second sync would not write what the first had failed to
	if p.isNameUnsynced {
		nameErr := p.disk.SyncDir(path.Dir(p.path))
		p.isNameUnsynced = nameErr != nil
		err = errors.Join(err, nameErr)
	}
	return err
}

// writeTables leaves any table that it can't write for the next time.
func (p *Pack) writeTables() (err error) {
	table := buffer.Get(blockBytes)
	defer table.Release()
	for group := range p.space.changed.all() {
		encodeTable(table.Data, p.space.groups[group])
		if failure := p.writeBlocks(table.Data, tableOffset(group)); failure != nil {
			err = failure
			continue
		}
		p.space.changed.set(group, false)
	}
	return err
}

// open makes the file afresh if it has gone, or is damaged. The values that it had are then found wrong by their readers.
func (p *Pack) open() (err error) {
	if p.file != nil {
		return nil
	}
	var file store.File
	if p.length > 0 {
		file, err = p.disk.Edit(p.path)
	}
	if p.length == 0 || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || durable.Damaged(err) {
		file, err = p.create()
	}
	if err == nil {
		p.file = file
	}
	return err
}

func (p *Pack) create() (store.File, error) {
	p.isNameUnsynced = true
	_ = p.disk.Remove(p.path) // if anything is left in the way, Create says so
	file, err := p.disk.Create(p.path)
	if err != nil && p.disk.MakeDir(path.Dir(p.path)) == nil {
		return p.disk.Create(p.path)
	}
	return file, err
}

// Close lets go of the file until the next change, which will so notice if it has been taken away. It syncs nothing.
func (p *Pack) Close() {
	if p.file != nil {
		_ = p.file.Close() // Sync has reported what could be lost
		p.file = nil
	}
}
