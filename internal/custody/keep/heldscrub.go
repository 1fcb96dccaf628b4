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

// A condition is how good a held file is. Only a sound one counts as one of the two, and a keeper that has one replaces the others.
type condition uint8

const (
	notHeld     condition = iota
	damaged               // it can't be read, or lacks the root that its note gives
	unexplained           // no note says that a rule released it
	sound
)

// A finding is the condition of one of an upload's held files.
type finding struct {
	sinceMs int64
	condition
}

func (h heldFile) isSubjectOf(f finding) bool { return f.sinceMs == h.sinceMs }

// conditionBy is that of an undamaged file with a note.
func conditionBy(note []byte) condition {
	if isByRule(note) {
		return sound
	}
	return unexplained
}

// compareRoot reports whether a note gives a root, as an earlier build's doesn't, and whether that is this one.
func compareRoot(note []byte, root object.Hash) (isGiven, isSame bool) {
	return bytes.Contains(note, []byte("\nroot: ")), bytes.Contains(note, fmt.Appendf(nil, "\nroot: %x\n", root[:]))
}

// conditionOf is that of an upload's best held file.
func (s *Shelf) conditionOf(upload object.UploadID) (best condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.findings[upload] {
		best = max(best, f.condition)
	}
	return best
}

func (s *Shelf) heldFilesOf(upload object.UploadID) (files []heldFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.findings[upload] {
		since := s.held[sort.Search(len(s.held), func(i int) bool { return s.held[i].sinceMs >= f.sinceMs }):]
		files = append(files, since[slices.IndexFunc(since, func(h heldFile) bool { return h.upload == upload })])
	}
	return files
}

// setCondition reports whether the file is still held, and is worse than was thought.
func (s *Shelf) setCondition(h heldFile, c condition) (isWorse bool) {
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

// scrubHeld finds rot in the held files while another keeper still has a good one.
func (k *Keeper) scrubHeld(ctx context.Context) {
	for sleep.Tick(ctx, scrubRest) {
		for _, h := range k.shelf.listHeld() {
			if !k.shelf.holds(h.upload) {
				continue
			}
			_ = k.verifyHeld(h) // the next pass tries again
			if !sleep.For(ctx, scrubTime(h.size)) {
				return
			}
		}
	}
}

// verifyHeld reads a file and its note again, and lets the other keepers know if it no longer counts.
// It fails if the disk leaves that unknown.
func (k *Keeper) verifyHeld(h heldFile) error {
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
		k.cfg.Log.Warn("a held file is corrupt or unreadable, and will be replaced if another keeper has it", "file", h.path(), "err", err)
	}
	return nil
}
