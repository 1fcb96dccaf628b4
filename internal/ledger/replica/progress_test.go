package replica

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestProgressThatAnEarlierBuildRecordedStillCounts(t *testing.T) {
	const origin7Written9Synced9 = "00000000000000070000000000000009000000000000000900000000000000001a4f9b83"
	data, _ := hex.DecodeString(origin7Written9Synced9)
	path := filepath.Join(t.TempDir(), "progress")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := openProgress(Progress{Path: path}, 7)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	if got := f.read(); got.Written != 9 {
		t.Errorf("it reads as %+v", got)
	}
}

func TestWhatAReplicaHasShownIsInItsProgressAfterAPowerCut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "progress")
	r := openIn(t, t.TempDir(), Progress{Path: path, Boot: "one"})
	commitUpTo(t, r, 5)
	must(t, r.Close())
	r = openIn(t, t.TempDir(), Progress{Path: path, Boot: "another"})
	defer r.Close()
	if r.Reached() != 5 {
		t.Errorf("it remembers reaching %d", r.Reached())
	}
}

func TestADiskThatIsPutBackWithItsProgressIsKnownToBeOldWithinOneBoot(t *testing.T) {
	note := filepath.Join(t.TempDir(), "note")
	start := func(dir string) *Replica {
		return openIn(t, dir, Progress{Path: filepath.Join(dir, "progress"), Note: note})
	}
	image := t.TempDir()
	r := start(t.TempDir())
	commitUpTo(t, r, 3)
	must(t, os.CopyFS(image, os.DirFS(r.dir)))
	commitUpTo(t, r, 5)
	for range 2 {
		must(t, r.Close())
		r = start(image)
		commitUpTo(t, r, 4)
		if r.Noted() != 5 {
			t.Errorf("it remembers reaching %d", r.Noted())
		}
	}
	must(t, r.Close())
}

func TestADiskThatIsPutBackWithItsProgressIsKnownToBeOldAfterAReboot(t *testing.T) {
	boot := func(dir string) *Replica {
		return openIn(t, dir, Progress{Path: filepath.Join(dir, "progress"), Note: filepath.Join(t.TempDir(), "note")})
	}
	image := t.TempDir()
	r := boot(t.TempDir())
	commitUpTo(t, r, 3)
	must(t, os.CopyFS(image, os.DirFS(r.dir)))
	commitUpTo(t, r, 5)
	must(t, r.Close())
	r = boot(image)
	defer r.Close()
	var symptom error
	if reached := max(r.Reached(), r.Noted()); reached < 5 {
		symptom = fmt.Errorf("it remembers reaching only %d", reached)
	}
	knownbug.Expect(t, "k17-restored-image-serves-a-deleted-file", symptom)
}
