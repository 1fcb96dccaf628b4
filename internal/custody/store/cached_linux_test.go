package store

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func mustOpen(t *testing.T, path string) *Dir {
	dir, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return dir
}

func TestAFileOnTmpfsIsReadWithoutTheScheduler(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "store")
	if err != nil {
		t.Skip("no tmpfs:", err)
	}
	defer os.RemoveAll(dir)
	if err := os.WriteFile(dir+"/file", []byte("tidewater"), 0o644); err != nil {
		t.Fatal(err)
	}
	fd, err := unix.Openat2(unix.AT_FDCWD, dir+"/file", &unix.OpenHow{Resolve: resolveCached})
	if err != nil {
		t.Skip("the kernel can't open from its cache:", err)
	}
	unix.Close(fd)
	got := make([]byte, 5)
	if !mustOpen(t, dir).readCached("file", got, 4) || string(got) != "water" {
		t.Errorf("read %q", got)
	}
	if mustOpen(t, dir).readCached("file", got, 5) {
		t.Error("a short read passed for a whole one")
	}
}

func TestOnlyALocalFileSystemIsReadWithoutTheScheduler(t *testing.T) {
	if isLocalKind(unix.NFS_SUPER_MAGIC) || isLocalKind(unix.FUSE_SUPER_MAGIC) || !isLocalKind(unix.EXT4_SUPER_MAGIC) {
		t.Error("NFS or FUSE is taken for local, or ext4 is not")
	}
	closed := mustOpen(t, "/proc")
	closed.Close()
	if Watch(mustOpen(t, "/proc")).local == nil || Watch(closed).local != nil {
		t.Error("the watchdog does not go by the folder's file system")
	}
}
