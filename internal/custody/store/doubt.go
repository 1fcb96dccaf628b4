package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A file is in doubt when it is most likely a failed upload, or was rightly released, but may be all that is left of a version that is wanted.
// It has only the room that the floor doesn't need, and has that before any demand copy, but see ShareWithDemand.

const doubtDir = "in-doubt"

// A doubtedFile is what the floor knows of one.
type doubtedFile struct {
	bytes int64
	// bucket is empty if the file's name is not known.
	bucket string
}

func doubtPath(label Label) string { return doubtDir + "/" + label.String() }

// Doubt moves an upload's file out of the floor, to be among those in doubt. was has its name and version, unless those aren't known.
func (f *Floor) Doubt(was object.Record) error {
	upload := was.Upload
	defer f.lockStripe(upload)()
	c := f.find(upload)
	if c == nil {
		return nil
	}
	if err := f.disk.MakeDir(doubtDir); err != nil {
		return f.faults.note(err)
	}
	// Forget it first, so that a reader who finds the file gone doesn't take that for rot.
	f.set(upload, nil)
	if err := f.disk.Rename(c.path(), doubtPath(c.label)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.set(upload, c)
		return f.faults.note(err)
	}
	if was.Name != "" {
		f.faults.note(f.writeNote(doubtPath(c.label), was))
	}
	bytes := c.bytes.Swap(goneBytes)
	f.chargeInDoubt(c.label, doubtedFile{bytes: bytes, bucket: was.Name.Bucket()})
	f.budget.ReleaseFloor(bytes)
	return f.faults.note(errors.Join(f.disk.SyncDir(doubtDir), f.disk.SyncDir(c.dir())))
}

// InDoubt lists the files that are in doubt, oldest first.
func (f *Floor) InDoubt() []Label {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.SortedFunc(maps.Keys(f.inDoubt), func(a, b Label) int { return cmp.Compare(a.Until, b.Until) })
}

// KeepInDoubt sets aside a file that was in doubt, so that it no longer makes way.
func (f *Floor) KeepInDoubt(label Label) error {
	defer f.lockStripe(label.Upload)()
	if err := f.renameAside(doubtPath(label), label); err != nil {
		return fmt.Errorf("keep %s: %w", doubtPath(label), err)
	}
	_ = f.disk.Rename(doubtPath(label)+noteSuffix, asidePath(label)+noteSuffix) // there may be none
	bytes := f.forgetInDoubt(label)
	f.budget.addFloor(bytes)
	f.mu.Lock()
	f.aside[label] = bytes
	f.mu.Unlock()
	return f.faults.note(errors.Join(f.disk.SyncDir(asideDir), f.disk.SyncDir(doubtDir)))
}

// RemoveInDoubt deletes a file that was in doubt.
func (f *Floor) RemoveInDoubt(label Label) error {
	if err := f.disk.Remove(doubtPath(label)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f.faults.note(err)
	}
	f.forgetInDoubt(label)
	return nil
}

// inOrderOfMakingWay lists the files in doubt so that each is the oldest of the bucket that has most left.
// Otherwise a live stream's segments would soon push out the few files of another bucket.
// Those with no name go last: a publish that a restore gave up is among them, and no rule ever released that.
func (f *Floor) inOrderOfMakingWay() []Label {
	labels := f.InDoubt()
	bucketBytes := map[string]int64{}
	leftAt := make(map[Label]int64, len(labels))
	f.mu.RLock()
	for _, label := range slices.Backward(labels) {
		file := f.inDoubt[label]
		if file.bucket != "" {
			bucketBytes[file.bucket] += file.bytes
		}
		leftAt[label] = bucketBytes[file.bucket]
	}
	f.mu.RUnlock()
	slices.SortStableFunc(labels, func(a, b Label) int { return cmp.Compare(leftAt[b], leftAt[a]) })
	return labels
}

// makeWayInDoubt deletes files in doubt until the floor has its room.
func (f *Floor) makeWayInDoubt() {
	presumed := f.sumPresumed()
	for _, label := range f.inOrderOfMakingWay() {
		if !f.budget.doubtIsInTheWay(presumed) || f.Stalled() {
			return
		}
		_ = f.RemoveInDoubt(label) // the next may do instead
	}
}

// ShareWithDemand deletes those files in doubt that may yield, until they have half of the room that the floor leaves.
// It deletes nothing unless a demand copy has been refused for their sake.
func (f *Floor) ShareWithDemand(mayYield func(Label) bool) {
	shareBytes, isCrowded := f.budget.takeCrowding()
	if !isCrowded || f.sumPresumed() > 0 {
		return
	}
	var keptBytes int64
	for _, label := range slices.Backward(f.inOrderOfMakingWay()) {
		if !mayYield(label) {
			continue
		}
		bytes := f.bytesInDoubt(label)
		if keptBytes+bytes <= shareBytes {
			keptBytes += bytes
		} else if !f.Stalled() {
			_ = f.RemoveInDoubt(label) // the next refusal brings it here again
		}
	}
}

// sumPresumed is what is charged for files whose size could not be read. That keeps new bytes out, but is no reason to delete any.
func (f *Floor) sumPresumed() (sum int64) {
	presumed := f.presumedBytes()
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, c := range f.files {
		if c.bytes.Load() == presumed {
			sum += presumed
		}
	}
	for _, bytes := range f.aside {
		if bytes == presumed {
			sum += presumed
		}
	}
	return sum
}

func (f *Floor) chargeInDoubt(label Label, file doubtedFile) {
	if file.bytes == f.presumedBytes() {
		file.bytes = 0 // see recountInDoubt
	}
	if file.bytes > 0 {
		file.bytes += f.noteFootprint(doubtPath(label))
	}
	f.mu.Lock()
	more := file.bytes - f.inDoubt[label].bytes
	f.inDoubt[label] = file
	f.mu.Unlock()
	f.budget.addInDoubt(more)
}

func (f *Floor) forgetInDoubt(label Label) (bytes int64) {
	_ = f.disk.Remove(doubtPath(label) + noteSuffix) // there may be none
	f.mu.Lock()
	bytes = f.inDoubt[label].bytes
	delete(f.inDoubt, label)
	f.mu.Unlock()
	f.budget.addInDoubt(-bytes)
	return bytes
}

// recountInDoubt is recountAside for these files. One whose size can't be read is charged nothing, or it would make others go.
func (f *Floor) recountInDoubt() {
	known := f.InDoubt()
	if len(known) == 0 && f.doubtListed.Load() {
		return
	}
	names, err := f.disk.List(doubtDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	f.doubtListed.Store(true)
	slices.Sort(names)
	for _, label := range known {
		if _, there := slices.BinarySearch(names, label.String()); !there {
			f.forgetInDoubt(label)
		}
	}
	for _, name := range names {
		if label, ok := parseLabel(name); ok && f.bytesInDoubt(label) == 0 {
			stamp, _ := f.disk.Stat(doubtPath(label))
			f.chargeInDoubt(label, doubtedFile{bytes: f.budget.Footprint(stamp.Bytes), bucket: f.bucketInNote(doubtPath(label))})
		}
	}
}

func (f *Floor) bytesInDoubt(label Label) int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.inDoubt[label].bytes
}
