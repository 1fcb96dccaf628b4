package replica

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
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

// bootIn opens a replica, with its progress beside it, in some boot of its machine. Each boot has a note of its own.
func bootIn(t *testing.T, dir, boot string) *Replica {
	return openIn(t, dir, Progress{Path: filepath.Join(dir, "progress"), Boot: boot, Note: filepath.Join(filepath.Dir(dir), boot)})
}

// copiedAt3 gives a replica's folder, and a copy of its files.
func copiedAt3(t *testing.T) (original, copied string) {
	original = t.TempDir()
	copied = t.TempDir()
	r := bootIn(t, original, "first")
	commitUpTo(t, r, 3)
	if pastOf(r.progress.file).bornUnixNs == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	must(t, r.Close())
	time.Sleep(20 * time.Millisecond) // the kernel dates files by a coarse clock
	must(t, os.CopyFS(copied, os.DirFS(original)))
	return original, copied
}

func TestFilesThatArePutBackInANewContainerAreInDoubtThoughTheHostHasNotRebooted(t *testing.T) {
	_, copied := copiedAt3(t)
	r := openIn(t, copied, Progress{Path: filepath.Join(copied, "progress"), Boot: "first", Note: filepath.Join(t.TempDir(), "empty")})
	defer r.Close()
	if r.Noted() <= r.Position() {
		t.Errorf("it would answer from position %d", r.Position())
	}
}

func TestProgressThatIsOverwrittenInPlaceIsInDoubtAfterARebootAndOneThatChangesOwnerIsNot(t *testing.T) {
	t.Parallel()
	overwrite := func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}
	changes := []struct {
		name      string
		make      func(path string) error
		isInDoubt bool
		dir       string
	}{
		{name: "nothing", make: func(string) error { return nil }},
		{name: "chown", make: func(path string) error { return os.Chown(path, os.Getuid(), os.Getgid()) }},
		{name: "cp", make: overwrite, isInDoubt: true},
		{name: "cp -a", isInDoubt: true, make: func(path string) error {
			was, err := os.Stat(path)
			must(t, err)
			return errors.Join(overwrite(path), os.Chtimes(path, was.ModTime(), was.ModTime()))
		}},
	}
	for i := range changes {
		changes[i].dir, _ = copiedAt3(t)
	}
	time.Sleep(changeSlack + 100*time.Millisecond)
	for _, c := range changes {
		must(t, c.make(filepath.Join(c.dir, "progress")))
		r := bootIn(t, c.dir, "second")
		if r.Noted() > r.Position() != c.isInDoubt {
			t.Errorf("after %s, it is at position %d and waits for %d", c.name, r.Position(), r.Noted())
		}
		must(t, r.Close())
	}
}

func TestFilesThatArePutBackAfterARebootAreInDoubtUntilALeaderConfirmsThem(t *testing.T) {
	_, copied := copiedAt3(t)
	for _, boot := range []string{"second", "second", "third"} {
		r := bootIn(t, copied, boot)
		commitUpTo(t, r, r.Position()+1)
		if r.Noted() <= r.Position() {
			t.Errorf("in the %s boot it would answer from position %d", boot, r.Position())
		}
		must(t, r.Close())
	}
	r := bootIn(t, copied, "third")
	now := time.Now()
	r.Lease.Confirm(now, now)
	commitUpTo(t, r, r.Position()+1)
	must(t, r.Close())
	r = bootIn(t, copied, "fourth")
	defer r.Close()
	if r.Noted() != 0 {
		t.Error("it is in doubt again, though a leader had confirmed it")
	}
}

func TestNeitherARebootNorAMoveWithinOneBootPutsAReplicaInDoubt(t *testing.T) {
	original, moved := copiedAt3(t)
	for dir, boot := range map[string]string{original: "second", moved: "first"} {
		r := bootIn(t, dir, boot)
		if r.Noted() > r.Position() {
			t.Errorf("in the %s boot it waits for position %d", boot, r.Noted())
		}
		must(t, r.Close())
	}
}

func TestACopyThatIsShortOfItsNoteStaysInDoubtOnceARebootHasEndedThat(t *testing.T) {
	original, copied := copiedAt3(t)
	r := bootIn(t, original, "first")
	commitUpTo(t, r, 9)
	must(t, r.Close())
	for _, boot := range []string{"first", "second"} {
		r = bootIn(t, copied, boot)
		commitUpTo(t, r, r.Position()+1)
		if r.Noted() <= r.Position() {
			t.Errorf("in the %s boot it would answer from position %d", boot, r.Position())
		}
		must(t, r.Close())
	}
}
