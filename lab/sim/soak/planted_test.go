package main

import (
	"testing"

	"harborline.example/tidewater/lab/overlay"
)

// A bug is planted by replacing some source text, so tidying that text can leave it with nothing to replace.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, b := range bugs {
		change := overlay.Patch{File: b.file, Old: b.old, New: b.new}
		if _, err := overlay.Write(t.TempDir(), []overlay.Patch{change}); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
