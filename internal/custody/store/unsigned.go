package store

import (
	"cmp"
	"crypto/md5"
	"errors"
	"io"
	"io/fs"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A file from before data format 4 has no intent. If the ledger has no record of it either, only
// its bytes can say what it is.

// Describe reads an upload's file, and gives it a record with what it has now, and with its name if
// that is known.
func (f *Floor) Describe(upload object.UploadID) (object.Record, error) {
	c := f.find(upload)
	if !c.exists() {
		return object.Record{}, ErrAbsent
	}
	stamp, err := f.disk.Stat(c.path())
	if err != nil {
		return object.Record{}, err
	}
	in := pathReader{disk: f.disk, path: c.path()}
	hashes, err := hashFile(in, stamp.Bytes)
	if err != nil {
		return object.Record{}, err
	}
	digest := md5.New()
	if _, err := io.Copy(digest, io.NewSectionReader(in, 0, stamp.Bytes)); err != nil {
		return object.Record{}, err
	}
	rec := object.Record{Name: f.sidecars.get(upload).Name, Upload: upload, Size: stamp.Bytes, Root: hashes.Root()}
	rec.MD5 = [md5.Size]byte(digest.Sum(nil))
	return rec, nil
}

// ForgetIfMissing gives up an upload's file if it is not there. That may be another than the caller has just missed.
// It removes nothing, so a file that was only out of sight is found at the next start.
func (f *Floor) ForgetIfMissing(upload object.UploadID) {
	defer f.locks.lock(upload)()
	c := f.find(upload)
	if !c.exists() {
		return
	}
	_, err := f.disk.Stat(c.path())
	if errors.Is(err, fs.ErrNotExist) {
		f.forget(upload)
	}
}

// Relabel makes an upload's file that of another upload, durably, if it has that one's bytes. It
// replaces any copy of that.
func (f *Floor) Relabel(upload object.UploadID, as Label, rec object.Record) error {
	defer f.locks.lock(upload)()
	if upload != as.Upload {
		defer f.locks.lock(as.Upload)() // nothing else takes two, and calls of this don't overlap
	}
	was := f.find(upload)
	if !was.exists() {
		return ErrAbsent
	}
	isMoved, err := f.moveInVerified(was.path(), as, rec)
	if isMoved && upload != as.Upload {
		f.forget(upload)
		f.sidecars.drop(upload)
	}
	return err
}

// moveInVerified makes a file an upload's copy, if it has the version's bytes. It needs that
// upload's lock.
func (f *Floor) moveInVerified(path string, as Label, rec object.Record) (isMoved bool, _ error) {
	stamp, hashes, err := f.hashAt(path, rec)
	if err != nil {
		return false, err
	}
	c := f.newFile(as, stamp, f.budget.Footprint(rec.Size))
	if old := f.find(as.Upload); old.exists() {
		c.setLabel(old.label())
	}
	err = f.moveIn(path, c)
	if errors.Is(err, fs.ErrNotExist) { // its owner has removed it meanwhile, so the disk is sound
		return false, err
	}
	if err != nil {
		return false, f.faults.note(err)
	}
	f.budget.addFloor(c.charged())
	err = f.faults.note(f.enter(c, f.disk.SyncDir(c.dir())))
	f.rememberHashes(c.upload, hashes, rec.Root)
	return true, err
}

// nameSuffix ends the name of the small file in which data format 3 noted "VERSION NAME" of the one
// beside it.
const nameSuffix = ".name"

// takeInFormerFolders moves into the floor the files that data format 3 kept apart for want of
// proof. Their new labels have no history span, so that no position in the ledger can pass for one.
func (f *Floor) takeInFormerFolders() (err error) {
	for i, dir := range []string{"set-aside", "in-doubt"} {
		names, unlisted := f.disk.List(dir)
		if unlisted == nil {
			unlisted = f.takeIn(dir, names, uint64(i))
		}
		if !errors.Is(unlisted, fs.ErrNotExist) {
			err = errors.Join(err, unlisted)
		}
	}
	return err
}

// takeIn empties one such folder, and removes it. until keeps its files' labels apart from the
// other's.
func (f *Floor) takeIn(dir string, names []string, until uint64) error {
	if err := f.keepFormerNames(dir, names); err != nil {
		return err
	}
	var moved []string
	for _, name := range names {
		was, isLabel := parseLabel(name)
		c := file{upload: was.Upload, position: cmp.Or(was.Version, was.Since), until: until}
		_, err := f.disk.Stat(c.path())
		if isLabel && errors.Is(err, fs.ErrNotExist) && f.faults.note(f.moveIn(dir+"/"+name, c)) == nil {
			f.admit(c.label(), f.disk.sight(c.path()), false)
			moved = append(moved, name)
		}
	}
	if err := errors.Join(f.disk.SyncDir(floorDir), f.disk.SyncDir(encodedDir), f.disk.SyncDir(dir)); err != nil {
		return err
	}
	for _, name := range moved {
		_ = f.disk.Remove(dir + "/" + name + nameSuffix) // there may be none
	}
	left, err := f.disk.List(dir)
	if err == nil && len(left) == 0 {
		return f.disk.Remove(dir)
	}
	return err
}

// keepFormerNames copies the names that were noted in a folder to sidecars.
func (f *Floor) keepFormerNames(dir string, names []string) error {
	var sidecars []sidecar
	for _, name := range names {
		noted, isNote := strings.CutSuffix(name, nameSuffix)
		label, isLabel := parseLabel(noted)
		if !isNote || !isLabel {
			continue
		}
		stamp, _ := f.disk.Stat(dir + "/" + name)
		const longestNoteBytes = 2 * object.MaxKeyBytes
		note := make([]byte, min(stamp.Bytes, longestNoteBytes))
		if ReadFull(f.disk, dir+"/"+name, note, 0) == nil {
			_, published, _ := strings.Cut(strings.TrimSuffix(string(note), "\n"), " ")
			s := f.sidecars.get(label.Upload)
			s.Name = object.Name(published)
			sidecars = append(sidecars, s)
		}
	}
	if len(sidecars) == 0 {
		return nil
	}
	return f.sidecars.put(sidecars...)
}
