package parts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// An upload outlives a restart by small notes in the store's folder: one for its plan, and one for each part.
// Each is synced before its request is answered. Whatever no intact note accounts for is cleared away at the start.

const (
	planSuffix = ".plan"
	partSuffix = ".part"
)

type partNote struct {
	UploadID string
	Part     Part
}

func (s *Store) planPath(id string) string { return filepath.Join(s.dir, id+planSuffix) }

// notePath is beside the part's bytes, if those are on this box.
func (p Part) notePath() string { return p.path + partSuffix }

// writeNote puts a hash of the note on its first line.
func (s *Store) writeNote(path string, note any) error {
	if err := s.anchor.Check(); err != nil {
		return err
	}
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, fmt.Appendf(nil, "%x\n%s", object.Sum(text), text))
}

func readNote(path string, note any) (isIntact bool) {
	data, _ := os.ReadFile(path) // one that can't be read has no hash
	sum, text, _ := bytes.Cut(data, []byte("\n"))
	return string(sum) == fmt.Sprintf("%x", object.Sum(text)) && json.Unmarshal(text, note) == nil
}

// load takes up the uploads of an earlier run.
func (s *Store) load() error {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return os.RemoveAll(s.dir)
	}
	var left []string
	for _, entry := range entries {
		left = append(left, filepath.Join(s.dir, entry.Name()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	left = slices.DeleteFunc(left, s.loadPlanLocked)
	for _, path := range left {
		s.loadPartLocked(path)
	}
	isInUse := map[string]bool{}
	for _, u := range s.uploads {
		for _, part := range u.parts {
			isInUse[part.notePath()] = true
			isInUse[part.path] = part.isHere()
		}
	}
	for _, path := range left {
		if !isInUse[path] {
			os.RemoveAll(path) // or the next start does
		}
	}
	return nil
}

func (s *Store) loadPlanLocked(path string) (isLoaded bool) {
	var plan Plan
	if !strings.HasSuffix(path, planSuffix) || !readNote(path, &plan) || path != s.planPath(plan.ID) {
		return false
	}
	plan.Doubt = &Doubt{Since: plan.Since} // the earlier run may have ended while it was completing it
	s.addLocked(plan).isOfEarlierRun = true
	return true
}

// loadPartLocked leaves out a part that is damaged, or that there is no longer room for. Its client is told so when it completes the upload.
func (s *Store) loadPartLocked(notePath string) {
	var note partNote
	path, isNote := strings.CutSuffix(notePath, partSuffix)
	if !isNote || !readNote(notePath, &note) {
		return
	}
	u := s.uploads[note.UploadID]
	part := note.Part
	part.path = path
	if u == nil || u.parts[part.Number].At.After(part.At) {
		return
	}
	if part.isHere() {
		file, err := os.Stat(path)
		if err != nil || file.Size() != part.Size || s.budget.ReserveFloor(part.Size) != nil {
			return
		}
	} else {
		u.isOpened = true
	}
	s.replaceLocked(u, part)
}
