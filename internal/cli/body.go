package cli

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// blockBytes is how much of a file each checksum covers. It is what net/http asks for at a time.
	blockBytes = 32 << 10
	// leastStillness is how long a file must have gone unchanged. One can be read in less than its writer waits for a core.
	leastStillness = 100 * time.Millisecond
)

var errChanged = errors.New("the file changed while it was read, or its size is not its length")

// openBody gives a body that can be sent again to another box. A pipe, or a file of no known length, is first copied to a temporary file.
func openBody(source string, stdin io.Reader, allowsPipe bool) (*io.SectionReader, func(), error) {
	if source == "-" {
		return bodyOf(stdin, allowsPipe)
	}
	file, err := os.Open(source)
	if err != nil {
		return nil, nil, err
	}
	body, discard, err := bodyOf(file, allowsPipe)
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return body, func() {
		discard()
		file.Close()
	}, nil
}

func bodyOf(input io.Reader, allowsPipe bool) (*io.SectionReader, func(), error) {
	if file, isFile := input.(*os.File); isFile {
		opened, err := file.Stat()
		switch {
		case err != nil:
			return nil, nil, err
		case opened.IsDir():
			return nil, nil, fmt.Errorf("%s is a folder; put takes one file, and docs/reference/s3.md shows how to sync a tree", file.Name())
		case opened.Mode().IsRegular():
			return fileBody(file, opened)
		case isNull(opened):
			allowsPipe = true
		}
	}
	if !allowsPipe {
		return nil, nil, errUnverifiable
	}
	return spool(input, func() error { return nil })
}

// isNull reports whether a file is /dev/null, which is empty and has no writer.
func isNull(file os.FileInfo) bool {
	null, err := os.Stat(os.DevNull)
	return err == nil && os.SameFile(file, null)
}

// fileBody is the rest of a regular file, so long as that stays as it was when it was opened.
func fileBody(file *os.File, opened os.FileInfo) (*io.SectionReader, func(), error) {
	awaitStillness(opened.ModTime())
	offset, err := file.Seek(0, io.SeekCurrent) // standard input may have been read in part
	if err != nil || offset != 0 || !endsAt(file, opened.Size()) {
		return spool(file, func() error { return confirmUnchanged(file, opened) })
	}
	// The body is read by position, and the next command on the same input must not be given it again.
	if _, err := file.Seek(opened.Size(), io.SeekStart); err != nil {
		return nil, nil, err
	}
	body, err := steady(file, opened)
	return body, func() {}, err
}

// awaitStillness gives whoever last wrote at that time the chance to show that it has more to write.
func awaitStillness(lastChange time.Time) {
	age := max(0, time.Since(lastChange))
	time.Sleep(leastStillness - age)
}

// spool copies an input to a temporary file, and then has confirmWhole say whether that is all of it.
func spool(input io.Reader, confirmWhole func() error) (*io.SectionReader, func(), error) {
	copied, err := os.CreateTemp("", "tidewater-put-")
	if err != nil {
		return nil, nil, err
	}
	discard := func() {
		copied.Close()
		os.Remove(copied.Name())
	}
	n, err := io.Copy(copied, io.LimitReader(input, object.MaxVersionBytes+1))
	if n > object.MaxVersionBytes {
		err = fmt.Errorf("an object may have at most %d bytes, and the input has more", int64(object.MaxVersionBytes))
	}
	if err == nil {
		err = confirmWhole()
	}
	if err != nil {
		discard()
		return nil, nil, err
	}
	return io.NewSectionReader(copied, 0, n), discard, nil
}

func confirmUnchanged(file *os.File, opened os.FileInfo) error {
	now, err := file.Stat()
	if err != nil {
		return err
	}
	if !looksUnchanged(opened, now) {
		return errChanged
	}
	return nil
}

// looksUnchanged goes by size and times.
func looksUnchanged(before, now os.FileInfo) bool {
	return now.Size() == before.Size() && now.ModTime().Equal(before.ModTime()) && !wasTouched(before, now)
}

// endsAt reports whether a file has exactly so many bytes. Those under /proc and /sys have not as many as their size.
func endsAt(file io.ReaderAt, size int64) bool {
	from := max(size-1, 0)
	n, err := file.ReadAt(make([]byte, 2), from)
	return err == io.EOF && from+int64(n) == size
}

// A steadyFile gives only the bytes that a first reading of it found, and withholds the last ones if its size or time has
// changed. A box publishes no body that ends short. Size and time alone would miss a write through a memory mapping.
type steadyFile struct {
	file   *os.File
	opened os.FileInfo
	seed   maphash.Seed
	sums   []uint64 // by block
}

// steady reads a file through once, and gives a body that is held to what was read.
func steady(file *os.File, opened os.FileInfo) (*io.SectionReader, error) {
	if opened.Size() > object.MaxVersionBytes {
		return io.NewSectionReader(file, 0, opened.Size()), nil // for the box to refuse
	}
	s := &steadyFile{file: file, opened: opened, seed: maphash.MakeSeed()}
	for start := int64(0); start < opened.Size(); start += blockBytes {
		block, err := s.blockAt(start)
		if err != nil {
			return nil, err
		}
		s.sums = append(s.sums, maphash.Bytes(s.seed, block))
	}
	return io.NewSectionReader(s, 0, opened.Size()), nil
}

func (s *steadyFile) blockAt(start int64) ([]byte, error) {
	block := make([]byte, min(blockBytes, s.opened.Size()-start))
	_, err := s.file.ReadAt(block, start)
	if err == io.EOF {
		return nil, errChanged
	}
	return block, err
}

// ReadAt is never asked for anything beyond the size at opening.
func (s *steadyFile) ReadAt(to []byte, offset int64) (int, error) {
	for n := 0; n < len(to); {
		at := offset + int64(n)
		block, err := s.blockAt(at - at%blockBytes)
		if err != nil {
			return 0, err
		}
		if maphash.Bytes(s.seed, block) != s.sums[at/blockBytes] {
			return 0, errChanged
		}
		n += copy(to[n:], block[at%blockBytes:])
	}
	if offset+int64(len(to)) < s.opened.Size() {
		return len(to), nil
	}
	if err := confirmUnchanged(s.file, s.opened); err != nil {
		return 0, err
	}
	return len(to), nil
}
