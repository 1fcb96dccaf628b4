package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// originalFile lies among the first box's credentials from Init until their first use. It holds its own
// birthmark, which it keeps when it is moved or given to another user, and which no copy of it has.
const originalFile = "original"

func markOriginal(dir string) error {
	f, err := os.OpenFile(filepath.Join(dir, originalFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	mark, err := birthmark(f.Name())
	if err == nil {
		_, err = f.WriteString(mark)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// Original reports whether these are the very files that Init wrote. A copy can't know whether those have been used.
func (c *Credentials) Original() bool {
	path := filepath.Join(c.dir, originalFile)
	written, readErr := os.ReadFile(path)
	mark, err := birthmark(path)
	return readErr == nil && err == nil && string(written) == mark
}

// MarkUsed makes Original false for good, also after a restore that leaves unchanged files in place.
func (c *Credentials) MarkUsed() error {
	if err := os.Remove(filepath.Join(c.dir, originalFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
