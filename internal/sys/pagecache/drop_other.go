//go:build !linux

package pagecache

import "os"

// Drop does nothing here.
func Drop(*os.File) {}
