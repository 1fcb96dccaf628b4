package store

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnExt4FolderIsGivenFewerNamesThanItHasBeenSeenToTake(t *testing.T) {
	for _, folder := range []struct {
		fs    unix.Statfs_t
		names int64
	}{
		{fs: unix.Statfs_t{Type: 0xEF53, Bsize: 1024}, names: 107_262},
		{fs: unix.Statfs_t{Type: 0xEF53, Bsize: 4096}, names: 6_375_186},
	} {
		if got := fileRoomOf(&folder.fs).PerFolder; got > folder.names/5*4 || got < folder.names/2 {
			t.Errorf("with blocks of %d bytes, it is given %d", folder.fs.Bsize, got)
		}
	}
}

func TestAFileSystemThatCountsNoInodesTakesAnyNumberOfFiles(t *testing.T) {
	if got := fileRoomOf(&unix.Statfs_t{Bsize: 4096}); got != (FileRoom{FreeInodes: AnyFiles, PerFolder: AnyFiles}) {
		t.Errorf("it has room for %+v", got)
	}
}
