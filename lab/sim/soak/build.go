package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/lab/overlay"
)

// A patch is an overlay.Patch that fits on a line.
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
	var changes []overlay.Patch
	for _, p := range patches {
		changes = append(changes, overlay.Patch{File: p.file, Old: p.old, New: p.new})
	}
	overlaid, err := overlay.Write(dir, changes)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, name)
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-tags=tame", "-overlay", overlaid, "-o", binary, "harborline.example/tidewater/lab/sim")
	cmd.Stderr = os.Stderr
	return binary, cmd.Run()
}
