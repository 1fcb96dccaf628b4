package durable

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestOnlyAFileThatGoesOnFailingOnAWorkingDiskIsCorrupt(t *testing.T) {
	working := t.TempDir()
	for name, c := range map[string]struct {
		dir, op   string
		errno     syscall.Errno
		failures  int
		isCorrupt bool
	}{
		"a bad sector":          {dir: working, op: "read", errno: syscall.EIO, failures: tries, isCorrupt: true},
		"a folder in its place": {dir: working, op: "read", errno: syscall.EISDIR, failures: 1, isCorrupt: true},
		"a passing error":       {dir: working, op: "read", errno: syscall.EIO, failures: tries - 1},
		"a disk that is away":   {dir: filepath.Join(working, "away"), op: "read", errno: syscall.EIO, failures: tries},
		"a failed sync":         {dir: working, op: "sync", errno: syscall.EIO, failures: tries},
		"a wrong permission":    {dir: working, op: "open", errno: syscall.EACCES, failures: tries},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := Insist(c.dir, func() error {
				c.failures--
				if c.failures < 0 {
					return nil
				}
				return &fs.PathError{Op: c.op, Err: c.errno}
			})
			if errors.Is(err, ErrCorrupt) != c.isCorrupt {
				t.Errorf("%s gives %v", name, err)
			}
		})
	}
}
