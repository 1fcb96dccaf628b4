package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/sys/durable"
)

// A machine that is put back from a backup has the bytes that a power cut would have left it. But the kernel notes when each
// file last changed, and no program can set that back. So it shows any restore but that of an image of the whole disk.

const (
	// inPlaceFile says when the key file, which is never written again, had last changed. It is emptied once that can't be believed.
	inPlaceFile = "in-place"
	// backdatingSlack is how far a file system may let the two times of one write differ.
	backdatingSlack = time.Second
)

// PutBack reports whether the credentials have been copied or restored since MarkInPlace, and goes on saying so until the next.
// busy is a file that the box keeps writing, and has yet to in this run. It shows a restore that leaves unchanged files alone.
// written is when the box last did so, if the file's content says.
func (c *Credentials) PutBack(busy string, written time.Time) (bool, error) {
	path := filepath.Join(c.dir, inPlaceFile)
	if changedSince(busy, written) {
		return true, durable.WriteFile(path, nil)
	}
	marked, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) { // this is the first start, or the first of a build that keeps the file
		return false, c.MarkInPlace()
	}
	stamp, statErr := c.keyStamp()
	return string(marked) != stamp, errors.Join(err, statErr)
}

// MarkInPlace makes PutBack false for these very files.
func (c *Credentials) MarkInPlace() error {
	stamp, err := c.keyStamp()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.dir, inPlaceFile), []byte(stamp))
}

func (c *Credentials) keyStamp() (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(filepath.Join(c.dir, keyFile), &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", keyFile, err)
	}
	return fmt.Sprintln(stat.Ctim.Nano()), nil
}

// changedSince reports whether a file changed after the box wrote it. If that time is unknown it goes by the file's date, which some restores keep.
func changedSince(path string, written time.Time) bool {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return false
	}
	if written.IsZero() {
		written = time.Unix(stat.Mtim.Unix())
	}
	return time.Unix(stat.Ctim.Unix()).Sub(written) > backdatingSlack
}
