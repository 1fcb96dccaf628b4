package store_test

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/custody/store/storetest"
)

// blocksReadBy is how much some work has the kernel fetch from a device.
func blocksReadBy(work func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &before)
	work()
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	return int64(after.Inblock - before.Inblock)
}

func TestVerifyReadsTheMediumThoughTheFileIsInMemory(t *testing.T) {
	dir := t.TempDir()
	floor := open(t, storetest.Dir(t, dir), 1<<30)
	rec, _ := mustSave(t, floor, 1, 500_000)
	label, _ := floor.Label(rec.Upload)
	file, err := os.Open(dir + "/floor/" + label.String())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	if blocksReadBy(func() { _, _ = os.ReadFile(file.Name()) }) == 0 {
		t.Skip("this file system has no device beneath it, or doesn't count what it reads")
	}

	if blocksReadBy(func() { err = floor.Verify(rec) }) == 0 || err != nil {
		t.Errorf("the copy was hashed from memory, and gave %v", err)
	}
}
