package volatile

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func inMemory(t *testing.T) string {
	parent, err := os.MkdirTemp("/dev/shm", "tidewater-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(parent) })
	return parent
}

func TestAFolderThatOthersCouldWriteOrThatIsOnADiskIsRefused(t *testing.T) {
	name := "tidewater-" + strconv.Itoa(os.Geteuid())
	open := inMemory(t)
	linked := inMemory(t)
	for _, err := range []error{
		os.Mkdir(filepath.Join(open, name), 0o700),
		os.Chmod(filepath.Join(open, name), 0o777),
		os.Symlink(inMemory(t), filepath.Join(linked, name)),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	parents := []string{open, linked}
	var system unix.Statfs_t
	if disk := t.TempDir(); unix.Statfs(disk, &system) == nil && system.Type != unix.TMPFS_MAGIC {
		parents = append(parents, disk)
	}
	for _, parent := range parents {
		if dir, err := dirIn(parent); err == nil || dir != "" {
			t.Errorf("%s gave %q, %v", parent, dir, err)
		}
	}
}

func TestOnlyFilesThatNobodyWritesAreRemoved(t *testing.T) {
	parent := inMemory(t)
	dir, err := dirIn(parent)
	if err != nil {
		t.Fatal(err)
	}
	longAgo := time.Now().Add(-2 * keptFor)
	for _, err := range []error{
		os.WriteFile(filepath.Join(dir, "fresh"), nil, 0o600),
		os.WriteFile(filepath.Join(dir, "stale"), nil, 0o600),
		os.Chtimes(filepath.Join(dir, "stale"), longAgo, longAgo),
		os.Chtimes(filepath.Join(dir, sweptFile), longAgo, longAgo),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err = dirIn(parent)
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 2 || left[0].Name() != "fresh" || left[1].Name() != sweptFile {
		t.Errorf("%v is left: %v", left, err)
	}
}

func TestAStartThatFollowsAnotherLooksAtNoOtherBoxsFiles(t *testing.T) {
	parent := inMemory(t)
	dir, err := dirIn(parent)
	stale := filepath.Join(dir, "stale")
	longAgo := time.Now().Add(-2 * keptFor)
	err = errors.Join(err, os.WriteFile(stale, nil, 0o600), os.Chtimes(stale, longAgo, longAgo))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := dirIn(parent); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(stale); err != nil {
		t.Errorf("the folder was swept again: %v", err)
	}
}
