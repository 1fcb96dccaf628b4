//go:build linux

package client

import (
	"os"
	"slices"
	"testing"
)

func TestOnlyWritesOfItsNameThatEndedInDoubtAreTakenForGivenUp(t *testing.T) {
	dir := t.TempDir()
	awaited := noteWrite(dir, "live/score", "awaited")
	noteWrite(dir, "live/score", "refused").end(false, false)
	noteWrite(dir, "live/score", "doubted").end(false, true)
	noteWrite(dir, "live/score", "killed").file.Close()
	other := noteWrite(dir, "live/clock", "other")
	other.end(false, true)
	next := noteWrite(dir, "live/score", "next")
	if !slices.Equal(next.givenUp, []string{"doubted", "killed"}) {
		t.Errorf("it gives up %q", next.givenUp)
	}
	next.end(true, false)
	awaited.end(true, false)
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("the notes that are left are %v", left)
	}
}
