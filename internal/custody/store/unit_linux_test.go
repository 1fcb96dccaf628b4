package store

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeRoomIsCountedInFragmentsAndNotInThePreferredSizeOfAWrite(t *testing.T) {
	if got := unitBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); got != 4096 {
		t.Errorf("a block has %d bytes", got)
	}
}
