package keep

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A condition is how good a trash file is. A trusted holder that has a sound one replaces the others.
// A cleared one counts as one of the two only while there is no sound one, and the rest never do.
type condition uint8

const (
	notInTrash  condition = iota
	damaged               // it can't be read, or lacks the root that its note gives
	unexplained           // no note says that a rule erased it
	cleared               // nor that, but its note says that no publisher did
	sound
)

// A finding is the condition of one of an upload's trash files.
type finding struct {
	sinceMs int64
	condition
}

func (h trashFile) isSubjectOf(f finding) bool { return f.sinceMs == h.sinceMs }

// conditionBy is that of an undamaged file with a note.
func conditionBy(note []byte) condition {
	switch {
	case isByRule(note):
		return sound
	case isCleared(note):
		return cleared
	}
	return unexplained
}

// compareRoot reports whether a note gives a root, as an earlier build's doesn't, and whether that
// is this one.
func compareRoot(note []byte, root object.Hash) (isGiven, isSame bool) {
	return bytes.Contains(note, []byte("\nroot: ")), bytes.Contains(note, fmt.Appendf(nil, "\nroot: %x\n", root[:]))
}

// conditionOf is that of an upload's best trash file.
func (s *Shelf) conditionOf(upload object.UploadID) (best condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.findings[upload] {
		best = max(best, f.condition)
	}
	return best
}

// trashFilesOf lists those of an upload's files that are in a condition, or a worse one.
func (s *Shelf) trashFilesOf(upload object.UploadID, upTo condition) (files []trashFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.findings[upload] {
		if f.condition > upTo {
			continue
		}
		since := s.trash[sort.Search(len(s.trash), func(i int) bool { return s.trash[i].sinceMs >= f.sinceMs }):]
		files = append(files, since[slices.IndexFunc(since, func(h trashFile) bool { return h.upload == upload })])
	}
	return files
}

// setCondition reports whether the file is still in the trash, and is worse than was thought.
func (s *Shelf) setCondition(h trashFile, c condition) (isWorse bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	findings := s.findings[h.upload]
	place := slices.IndexFunc(findings, h.isSubjectOf)
	if place < 0 {
		return false
	}
	isWorse = c < findings[place].condition
	findings[place].condition = c
	return isWorse
}

// scrubTrash finds rot in the trash files while another trusted holder still has a good one. It
// deletes those that have been written off since they were trashed.
func (k *TrustedHolder) scrubTrash(ctx context.Context) {
	for sleep.Tick(ctx, scrubRest) {
		for _, h := range k.shelf.listTrash() {
			if !k.shelf.hasTrash(h.upload) {
				continue
			}
			if k.isWrittenOff(h.upload) && !isByRule(k.shelf.readNote(h)) {
				k.shelf.dropTrash(h)
				continue
			}
			_ = k.verifyTrash(h) // the next pass tries again
			if !sleep.For(ctx, scrubTime(h.size)) {
				return
			}
		}
	}
}

// verifyTrash reads a file and its note again, and lets the other trusted holders know if it no
// longer counts. It fails if the disk leaves that unknown.
func (k *TrustedHolder) verifyTrash(h trashFile) error {
	note := k.shelf.readNote(h)
	store.Uncache(k.shelf.disk, h.path())
	hashes, err := hashFile(k.shelf.disk, h.path(), h.size)
	if err != nil && (!durable.FileAtFault(err) || errors.Is(err, store.ErrStalled)) {
		return err
	}
	found := conditionBy(note)
	isGiven, isSame := compareRoot(note, hashes.Root())
	if err != nil || isGiven && !isSame {
		found = damaged
	}
	if !k.shelf.setCondition(h, found) {
		return nil
	}
	k.shelf.losses.add(0) // so they sweep
	if found == damaged {
		k.cfg.Log.Warn("a trash file is corrupt or unreadable, and will be replaced if another trusted holder has it", "file", h.path(), "err", err)
	}
	return nil
}
