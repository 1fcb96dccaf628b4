//go:build !(linux || darwin || freebsd || netbsd || openbsd)

package client

import (
	"errors"
	"os"
)

func lockToWrite(*os.File) error { return errors.ErrUnsupported }

func isUnlocked(string) bool { return false }
