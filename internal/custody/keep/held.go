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

// A rule may release what its operator meant to keep: after a restore from images of disks, nothing shows that the rule had been lifted.
// So those bytes are held under released/, each file with a note of what it was. They are served to nobody.

const (
	heldDir    = "released"
	noteSuffix = ".txt"
	// noteBytes is the most that a note has, and what it is charged.
	noteBytes = store.BlockBytes
	// HoldFor is how long they are held, by the ledger's time, if nothing needs their room.
	HoldFor = 30 * 24 * time.Hour
	// ShortageGrace is how long they may have more than their share. It is time to empty a file system, or to correct a mistyped limit.
	ShortageGrace = time.Hour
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
	names, _ := store.ListAtStart(s.disk, heldDir)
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
		if h.hasNote {
			s.addHeld(h, sound) // until the scrub has read it
		} else {
			s.addHeld(h, unexplained)
		}
	}
}

func (s *Shelf) addHeld(h heldFile, c condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := sort.Search(len(s.held), func(i int) bool { return s.held[i].sinceMs > h.sinceMs })
	s.held = slices.Insert(s.held, place, h)
	s.findings[h.upload] = append(s.findings[h.upload], finding{sinceMs: h.sinceMs, condition: c})
	s.budget.MarkHeld(s.chargeOf(h))
}

func (s *Shelf) holds(upload object.UploadID) bool { return s.conditionOf(upload) != notHeld }

// hold moves a kept copy under released/, if there is one. was has only its Upload, if the record is not known.
func (s *Shelf) hold(was object.Record, nowMs int64) {
	defer s.lockFiles()()
	c, found := s.look(was.Upload)
	h := heldFile{upload: was.Upload, size: c.size, sinceMs: nowMs}
	rename := func(to string) error { return s.disk.Rename(c.path(was.Upload), to) }
	if !found {
		return
	}
	err := s.moveToHeld(h, noteOf(was), sound, rename)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		s.forget(was.Upload)
		s.budget.AddKept(-s.budget.Footprint(c.size))
	}
}

// holdFloorCopy is hold for a version of which the box has a floor copy. If that has several files, any may be the good one.
func (s *Shelf) holdFloorCopy(floor *store.Floor, was object.Record, nowMs int64) error {
	for {
		_, hasFile := floor.Label(was.Upload)
		if !hasFile {
			return nil
		}
		err := s.holdFloorFile(floor, was, nowMs)
		if err != nil {
			return err
		}
	}
}

// holdFloorFile holds the file that is in use, or removes it if it has no bytes to be had.
func (s *Shelf) holdFloorFile(floor *store.Floor, was object.Record, nowMs int64) error {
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
	h := heldFile{upload: was.Upload, size: size, sinceMs: nowMs}
	return s.moveToHeld(h, noteOf(was), sound, func(to string) error { return floor.MoveOut(was.Upload, to) })
}

// moveToHeld needs the files locked. It charges for the file, and syncs nothing, since a rule may release a thousand versions a second.
// atBest is what is known of its bytes.
func (s *Shelf) moveToHeld(h heldFile, note []byte, atBest condition, rename renamer) error {
	for s.hasHeldName(h) { // a box may have had both a floor copy and a kept one, and either may be the good one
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
	s.addHeld(h, min(atBest, conditionBy(note)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.newlyHeld) < maxSoon {
		s.newlyHeld = append(s.newlyHeld, h)
	}
	return nil
}

func (s *Shelf) hasHeldName(h heldFile) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.findings[h.upload], h.isSubjectOf)
}

// isByRule reports whether a note is of a version that a rule is known to have released. Only those have a date.
func isByRule(note []byte) bool { return bytes.Contains(note, []byte("\npublished: ")) }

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
	if was.Root != (object.Hash{}) {
		note = fmt.Appendf(note, "root: %x\n", was.Root[:])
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

// A heldShare is what shareWithDemand remembers: when held files were last within their share, and the bytes that they then had.
type heldShare struct {
	at    time.Time
	bytes int64
}

// shareWithDemand holds them to half of the room that is to spare. A live stream would otherwise take it all from demand copies.
// When that room shrinks they stop growing at once, but give way only once the shortage has lasted.
func (s *Shelf) shareWithDemand(last *heldShare) {
	var share, allowed int64
	s.dropHeld(func(room store.SettledRoom) int64 {
		share = (s.heldSize() + room.Kept) / 2
		allowed = share
		if time.Since(last.at) < ShortageGrace {
			allowed = max(share, last.bytes)
		}
		return s.heldSize() - allowed
	})
	if left := min(s.heldSize(), allowed); left <= share {
		*last = heldShare{at: time.Now(), bytes: left}
	}
}

func (s *Shelf) heldSize() int64 { return s.budget.Held() }

// dropHeld deletes the oldest until a shortage is made up, and returns the bytes that it has freed. Nothing else deletes them for room.
// The shortage is worked out from the settled room, since an open upload may yet be aborted.
func (s *Shelf) dropHeld(shortageIn func(store.SettledRoom) int64) (freed int64) {
	need := shortageIn(s.budget.SettledRoom())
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
	return s.dropHeldAt(0, held[0])
}

// dropHeldOf deletes those of an upload's held files that are in a condition, or a worse one.
func (s *Shelf) dropHeldOf(upload object.UploadID, upTo condition) {
	if !s.holds(upload) {
		return
	}
	defer s.lockFiles()()
	s.mu.Lock()
	findings := slices.Clone(s.findings[upload])
	s.mu.Unlock()
	for _, f := range findings {
		if f.condition > upTo {
			continue
		}
		s.mu.Lock()
		held := s.held
		s.mu.Unlock()
		place := slices.IndexFunc(held, func(h heldFile) bool { return h.upload == upload && h.isSubjectOf(f) })
		s.dropHeldAt(place, held[place])
	}
}

// dropHeldAt needs the files locked.
func (s *Shelf) dropHeldAt(place int, h heldFile) (freed int64) {
	if !s.removeFile(h.path()) || !s.removeFile(h.path()+noteSuffix) {
		return 0
	}
	freed = s.chargeOf(h)
	s.budget.AddKept(-freed)
	s.mu.Lock()
	defer s.mu.Unlock()
	if place == 0 {
		s.held = s.held[1:]
	} else {
		s.held = slices.Delete(s.held, place, place+1)
	}
	s.findings[h.upload] = slices.DeleteFunc(s.findings[h.upload], h.isSubjectOf)
	if len(s.findings[h.upload]) == 0 {
		delete(s.findings, h.upload)
	}
	s.budget.MarkHeld(-freed)
	return freed
}
