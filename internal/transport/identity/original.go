package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// originalFile lies among a box's credentials from Init, or from a forced recovery, until their next use. It holds its own
// birthmark, which it keeps when it is moved or given to another user, and which no copy of it has.
const originalFile = "original"

// markOriginal writes the file, with a word on the occasion after the birthmark.
func markOriginal(dir, occasion string) error {
	f, err := os.OpenFile(filepath.Join(dir, originalFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	mark, err := birthmark(f.Name())
	if err == nil {
		_, err = f.WriteString(mark + occasion)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func (c *Credentials) isOriginal(occasion string) bool {
	path := filepath.Join(c.dir, originalFile)
	written, readErr := os.ReadFile(path)
	mark, err := birthmark(path)
	return readErr == nil && err == nil && string(written) == mark+occasion
}

// Original reports whether these are the very files that Init wrote. A copy can't know whether those have been used.
func (c *Credentials) Original() bool { return c.isOriginal("") }

// MarkRecovered notes a forced recovery in one boot of the machine.
func (c *Credentials) MarkRecovered(boot string) error { return markOriginal(c.dir, "recovered "+boot) }

// Recovered reports whether these are the very files that MarkRecovered left, in the same boot.
// An image of the whole disk has the same birthmark, but it comes back in another boot.
func (c *Credentials) Recovered(boot string) bool { return c.isOriginal("recovered " + boot) }

// MarkUsed makes Original and Recovered false for good, also after a restore that leaves unchanged files in place.
func (c *Credentials) MarkUsed() error {
	if err := os.Remove(filepath.Join(c.dir, originalFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
