package trash

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"

	"harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/turn"
)

// A file's name begins with its date, but other boxes ask for it by its upload. So an index on the
// disk leads from one to the other. It is a hash table of pages, which doubles when one is full.
// It is never synced: each start adds what it lacks, and what it finds is looked for in the folder.

const (
	indexPath   = store.TrashIndexDir + "/uploads"
	growingPath = indexPath + ".new"
	pageBytes   = store.BlockBytes
	// A slot has an upload, a date, a size and a Condition, and then a checksum of those.
	slotBytes   = 32
	sinceAt     = 16
	sizeAt      = 24
	conditionAt = 28
	checksumAt  = 29
	// maxPages is 4 GB, for some 80 million files.
	maxPages = 1 << 20
)

var errIndexFull = errors.New("the index of the trash is full")

// A Finding is what is known of a file.
type Finding struct {
	File
	Condition Condition
}

type index struct {
	disk store.Disk
	// using is held across I/O, and guards the rest.
	using turn.Turn
	// pages is zero or a power of two.
	pages int64
	// isWhole says that it has every file, and isBroken that a change to it has failed.
	isWhole, isBroken bool
}

func (x *index) open(disk store.Disk) {
	x.disk = disk
	x.using = turn.New()
	stamp, err := disk.Stat(indexPath)
	x.pages = stamp.Bytes / pageBytes
	x.isBroken = err != nil && !errors.Is(err, fs.ErrNotExist) || bits.OnesCount64(uint64(x.pages)) > 1
}

func encodeSlot(f Finding) []byte {
	slot := make([]byte, slotBytes)
	if f.Condition == Absent {
		return slot
	}
	copy(slot, f.Upload[:])
	binary.BigEndian.PutUint64(slot[sinceAt:], uint64(f.SinceMs))
	binary.BigEndian.PutUint32(slot[sizeAt:], uint32(f.Size))
	slot[conditionAt] = byte(f.Condition)
	copy(slot[checksumAt:], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(slot[:checksumAt])))
	return slot
}

// decodeSlot gives the zero Finding for a slot that is free, or has decayed.
func decodeSlot(slot []byte) Finding {
	f := Finding{Condition: Condition(slot[conditionAt])}
	f.Upload = object.UploadID(slot)
	f.SinceMs = int64(binary.BigEndian.Uint64(slot[sinceAt:]))
	f.Size = int64(binary.BigEndian.Uint32(slot[sizeAt:]))
	if f.Condition == Absent || !bytes.Equal(slot, encodeSlot(f)) {
		return Finding{}
	}
	return f
}

func pageOf(upload object.UploadID, pages int64) int64 {
	return int64(crc32.ChecksumIEEE(upload[:])) % pages
}

func (x *index) readPage(number int64) ([]byte, error) {
	page := make([]byte, pageBytes)
	return page, store.ReadFull(x.disk, indexPath, page, number*pageBytes)
}

// find lists an upload's slots. isSure is false if there may be other files.
func (x *index) find(upload object.UploadID) (found []Finding, isSure bool) {
	defer x.using.Take()()
	if x.pages == 0 || x.isBroken {
		return nil, x.isWhole
	}
	page, err := x.readPage(pageOf(upload, x.pages))
	if err != nil {
		x.fail()
		return nil, false
	}
	for slot := range slices.Chunk(page, slotBytes) {
		if object.UploadID(slot) == upload && decodeSlot(slot).Condition != Absent {
			found = append(found, decodeSlot(slot))
		}
	}
	return found, x.isWhole
}

func (x *index) fail() {
	x.isBroken = true
	x.isWhole = false
}

// put records a file's condition, or with Absent frees its slot.
func (x *index) put(f Finding) {
	defer x.using.Take()()
	if x.isBroken {
		return
	}
	offset, err := x.slotFor(f)
	for offset < 0 && err == nil && f.Condition != Absent {
		err = x.grow()
		if err == nil {
			offset, err = x.slotFor(f)
		}
	}
	if offset >= 0 {
		err = x.write(encodeSlot(f), offset)
	}
	if err != nil {
		x.fail()
	}
}

// slotFor gives the offset of a file's own slot, or else of one that it may take, or else -1.
func (x *index) slotFor(f Finding) (offset int64, _ error) {
	if x.pages == 0 {
		return -1, nil
	}
	number := pageOf(f.Upload, x.pages)
	page, err := x.readPage(number)
	offset = -1
	for at := 0; at < pageBytes && err == nil; at += slotBytes {
		slot := page[at : at+slotBytes]
		if object.UploadID(slot) == f.Upload && decodeSlot(slot).File == f.File {
			return number*pageBytes + int64(at), nil
		}
		// A slot outlasts a file that an operator has taken away, but need not outlast its lifetime.
		hasLapsed := f.SinceMs-int64(binary.BigEndian.Uint64(slot[sinceAt:])) > 2*rules.TrashLifetime.Milliseconds()
		if f.Condition != Absent && (slot[conditionAt] == byte(Absent) || hasLapsed) {
			offset = number*pageBytes + int64(at)
		}
	}
	return offset, err
}

func (x *index) write(slot []byte, offset int64) error {
	out, err := x.disk.Edit(indexPath)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(slot, offset)
	return errors.Join(err, out.Close())
}

// grow doubles the pages. It writes every one, so that no later change needs room on the disk.
func (x *index) grow() error {
	if x.pages >= maxPages {
		return errIndexFull
	}
	out, err := create(x.disk, growingPath)
	if err != nil {
		return err
	}
	pages := max(1, 2*x.pages)
	for number := int64(0); number < pages && err == nil; number++ {
		err = x.writeHalf(out, number, pages)
	}
	err = errors.Join(err, out.Close())
	if err == nil {
		err = x.disk.Rename(growingPath, indexPath)
	}
	if err != nil {
		return errors.Join(err, x.disk.Remove(growingPath))
	}
	x.pages = pages
	return nil
}

// writeHalf writes one page of a table that has twice as many.
func (x *index) writeHalf(out store.File, number, pages int64) (err error) {
	page := make([]byte, pageBytes)
	if x.pages > 0 {
		page, err = x.readPage(number % x.pages)
	}
	for slot := range slices.Chunk(page, slotBytes) {
		if pageOf(object.UploadID(slot), pages) != number {
			clear(slot)
		}
	}
	if err == nil {
		_, err = out.WriteAt(page, number*pageBytes)
	}
	return err
}

// create makes a file in store.TrashIndexDir, and the folder if there is none.
func create(disk store.Disk, path string) (store.File, error) {
	out, err := disk.Create(path)
	if err != nil && disk.MakeDir(store.TrashIndexDir) == nil {
		return disk.Create(path)
	}
	return out, err
}
