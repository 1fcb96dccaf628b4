package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A file is set aside when nothing counts it as a floor copy, and nothing shows that it may be deleted. It stays
// charged to the budget until the operator removes it, or the ledger turns out to have something to say of it.

const (
	asideDir = "set-aside"
	// noteSuffix ends the name of the small file that says which object the one beside it was.
	noteSuffix = ".name"
	// noteHeadBytes of one hold its version and its bucket.
	noteHeadBytes = 128
)

func asidePath(label Label) string { return asideDir + "/" + label.String() }

// SetAside moves an upload's file out of the floor. was has its name and version, unless those aren't known.
func (f *Floor) SetAside(was object.Record) error {
	defer f.lockStripe(was.Upload)()
	c := f.find(was.Upload)
	if c == nil {
		return nil
	}
	// Forget it first, so that a reader who finds the file gone doesn't take that for rot.
	f.set(was.Upload, nil)
	if err := f.moveAside(c); errors.Is(err, fs.ErrNotExist) {
		f.budget.ReleaseFloor(c.bytes.Swap(goneBytes))
		return nil
	} else if err != nil {
		f.set(was.Upload, c)
		return f.faults.note(err)
	}
	if was.Name != "" {
		f.faults.note(f.writeNote(asidePath(c.label), was))
		f.weighAsideLocked(c.label)
	}
	f.faults.note(f.disk.SyncDir(asideDir))
	return nil
}

// moveAside takes a file that is charged to the budget, and is not among the floor copies.
func (f *Floor) moveAside(c *file) error {
	if err := f.renameAside(c.path(), c.label); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aside[c.label] = max(0, c.bytes.Swap(goneBytes))
	return nil
}

func (f *Floor) renameAside(path string, label Label) error {
	if err := f.disk.MakeDir(asideDir); err != nil {
		return err
	}
	f.mu.RLock()
	_, taken := f.aside[label]
	f.mu.RUnlock()
	if taken { // and that one may be the better
		return fmt.Errorf("set %s aside: there is a file of that name already", label)
	}
	return f.disk.Rename(path, asidePath(label))
}

func (f *Floor) writeNote(beside string, was object.Record) error {
	out, err := f.disk.Create(beside + noteSuffix)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(fmt.Appendf(nil, "%d %s\n", was.Version, was.Name), 0)
	return errors.Join(err, out.Sync(), out.Close())
}

// noteFootprint is the room that a file's note takes, which is as much again for a small file. It is zero if there is none.
func (f *Floor) noteFootprint(beside string) int64 {
	stamp, err := f.disk.Stat(beside + noteSuffix)
	if err != nil {
		return 0
	}
	return f.budget.Footprint(stamp.Bytes)
}

// bucketInNote is the bucket that writeNote named, or is empty if there is no note that can be read.
func (f *Floor) bucketInNote(beside string) string {
	stamp, err := f.disk.Stat(beside + noteSuffix)
	if err != nil {
		return ""
	}
	note := make([]byte, min(stamp.Bytes, noteHeadBytes))
	if openAndRead(f.disk, beside+noteSuffix, note, 0) != nil {
		return ""
	}
	_, name, _ := strings.Cut(string(note), " ")
	return object.Name(name).Bucket()
}

// Aside lists the files that are set aside, in no order.
func (f *Floor) Aside() []Label {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Keys(f.aside))
}

// CountAside is how many there are.
func (f *Floor) CountAside() int {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return len(f.aside)
}

// RemoveAside deletes a file that was set aside.
func (f *Floor) RemoveAside(label Label) error {
	if err := f.disk.Remove(asidePath(label)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f.faults.note(err)
	}
	f.forgetAside(label)
	return nil
}

func (f *Floor) forgetAside(label Label) {
	_ = f.disk.Remove(asidePath(label) + noteSuffix) // there may be none
	f.mu.Lock()
	bytes := f.aside[label]
	delete(f.aside, label)
	f.mu.Unlock()
	f.budget.ReleaseFloor(bytes)
}

// Reinstate makes a file that was set aside the floor copy of its version, if it hashes right. If
// the box has another that does, this one is deleted. If neither does, both stay as they are. as is its label from now on.
func (f *Floor) Reinstate(label, as Label, rec object.Record) error {
	defer f.lockStripe(rec.Upload)()
	old := f.find(rec.Upload)
	if old != nil && f.Verify(rec) == nil {
		return f.RemoveAside(label)
	}
	stamp, hashes, err := f.hashAt(asidePath(label), rec)
	if err != nil {
		return fmt.Errorf("read %s: %w", asidePath(label), err)
	}
	c := &file{label: as}
	if old != nil {
		c.label = old.label
	}
	c.bytes.Store(f.budget.Footprint(rec.Size))
	c.remember(stamp, hashes, rec.Root)
	if err := f.moveIn(asidePath(label), c); err != nil {
		return f.faults.note(err)
	}
	err = f.faults.note(f.disk.SyncDir(c.dir()))
	c.unreadable.Store(err != nil) // until it is synced, it vouches for nothing
	f.budget.addFloor(c.bytes.Load())
	f.set(rec.Upload, c)
	f.forgetAside(label)
	if old != nil {
		f.budget.ReleaseFloor(old.bytes.Swap(goneBytes))
	}
	return err
}

// recountAside charges the budget with what is in the folder: what earlier runs set aside, less what the operator has removed.
// A folder that can't be read keeps no box from starting, and is counted once it can be.
func (f *Floor) recountAside() {
	known := f.Aside()
	if len(known) == 0 && f.asideListed.Load() {
		return
	}
	names, err := f.disk.List(asideDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	f.asideListed.Store(true)
	slices.Sort(names)
	for _, label := range known {
		if _, there := slices.BinarySearch(names, label.String()); !there {
			f.forgetAside(label)
		}
	}
	for _, name := range names {
		if label, ok := parseLabel(name); ok && !f.isWeighedAside(label) {
			f.weighAside(label)
		}
	}
}

// isWeighedAside reports whether a file is charged its own size.
func (f *Floor) isWeighedAside(label Label) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	bytes, known := f.aside[label]
	return known && bytes != f.presumedBytes()
}

func (f *Floor) weighAside(label Label) {
	defer f.lockStripe(label.Upload)() // or one that is on its way into the folder would be charged twice
	f.weighAsideLocked(label)
}

// weighAsideLocked needs the upload's stripe.
func (f *Floor) weighAsideLocked(label Label) {
	stamp, err := f.disk.Stat(asidePath(label))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	bytes := f.footprintOf(stamp, err)
	if bytes != f.presumedBytes() {
		bytes += f.noteFootprint(asidePath(label))
	}
	f.mu.Lock()
	charged := f.aside[label]
	f.aside[label] = bytes
	f.mu.Unlock()
	f.budget.addFloor(bytes - charged)
}
