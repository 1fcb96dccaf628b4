package keep

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// A rule may erase what its operator meant to keep: after a restore from images of disks, nothing
// shows that the rule had been lifted. So those bytes stay in the trash, under released/, each file
// with a note of what it was. They are served to nobody.

const (
	trashDir   = "released"
	noteSuffix = ".txt"
	// noteBytes is the most that a note has, and what it is charged.
	noteBytes = store.BlockBytes
)

type trashFile struct {
	upload object.UploadID
	size   int64
	// sinceMs is the ledger's time at the erasure.
	sinceMs int64
	hasNote bool
}

func (h trashFile) name() string { return fmt.Sprintf("%d-%s", h.sinceMs, fileName(h.upload, h.size)) }

func (h trashFile) path() string { return trashDir + "/" + h.name() }

func (s *Shelf) chargeOf(h trashFile) int64 {
	if h.hasNote {
		return s.budget.Footprint(h.size) + noteBytes
	}
	return s.budget.Footprint(h.size)
}

func (s *Shelf) loadTrash() {
	names, _ := store.ListAtStart(s.disk, trashDir)
	slices.Sort(names)
	has := func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return isListed
	}
	var found []trashFile
	for _, name := range names {
		since, rest, _ := strings.Cut(name, "-")
		upload, size, ok := parseFileName(rest)
		h := trashFile{upload: upload, size: size, hasNote: has(name + noteSuffix)}
		h.sinceMs, _ = strconv.ParseInt(since, 10, 64)
		file, isNote := strings.CutSuffix(name, noteSuffix)
		if ok && h.name() == name {
			found = append(found, h)
			s.budget.AddKept(s.chargeOf(h))
		} else if isNote && !has(file) {
			s.removeFile(trashDir + "/" + name)
		}
	}
	slices.SortFunc(found, func(a, b trashFile) int { return cmp.Compare(a.sinceMs, b.sinceMs) })
	for _, h := range found {
		if h.hasNote {
			s.addTrash(h, sound) // until the scrub has read it
		} else {
			s.addTrash(h, unexplained)
		}
	}
}

func (s *Shelf) addTrash(h trashFile, c condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := sort.Search(len(s.trash), func(i int) bool { return s.trash[i].sinceMs > h.sinceMs })
	s.trash = slices.Insert(s.trash, place, h)
	s.findings[h.upload] = append(s.findings[h.upload], finding{sinceMs: h.sinceMs, condition: c})
	s.budget.MarkTrash(s.chargeOf(h))
}

func (s *Shelf) hasTrash(upload object.UploadID) bool { return s.conditionOf(upload) != notInTrash }

// moveCopyToTrash moves a kept copy under released/, if there is one.
func (s *Shelf) moveCopyToTrash(upload object.UploadID, note []byte, nowMs int64) {
	defer s.lockFiles()()
	defer s.beginMove(upload)()
	c, found := s.look(upload)
	h := trashFile{upload: upload, size: c.size, sinceMs: nowMs}
	rename := func(to string) error { return s.disk.Rename(c.path(upload), to) }
	if !found {
		return
	}
	err := s.moveToTrash(h, note, sound, rename)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		s.forget(upload)
		s.budget.AddKept(-s.budget.Footprint(c.size))
	}
}

// trashFloorCopy is moveCopyToTrash for a version of which the box has a floor copy. If that has
// several files, any may be the good one.
func (s *Shelf) trashFloorCopy(floor *store.Floor, was object.Record, note []byte, nowMs int64) error {
	for {
		_, hasFile := floor.Label(was.Upload)
		if !hasFile {
			return nil
		}
		err := s.trashFloorFile(floor, was, note, nowMs)
		if err != nil {
			return err
		}
	}
}

