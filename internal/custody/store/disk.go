package store

import (
	"io"

	"harborline.example/tidewater/internal/sys/blocking"
)

// A Disk is the little that the store asks of a filesystem. Paths are "folder/file".
// Nothing survives a loss of power until the file's Sync and its folder's SyncDir have returned.
type Disk interface {
	// MakeDir makes a folder, durably, unless it exists. Something damaged in its place is set aside.
	MakeDir(dir string) error
	List(dir string) ([]string, error)
	// Walk is List for a folder that may be too large for memory. It stops when visit returns false,
	// and may miss names that come or go meanwhile.
	Walk(dir string, visit func(name string) bool) error
	SyncDir(dir string) error
	// Create makes an empty file, for reading and writing.
	Create(path string) (File, error)
	// Edit opens a file that exists, for reading and writing, and Open only for reading.
	Edit(path string) (File, error)
	Open(path string) (File, error)
	Stat(path string) (Stamp, error)
	// Rename replaces whatever is at to, atomically.
	Rename(from, to string) error
	Remove(path string) error
}

// A File is an open file on a Disk.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(bytes int64) error
}

// SyncData is a file's Sync without its times. After writes that only replace bytes, that spares the file system a change of its own.
func SyncData(file File) error {
	switch f := file.(type) {
	case watchedFile:
		return f.sync(SyncData)
	case dirFile:
		return blocking.SyncData(f.File)
	}
	return file.Sync()
}

// A Stamp changes when a file is written to. It doesn't when the medium decays.
type Stamp struct{ Bytes, ModifiedUnixNs int64 }

// ReadFull fills p from a file, or gives up with ErrStalled.
func ReadFull(disk Disk, path string, p []byte, offset int64) error {
	return Watch(disk).readFull(path, p, offset)
}

func openAndRead(disk Disk, path string, p []byte, offset int64) error {
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	readAt := f.ReadAt
	if local, ok := f.(dirFile); ok { // the page cache has been tried
		readAt = func(p []byte, offset int64) (int, error) { return blocking.ReadAt(local.File, p, offset) }
	}
	if n, err := readAt(p, offset); n < len(p) {
		return err
	}
	return nil
}
