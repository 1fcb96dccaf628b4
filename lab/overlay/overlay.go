// Package overlay builds a simulation from changed sources: Go's own, and the project's. The
// compiler sees the changes through its -overlay flag, so no file is touched and no box has a test switch.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Patch replaces text that occurs exactly once in a file, or the whole file if Old is empty.
// File begins with $GOROOT or $INTERNAL. A patch that no longer applies is an error, never skipped.
type Patch struct{ File, Old, New string }

// Roots finds Go's tree and the project's.
func Roots() (goroot, project string, err error) {
	env, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", "", fmt.Errorf("go env: %w", err)
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(env)), "\n")
	return goroot, filepath.Dir(gomod), nil
}

// Write puts the patched files in dir, and returns the path to give to -overlay.
func Write(dir string, patches []Patch) (string, error) {
	texts, err := apply(patches)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(path, string(filepath.Separator), "_"))
		err := os.WriteFile(replace[path], []byte(text), 0o600)
		if err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}

// apply returns the new text of each file that is patched, by its path.
func apply(patches []Patch) (map[string]string, error) {
	goroot, project, err := Roots()
	if err != nil {
		return nil, err
	}
	roots := strings.NewReplacer("$GOROOT", goroot, "$INTERNAL", filepath.Join(project, "internal"))
	texts := map[string]string{}
	for _, p := range patches {
		path := roots.Replace(p.File)
		if p.Old == "" {
			texts[path] = p.New
			continue
		}
		text, patched := texts[path]
		if !patched {
			original, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			text = string(original)
		}
		found := strings.Count(text, p.Old)
		if found != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring the simulation's patch up to date", path, p.Old, found)
		}
		texts[path] = strings.Replace(text, p.Old, p.New, 1)
	}
	return texts, nil
}
