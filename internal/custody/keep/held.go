package keep

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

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
		_, found := slices.BinarySearch(names, name)
		return found
	}
	for _, name := range names {
		since, rest, _ := strings.Cut(name, "-")
		upload, size, ok := parseFileName(rest)
		h := heldFile{upload: upload, size: size, hasNote: has(name + noteSuffix)}
		h.sinceMs, _ = strconv.ParseInt(since, 10, 64)
		file, isNote := strings.CutSuffix(name, noteSuffix)
		if ok && h.name() == name {
			s.addHeld(h)
			s.budget.AddKept(s.chargeOf(h))
		} else if isNote && !has(file) {
			s.removeFile(heldDir + "/" + name)
		}
	}
	slices.SortFunc(s.held, func(a, b heldFile) int { return cmp.Compare(a.sinceMs, b.sinceMs) })
}

func (s *Shelf) addHeld(h heldFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = append(s.held, h)
	s.heldBytes += s.chargeOf(h)
}

// hold moves a kept copy under released/, if there is one. was has only its Upload, if the record is not known.
func (s *Shelf) hold(was object.Record, nowMs int64) {
	hasNote := was.Name != "" && s.reserve(noteBytes)
	defer s.lockFiles()()
	c, found := s.look(was.Upload)
	h := heldFile{upload: was.Upload, size: c.size, sinceMs: nowMs, hasNote: hasNote}
	if found && s.moveToHeld(keptPath(was.Upload, c.size), h, was) {
		s.forget(was.Upload)
	} else if hasNote {
		s.budget.AddKept(-noteBytes)
	}
}

// holdChunks is hold for a version of which the box has only a floor copy.
func (s *Shelf) holdChunks(was object.Record, nowMs int64, chunk chunkReader) {
	st := s.stage(was.Size + noteBytes)
	defer st.discard()
	if writeChunks(st, was, chunk) != nil {
		return
	}
	defer s.lockFiles()()
	h := heldFile{upload: was.Upload, size: was.Size, sinceMs: nowMs, hasNote: true}
	if s.moveToHeld(st.path, h, was) {
		st.path = ""
		st.reserved -= s.chargeOf(h)
	}
}

// moveToHeld needs the files locked, and the room reserved. It syncs nothing, since a rule may release a thousand versions a second.
func (s *Shelf) moveToHeld(from string, h heldFile, was object.Record) bool {
	err := s.disk.Rename(from, h.path())
	if err != nil && s.disk.MakeDir(heldDir) == nil {
		err = s.disk.Rename(from, h.path())
	}
	if err != nil {
		return false
	}
	if h.hasNote {
		_ = s.writeNote(h, was) // the bytes are worth holding without it
	}
	s.addHeld(h)
	return true
}

func (s *Shelf) writeNote(h heldFile, was object.Record) error {
	out, err := s.disk.Create(h.path() + noteSuffix)
	if err != nil {
		return err
	}
	published := time.UnixMilli(was.PublishedUnixMs).UTC().Format(time.RFC3339)
	note := fmt.Appendf(nil, "name: %s\nversion: %d\npublished: %s\ncontent-type: %s\n", was.Name, was.Version, published, was.ContentType)
	_, err = out.WriteAt(note[:min(len(note), noteBytes)], 0)
	return errors.Join(err, out.Close())
}

// shareWithDemand holds them to half of the room that is to spare. A live stream would otherwise take it all from demand copies.
func (s *Shelf) shareWithDemand() {
	spare := s.room()
	held := spare - s.budget.KeptRoom()
	s.dropHeld(held - spare/2)
}

// dropHeld deletes the oldest until so many bytes are free, and returns how many are.
func (s *Shelf) dropHeld(need int64) (freed int64) {
	for freed < need {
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
	s.heldBytes -= freed
	return freed
}
