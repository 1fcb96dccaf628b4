package run

import (
	"os"

	"golang.org/x/sys/unix"
)

// flush writes out the dirty pages of the filesystem that holds dir.
func flush(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
