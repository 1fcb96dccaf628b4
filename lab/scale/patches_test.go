package main

import (
	"testing"

	"harborline.example/tidewater/lab/overlay"
)

// A patch replaces some source text, so tidying that text can leave it with nothing to replace.
func TestEveryPatchStillApplies(t *testing.T) {
	_, err := overlay.Write(t.TempDir(), allPatches(true))
	if err != nil {
		t.Error(err)
	}
}