// trashFloorFile trashes the file that is in use, or removes it if it has no bytes to be had.
func (s *Shelf) trashFloorFile(floor *store.Floor, was object.Record, note []byte, nowMs int64) error {
	size, err := floor.Size(was.Upload)
	if floor.Corrupt(was) || err == nil && size == 0 || err != nil && isMissing(floor, was.Upload) {
		return floor.RemoveOne(was.Upload)
	}
	if err != nil && was.Size == 0 {
		return err
	}
	if err != nil {
		size = was.Size
	}
	defer s.lockFiles()()
	h := trashFile{upload: was.Upload, size: size, sinceMs: nowMs}
	return s.moveToTrash(h, note, sound, func(to string) error { return floor.MoveOut(was.Upload, to) })
}

// moveToTrash needs the files locked. It charges for the file, and syncs nothing, since a rule may
// erase a thousand versions a second. atBest is what is known of its bytes.
func (s *Shelf) moveToTrash(h trashFile, note []byte, atBest condition, rename renamer) error {
	for s.hasTrashName(h) { // a box may have had both a floor copy and a kept one, and either may be the good one
		h.sinceMs++
	}
	err := s.moveTo(h.path(), rename)
	if err != nil {
		return err
	}
	s.budget.AddKept(s.budget.Footprint(h.size))
	h.hasNote = len(note) > 0
	if h.hasNote {
		s.budget.AddKept(noteBytes)
		_ = s.writeNote(h, note) // the bytes are worth holding without it
	}
	s.addTrash(h, min(atBest, conditionBy(note)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.newlyTrashed) < maxSoon {
		s.newlyTrashed = append(s.newlyTrashed, h)
	}
	return nil
}

func (s *Shelf) hasTrashName(h trashFile) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.findings[h.upload], h.isSubjectOf)
}

// isByRule reports whether a note is of a version that a rule is known to have erased. Only those
// have a date.
func isByRule(note []byte) bool { return bytes.Contains(note, []byte("\npublished: ")) }

// clearedLine ends the note of a file whose erasure its holder missed, if the ledger shows that much.
const clearedLine = "erased: not by a publisher\n"

func isCleared(note []byte) bool { return bytes.HasSuffix(note, []byte("\n"+clearedLine)) }

// asCleared adds that line to a note, which may be empty.
func asCleared(note []byte) []byte {
	return []byte(cmp.Or(string(note), "name: \n") + clearedLine)
}

// noteOf has whatever is known of a version, and is empty if its name is not.
func noteOf(was object.Record) []byte {
	if was.Name == "" {
		return nil
	}
	note := fmt.Appendf(nil, "name: %s\n", was.Name.Printable())
	if was.Version != 0 {
		note = fmt.Appendf(note, "version: %d\n", was.Version)
	}
	if was.PublishedUnixMs != 0 {
		note = fmt.Appendf(note, "published: %s\n", time.UnixMilli(was.PublishedUnixMs).UTC().Format(time.RFC3339))
	}
	if was.Root != (object.Hash{}) {
		note = fmt.Appendf(note, "root: %x\n", was.Root[:])
	}
	return fmt.Appendf(note, "content-type: %s\n", was.ContentType)
}

func (s *Shelf) writeNote(h trashFile, note []byte) error {
	out, err := s.disk.Create(h.path() + noteSuffix)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(note[:min(len(note), noteBytes)], 0)
	s.mu.Lock()
	s.unsynced = append(s.unsynced, h.path()+noteSuffix)
	s.mu.Unlock()
	return errors.Join(err, out.Close())
}

// syncNotes syncs the latest notes together, so that they share the file system's commits.
func (s *Shelf) syncNotes() {
	s.mu.Lock()
	paths := s.unsynced
	s.unsynced = nil
	s.mu.Unlock()
	var syncs errgroup.Group
	syncs.SetLimit(maxFetching)
	for _, path := range paths {
		syncs.Go(func() error {
			note, err := s.disk.Edit(path)
			if err != nil {
				return err
			}
			return errors.Join(note.Sync(), note.Close())
		})
	}
	_ = syncs.Wait() // the bytes are worth holding without them
}

func (s *Shelf) trashSize() int64 { return s.budget.Trash() }
