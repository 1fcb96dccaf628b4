package keep

import (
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

// A rule may release what its operator meant to keep: after a restore from images of disks, nothing shows that the rule had been lifted.
// So those bytes are held under released/, each file with a note of what it was. Nothing reads them but an operator.

const (
	heldDir    = "released"
	noteSuffix = ".txt"
	// noteBytes is the most that a note has, and what it is charged.
	noteBytes = store.BlockBytes
	// HoldFor is how long they are held, by the ledger's time, if nothing needs their room.
	HoldFor = 30 * 24 * time.Hour
)

type heldFile struct {
	upload object.UploadID
	size   int64
	// sinceMs is the ledger's time at the release.
	sinceMs int64
	hasNote bool
}

func (h heldFile) name() string { return fmt.Sprintf("%d-%s", h.sinceMs, fileName(h.upload, h.size)) }

func (h heldFile) path() string { return heldDir + "/" + h.name() }

func (s *Shelf) chargeOf(h heldFile) int64 {
	if h.hasNote {
		return s.budget.Footprint(h.size) + noteBytes
	}
	return s.budget.Footprint(h.size)
}

func (s *Shelf) loadHeld() {
	names, _ := s.disk.List(heldDir)
	slices.Sort(names)
	has := func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return isListed
	}
	var found []heldFile
	for _, name := range names {
		since, rest, _ := strings.Cut(name, "-")
		upload, size, ok := parseFileName(rest)
		h := heldFile{upload: upload, size: size, hasNote: has(name + noteSuffix)}
		h.sinceMs, _ = strconv.ParseInt(since, 10, 64)
		file, isNote := strings.CutSuffix(name, noteSuffix)
		if ok && h.name() == name {
			found = append(found, h)
			s.budget.AddKept(s.chargeOf(h))
		} else if isNote && !has(file) {
			s.removeFile(heldDir + "/" + name)
		}
	}
	slices.SortFunc(found, func(a, b heldFile) int { return cmp.Compare(a.sinceMs, b.sinceMs) })
	for _, h := range found {
		s.addHeld(h)
	}
}

func (s *Shelf) addHeld(h heldFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := sort.Search(len(s.held), func(i int) bool { return s.held[i].sinceMs > h.sinceMs })
	s.held = slices.Insert(s.held, place, h)
	s.isHeld[h.upload] = true
	s.heldBytes += s.chargeOf(h)
}

func (s *Shelf) holds(upload object.UploadID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isHeld[upload]
}

// hold moves a kept copy under released/, if there is one. was has only its Upload, if the record is not known.
func (s *Shelf) hold(was object.Record, nowMs int64) {
	defer s.lockFiles()()
	c, found := s.look(was.Upload)
	h := heldFile{upload: was.Upload, size: c.size, sinceMs: nowMs}
	rename := func(to string) error { return s.disk.Rename(c.path(was.Upload), to) }
	if !found {
		return
	}
	err := s.moveToHeld(h, noteOf(was), rename)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		s.forget(was.Upload)
		s.budget.AddKept(-s.budget.Footprint(c.size))
	}
}

// holdFloorCopy is hold for a version of which the box has a floor copy. One with no bytes to be had is removed.
func (s *Shelf) holdFloorCopy(floor *store.Floor, was object.Record, nowMs int64) error {
	size, err := floor.Size(was.Upload)
	isMissing := errors.Is(err, store.ErrAbsent) || errors.Is(err, fs.ErrNotExist)
	if isMissing || floor.Corrupt(was) || err == nil && size == 0 || s.holds(was.Upload) {
		return floor.Remove(was.Upload)
	}
	if err != nil {
		return err
	}
	defer s.lockFiles()()
	h := heldFile{upload: was.Upload, size: size, sinceMs: nowMs}
	return s.moveToHeld(h, noteOf(was), func(to string) error { return floor.MoveOut(was.Upload, to) })
}

// moveToHeld needs the files locked. It charges for the file, and syncs nothing, since a rule may release a thousand versions a second.
func (s *Shelf) moveToHeld(h heldFile, note []byte, rename renamer) error {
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
	s.addHeld(h)
	return nil
}

// noteOf has whatever is known of a version, and is empty if its name is not.
func noteOf(was object.Record) []byte {
	if was.Name == "" {
		return nil
	}
	note := fmt.Appendf(nil, "name: %s\n", was.Name)
	if was.Version != 0 {
		note = fmt.Appendf(note, "version: %d\n", was.Version)
	}
	if was.PublishedUnixMs != 0 {
		note = fmt.Appendf(note, "published: %s\n", time.UnixMilli(was.PublishedUnixMs).UTC().Format(time.RFC3339))
	}
	return fmt.Appendf(note, "content-type: %s\n", was.ContentType)
}

func (s *Shelf) writeNote(h heldFile, note []byte) error {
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

// shareWithDemand holds them to half of the room that is to spare. A live stream would otherwise take it all from demand copies.
func (s *Shelf) shareWithDemand() {
	spare := s.room()
	held := spare - s.budget.KeptRoom()
	s.dropHeld(held - spare/2)
}

// dropHeld deletes the oldest until so many bytes are free, and returns how many are.
func (s *Shelf) dropHeld(need int64) (freed int64) {
	for freed < need && s.budget.IsExact() {
		bytes := s.dropOldestIf(func(heldFile) bool { return true })
		if bytes == 0 {
			break
		}
		freed += bytes
	}
	return freed
}

// dropOldestIf returns the room that it has freed.
func (s *Shelf) dropOldestIf(isDue func(heldFile) bool) (freed int64) {
	defer s.lockFiles()()
	s.mu.Lock()
	held := s.held
	s.mu.Unlock()
	if len(held) == 0 || !isDue(held[0]) {
		return 0
	}
	oldest := held[0]
	if !s.removeFile(oldest.path()) || !s.removeFile(oldest.path()+noteSuffix) {
		return 0
	}
	freed = s.chargeOf(oldest)
	s.budget.AddKept(-freed)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = s.held[1:]
	delete(s.isHeld, oldest.upload)
	s.heldBytes -= freed
	return freed
}
