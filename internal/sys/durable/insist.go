package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"harborline.example/tidewater/internal/sys/pagecache"
)

// A file is given up once it has failed so many tries, tryGap apart, on a disk that works otherwise.
const (
	tries  = 6
	tryGap = time.Second
)

// ErrCorrupt marks an error which shows that the disk no longer has what was written. Nothing else may cost a file its place.
var ErrCorrupt = errors.New("it is damaged")

// Insist calls read until it is clear whether an error lies in the files that it reads, which are on dir's disk.
// A bad sector and storage that is away for a moment give the same error. Only the first lasts while other files work, and gives ErrCorrupt.
func Insist(dir string, read func() error) error {
	for try := 1; ; try++ {
		err := read()
		switch {
		case errors.Is(err, ErrCorrupt):
			return err
		case isWrongKind(err):
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		case !Damaged(err) || isOfAWrite(err) || Probe(dir) != nil:
			return err
		case try == tries:
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		time.Sleep(tryGap)
	}
}

// isOfAWrite reports whether an error says only that a change failed, and nothing of what was there before.
func isOfAWrite(err error) bool {
	if failed, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		return failed.Op == "write" || failed.Op == "sync" || failed.Op == "truncate" || failed.Op == "remove"
	}
	_, isOfARename := errors.AsType[*os.LinkError](err)
	return isOfARename
}

// Probe returns nil if a folder's disk takes a new file, and gives it back.
func Probe(dir string) error {
	file, err := os.CreateTemp(dir, ".probe.*")
	if err != nil {
		return err
	}
	block := make([]byte, os.Getpagesize())
	unlinked := os.Remove(file.Name())
	_, written := file.WriteAt(block, 0)
	synced := file.Sync()
	pagecache.Drop(file)
	_, read := file.ReadAt(block, 0)
	return errors.Join(unlinked, written, synced, read, file.Close())
}
