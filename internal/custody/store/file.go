package store

import (
	"hash/maphash"
	"math"

	"harborline.example/tidewater/internal/object"
)

// A file is what was known of one floor copy at some moment. The zero file is none.
// It takes 64 bytes, and has no pointer for the collector to follow.
type file struct {
	// These are its Label. position is its Version or its Since.
	upload           object.UploadID
	position         object.Version
	until, historyID uint64
	// chargedBytes is what it is charged to the budget: see footprintOf.
	chargedBytes uint32
	// stamp is a hash of its Stamp when it was last hashed, or first found.
	stamp uint32
	// generation tells a repaired copy from the one before, so that a reader of the old can't condemn the new.
	generation uint32
	// sidecar is written before the file is present.
	sidecar slot
	flags   flags
}

type flags uint8

const (
	present flags = 1 << iota
	// committed says that position is a version.
	committed
	// rotten is final.
	rotten
	// unreadable lasts until the file is next read whole: a wrong permission or an unmounted volume
	// may strike all three copies at once, and leave none to repair from.
	unreadable
	// unreported goes with unreadable until the hook for rot has heard of that.
	unreported
)

func (f *Floor) newFile(l Label, stamp Stamp, chargedBytes int64) file {
	c := file{upload: l.Upload, stamp: f.hashOf(stamp), generation: f.generations.Add(1), flags: present}
	c.setLabel(l)
	c.charge(chargedBytes)
	return c
}

func (f *Floor) hashOf(stamp Stamp) uint32 { return uint32(maphash.Comparable(f.index.seed, stamp)) }

func (c *file) setLabel(l Label) {
	c.position = l.Since
	if l.Version != 0 {
		c.position = l.Version
	}
	c.mark(committed, l.Version != 0)
	c.until = l.Until
	c.historyID = l.HistoryID
}

func (c *file) mark(which flags, isSet bool) {
	c.flags &^= which
	if isSet {
		c.flags |= which
	}
}

// charge stops at 4 GiB, which is far more than any copy has.
func (c *file) charge(bytes int64) { c.chargedBytes = uint32(min(bytes, math.MaxUint32)) }

func (c file) charged() int64 { return int64(c.chargedBytes) }

func (c file) is(anyOf flags) bool { return c.flags&anyOf != 0 }

func (c file) exists() bool { return c.is(present) }

func (c file) condemned() bool { return c.is(rotten | unreadable) }

func (c file) label() Label {
	if c.is(committed) {
		return Label{Upload: c.upload, Version: c.position, HistoryID: c.historyID}
	}
	return Label{Upload: c.upload, Since: c.position, Until: c.until, HistoryID: c.historyID}
}

func (c file) path() string { return c.dir() + "/" + c.label().String() }

func (c file) dir() string {
	if c.upload.IsEncoded() {
		return encodedDir
	}
	return floorDir
}

func (f *Floor) find(upload object.UploadID) file { return f.index.get(upload) }

// swap makes a file, or none, an upload's. It returns the one that was.
func (f *Floor) swap(upload object.UploadID, c file) (old file) {
	f.index.edit(upload, func(e file) file {
		old = e
		c.sidecar = e.sidecar
		return c
	})
	if !c.exists() {
		f.hashed.remove(upload)
	}
	return old
}

// amend changes what is known of a file, and reports whether that is still its upload's. change must not block.
func (f *Floor) amend(c file, change func(*file)) (isCurrent bool) {
	f.index.edit(c.upload, func(e file) file {
		isCurrent = e.exists() && e.generation == c.generation
		if isCurrent {
			change(&e)
		}
		return e
	})
	return isCurrent
}

// recharge changes a file's charge if that is still what it was, and reports whether it did.
func (f *Floor) recharge(c file, fromBytes, toBytes int64) (isDone bool) {
	f.amend(c, func(c *file) {
		isDone = c.charged() == fromBytes
		if isDone {
			c.charge(toBytes)
		}
	})
	if isDone {
		f.budget.addFloor(toBytes)
		f.budget.addFloor(-fromBytes)
	}
	return isDone
}
