package main

import (
	"flag"
	"os/exec"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

var large = flag.Bool("large", false, "run the simulation that takes 24 GB")

// This is expected to fail: see journal/bugs/overload-outlasts-its-flood.md.
func TestKnownIssueStarvedBoxesGetOverAFloodInTime(t *testing.T) {
	if !*large {
		t.Skip("it takes 24 GB: give -large")
	}
	output, err := exec.CommandContext(t.Context(), "go", "run", ".", "-boxes", "150", "-readers", "1", "-scenario", "overload").CombinedOutput()
	t.Logf("%s", output)
	knownbug.Expect(t, "overload-outlasts-its-flood", err)
}
