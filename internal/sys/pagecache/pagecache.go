// Package pagecache reads what the kernel has in memory, by calls that can't block. Those need not be announced to
// Go's scheduler, which would wake its monitor thread: in a quiet box that costs more than reading a chunk.
package pagecache

import (
	"os"

	"harborline.example/tidewater/internal/sys/blocking"
)

// ReadAt fills p, as the file's own ReadAt would.
func ReadAt(file *os.File, p []byte, offset int64) error {
	isWhole := false
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { isWhole = ReadDescriptor(fd, p, offset) }) // the file's own read reports any error
	}
	if isWhole {
		return nil
	}
	_, err := blocking.ReadAt(file, p, offset)
	return err
}
