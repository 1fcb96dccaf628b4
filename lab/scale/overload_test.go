package main

import (
	"flag"
	"os/exec"
	"regexp"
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
	// A broken promise is reported in place of this, and a longer recovery is another bug.
	isSlow := regexp.MustCompile(`the usual p99 took (35|40) s to come back`).Match(output)
	if err != nil && !isSlow {
		t.Fatal(err)
	}
	knownbug.Expect(t, "overload-outlasts-its-flood", err)
}
