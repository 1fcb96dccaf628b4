package cli

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestAFileThatIsRebuiltWithTheSameSizeAndDateHasChanged(t *testing.T) {
	_, file := folderWithFile(t)
	build := func(text string) os.FileInfo {
		built := errors.Join(os.WriteFile(file, []byte(text), 0o600), os.Chtimes(file, time.Time{}, time.Unix(1, 0)))
		info, err := os.Stat(file)
		if built != nil || err != nil {
			t.Fatal(built, err)
		}
		return info
	}
	first := build("one")
	time.Sleep(50 * time.Millisecond) // the kernel's clock for files is coarse
	if looksUnchanged(first, build("two")) {
		t.Error("it looks unchanged")
	}
}

func TestAnOpenFileThatIsReplacedByARenameHasNotChanged(t *testing.T) {
	_, path := folderWithFile(t)
	_, next := folderWithFile(t)
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	opened, _ := file.Stat()
	time.Sleep(50 * time.Millisecond)
	err = os.Rename(next, path)
	now, _ := file.Stat()
	if err != nil || !looksUnchanged(opened, now) {
		t.Errorf("it looks changed: %v", err)
	}
}
