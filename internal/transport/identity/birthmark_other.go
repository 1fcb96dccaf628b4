//go:build !linux

package identity

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthmark is a file's inode number.
func birthmark(path string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return fmt.Sprintln(s.Ino), err
}
