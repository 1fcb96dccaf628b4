//go:build linux

package client

import (
	"os"
	"slices"
	"testing"
)

func TestOnlyWritesOfItsNameThatEndedInDoubtAreTakenForGivenUp(t *testing.T) {
	dir := t.TempDir()
	awaited := noteWrite(dir, "awaited", noteText{Name: "live/score"})
	noteWrite(dir, "refused", noteText{Name: "live/score"}).end(false, false)
	noteWrite(dir, "doubted", noteText{Name: "live/score"}).end(false, true)
	noteWrite(dir, "killed", noteText{Name: "live/score"}).file.Close()
	other := noteWrite(dir, "other", noteText{Name: "live/clock"})
	other.end(false, true)
	next := noteWrite(dir, "next", noteText{Name: "live/score"})
	if !slices.Equal(next.givenUp, []string{"doubted", "killed"}) {
		t.Errorf("it gives up %q", next.givenUp)
	}
	next.end(true, false)
	awaited.end(true, false)
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("the notes that are left are %v", left)
	}
}
