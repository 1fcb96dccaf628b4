//go:build !linux

package cli

import "os"

func wasTouched(before, now os.FileInfo) bool { return !os.SameFile(before, now) }
