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
	{file: "$INTERNAL/ledger/catalog/checkpoint.go", old: "mostCutTicks  = 30 * cutTicks", new: "mostCutTicks = 1"},
	{file: "$INTERNAL/ledger/chain/log.go", old: "segmentBytes = 2 << 20", new: "segmentBytes = 512"},
	{file: "$INTERNAL/ledger/chain/log.go", old: "keptSegments = 8", new: "keptSegments = 1"},
	{file: "$INTERNAL/ledger/voting/disk.go", old: "compactBytes = 8 << 20", new: "compactBytes = 2 << 10"},
	{file: "$INTERNAL/ledger/voting/disk.go", old: "keptEntries = 2048", new: "keptEntries = 4"},
	{file: "$INTERNAL/ledger/tables/segment/writer.go", old: "pageBytes    = 128 << 10", new: "pageBytes = 1 << 10"},
	{file: "$INTERNAL/ledger/tables/segment/writer.go", old: "blockBytes = 1800", new: "blockBytes = 200"},
}

// build makes both binaries in dir.
func (s *soak) build(dir string, extra ...patch) (err error) {
	s.binaries[0], err = compile(dir, "even.test", slices.Concat(taming, extra))
	if err == nil {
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
