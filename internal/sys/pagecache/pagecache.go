// Package pagecache reads what the kernel has in memory, by calls that can't block. Those need not be announced to
// Go's scheduler, which would wake its monitor thread: in a quiet box that costs more than reading a chunk.
package pagecache

import (
	"os"

	"harborline.example/tidewater/internal/sys/blocking"
)

// maxAtDisk is how many of a Reader's reads wait for the disk at once. Each holds a thread.
const maxAtDisk = 64

// A Reader goes to the disk for what the kernel lacks.
type Reader struct {
	atDisk chan struct{} // has an element for each read that is there
}

// NewReader makes a Reader.
func NewReader() *Reader { return &Reader{atDisk: make(chan struct{}, maxAtDisk)} }

// ReadAt fills p, as the file's own ReadAt would.
func (r *Reader) ReadAt(file *os.File, p []byte, offset int64) error {
	isWhole := false
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { isWhole = ReadDescriptor(fd, p, offset) }) // the file's own read reports any error
	}
	if isWhole {
		return nil
	}
	r.atDisk <- struct{}{}
	defer func() { <-r.atDisk }()
	_, err := blocking.ReadAt(file, p, offset)
	return err
}
