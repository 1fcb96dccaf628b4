package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"harborline.example/tidewater/internal/object"
)

var errChanged = errors.New("the file changed while it was read, or its size is not its length")

// openBody gives a body that can be sent again to another box. A pipe, or a file of no known length, is first copied to a temporary file.
func openBody(source string, stdin io.Reader) (*io.SectionReader, func(), error) {
	if source != "-" {
		file, err := os.Open(source)
		if err != nil {
			return nil, nil, err
		}
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() && endsAt(file, info.Size()) {
			return io.NewSectionReader(steadyFile{file: file, opened: info}, 0, info.Size()), func() { file.Close() }, nil
		}
		if err == nil && info.IsDir() {
			file.Close()
			return nil, nil, fmt.Errorf("%s is a folder; put takes one file, and docs/reference/s3.md shows how to sync a tree", source)
		}
		defer file.Close()
		stdin = file
	}
	spool, err := os.CreateTemp("", "tidewater-put-")
	if err != nil {
		return nil, nil, err
	}
	discard := func() {
		spool.Close()
		os.Remove(spool.Name())
	}
	n, err := io.Copy(spool, io.LimitReader(stdin, object.MaxBytes+1)) // one byte over, for the box to refuse
	if err != nil {
		discard()
		return nil, nil, err
	}
	return io.NewSectionReader(spool, 0, n), discard, nil
}

// endsAt reports whether a file has exactly so many bytes. Those under /proc and /sys have not as many as their size.
func endsAt(file io.ReaderAt, size int64) bool {
	from := max(size-1, 0)
	n, err := file.ReadAt(make([]byte, 2), from)
	return err == io.EOF && from+int64(n) == size
}

// A steadyFile withholds its last bytes if it has changed since it was opened. A box publishes no body that ends short.
type steadyFile struct {
	file   *os.File
	opened os.FileInfo
}

func (s steadyFile) ReadAt(to []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(to, offset)
	if err == nil && offset+int64(n) < s.opened.Size() {
		return n, nil
	}
	now, statErr := s.file.Stat()
	if statErr != nil {
		return 0, statErr
	}
	if now.Size() != s.opened.Size() || !now.ModTime().Equal(s.opened.ModTime()) {
		return 0, errChanged
	}
	return n, err
}
