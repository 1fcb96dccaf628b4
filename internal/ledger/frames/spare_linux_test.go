package frames

import (
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASpareIsNotShortOnAFileSystemThatSetsNoRoomAside(t *testing.T) {
	dir := t.TempDir()
	done := make(chan error)
	var spare *Spare
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its mounts
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		}
		if err == nil {
			err = unix.Mount("ramfs", dir, "ramfs", 0, "")
		}
		if err == nil {
			spare = OpenSpare(filepath.Join(dir, "spare"))
			spare.Want(4 * reserveBytes)
			spare.Take(4 * reserveBytes)
			spare.Want(4 * reserveBytes)
			err = unix.Unmount(dir, 0)
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Skipf("needs root, to mount a ramfs: %v", err)
	}
	if spare.IsShort() || spare.Bytes() != 0 {
		t.Errorf("it has %d bytes, and is short: %v", spare.Bytes(), spare.IsShort())
	}
}
