package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A patch replaces text that occurs exactly once in a file, or adds a file if old is empty.
// The compiler sees it through an overlay: no file of Go's or of the project's is changed.
type patch struct{ file, old, new string }

// forgetful is for odd seeds. It shrinks the ledger's files, so that a run of two minutes
// goes through what would take weeks: flushes, trimmed logs, compactions and snapshots.
var forgetful = []patch{
	{"$INTERNAL/ledger/replica/replica.go", "flushEvery = 2 * time.Minute", "flushEvery = 10 * time.Second"},
	{"$INTERNAL/ledger/chain/log.go", "segmentBytes = 2 << 20", "segmentBytes = 512"},
	{"$INTERNAL/ledger/chain/log.go", "keptSegments = 8", "keptSegments = 1"},
	{"$INTERNAL/ledger/voting/disk.go", "compactBytes = 8 << 20", "compactBytes = 2 << 10"},
	{"$INTERNAL/ledger/voting/disk.go", "keptEntries = 2048", "keptEntries = 4"},
	{"$INTERNAL/ledger/catalog/snapshot.go", "pageBytes    = 128 << 10", "pageBytes = 1 << 10"},
	{"$INTERNAL/ledger/tables/store.go", "growthBytes = 1 << 20", "growthBytes = 32 << 10"},
}

// build makes both binaries in dir.
func (s *soak) build(dir string, extra ...patch) (err error) {
	if s.binaries[0], err = compile(dir, "even.test", slices.Concat(taming, extra)); err == nil {
		s.binaries[1], err = compile(dir, "odd.test", slices.Concat(taming, forgetful, extra))
	}
	return err
}

// compile builds the simulation's tests with the patches, and returns the binary's path.
func compile(dir, name string, patches []patch) (string, error) {
	env, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(env)), "\n")
	roots := strings.NewReplacer("$GOROOT", goroot, "$INTERNAL", filepath.Join(filepath.Dir(gomod), "internal"))

	texts := map[string]string{}
	for _, p := range patches {
		path := roots.Replace(p.file)
		if p.old == "" {
			texts[path] = p.new
			continue
		}
		if _, read := texts[path]; !read {
			text, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			texts[path] = string(text)
		}
		if n := strings.Count(texts[path], p.old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, not once: bring the patch in lab/sim/soak up to date", path, p.old, n)
		}
		texts[path] = strings.Replace(texts[path], p.old, p.new, 1)
	}

	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(path, string(filepath.Separator), "_"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, name)
	encoded, _ := json.Marshal(map[string]any{"Replace": replace}) // only strings
	if err := os.WriteFile(overlay, encoded, 0o600); err != nil {
		return "", err
	}
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-tags=tame", "-overlay", overlay, "-o", binary, "harborline.example/tidewater/lab/sim")
	cmd.Stderr = os.Stderr
	return binary, cmd.Run()
}
