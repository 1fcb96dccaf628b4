// Package blocking makes the calls that are sure to wait for a disk, and lets other goroutines run meanwhile.
//
// Go's scheduler keeps a processor for a thread that is in a call until its monitor has twice seen it there. In a box that
// takes milliseconds, and a quiet box has one processor: see package tune. So these calls give theirs up first.
package blocking

import (
	"os"
	"sync/atomic"
)

var isHandingOver atomic.Bool

// HandOver begins that, for the whole process. Until then the calls are package os's, which a simulation replaces.
func HandOver() { isHandingOver.Store(canHandOver) }

// Sync is the file's own.
func Sync(file *os.File) error {
	if !isHandingOver.Load() {
		return file.Sync()
	}
	return syncAll(file)
}

// SyncData is Sync, but may leave out the file's times. After writes that only replace bytes, that spares the file system a change of its own.
func SyncData(file *os.File) error {
	if !isHandingOver.Load() {
		return file.Sync()
	}
	return syncData(file)
}

// ReadAt is the file's own, for bytes that are known not to be in the page cache.
func ReadAt(file *os.File, p []byte, offset int64) (n int, err error) {
	if isHandingOver.Load() && len(p) > 0 {
		n, err = readOnce(file, p, offset)
	}
	if err != nil || n == len(p) {
		return n, err
	}
	more, err := file.ReadAt(p[n:], offset+int64(n))
	return n + more, err
}
