package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"harborline.example/tidewater/internal/sys/durable"
)

// A Disk is the little that the store asks of a filesystem. Paths are "folder/file".
// Nothing survives a loss of power until the file's Sync and its folder's SyncDir have returned.
type Disk interface {
	// MakeDir makes a folder, durably, unless it exists. Something damaged in its place is set aside.
	MakeDir(dir string) error
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Create makes an empty file, for reading and writing.
	Create(path string) (File, error)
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
	if n, err := f.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}

const (
	// BlockBytes is the unit in which ext4, XFS, Btrfs and tmpfs give a file room.
	BlockBytes = 4096
	// spareInodes covers the ledger's files. A file system with fewer left counts as full.
	spareInodes = 64
)

// Dir is the Disk under a folder of the operating system's.
type Dir string

// An onDir is a Dir, or a Disk that embeds one.
type onDir interface{ folder() Dir }

func (d Dir) folder() Dir { return d }

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

func (d Dir) MakeDir(dir string) error {
	err := os.MkdirAll(d.path(dir), 0o755)
	if err != nil && durable.Damaged(statFolder(d.path(dir))) && durable.SetAside(d.path(dir)) == nil {
		err = os.Mkdir(d.path(dir), 0o755)
	}
	if err != nil {
		return err
	}
	// The data folder may be new too. Its parent need not be readable by this user.
	if err := d.SyncDir(".."); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return d.SyncDir(".")
}

// statFolder fails for anything but a folder.
func statFolder(path string) error {
	_, err := os.Stat(path + "/")
	return err
}

func (d Dir) List(dir string) ([]string, error) {
	f, err := os.Open(d.path(dir))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Readdirnames(-1)
}

func (d Dir) SyncDir(dir string) error { return durable.SyncDir(d.path(dir)) }

func (d Dir) Create(path string) (File, error) { return d.open(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }

func (d Dir) Open(path string) (File, error) { return d.open(path, os.O_RDONLY) }

func (d Dir) open(path string, flags int) (File, error) {
	// With O_NONBLOCK, which a plain file ignores, Go skips four fcntl calls for each open.
	f, err := os.OpenFile(d.path(path), flags|syscall.O_NONBLOCK, 0o644)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d Dir) Stat(path string) (Stamp, error) {
	info, err := os.Stat(d.path(path))
	if err != nil {
		return Stamp{}, err
	}
	return Stamp{info.Size(), info.ModTime().UnixNano()}, nil
}

func (d Dir) Rename(from, to string) error {
	// Not os.Rename, which reports a folder in the way as EEXIST.
	if err := syscall.Rename(d.path(from), d.path(to)); err != nil {
		return &os.LinkError{Op: "rename", Old: d.path(from), New: d.path(to), Err: err}
	}
	return nil
}

// Remove also takes away a folder that stands where a file should.
func (d Dir) Remove(path string) error {
	err := os.Remove(d.path(path))
	if errors.Is(err, syscall.ENOTEMPTY) {
		return os.RemoveAll(d.path(path))
	}
	return err
}

// Available is how many more bytes the file system would take from this process.
func (d Dir) Available() (int64, error) {
	var s syscall.Statfs_t
	if err := syscall.Statfs(string(d), &s); err != nil {
		return 0, err
	}
	if s.Files > 0 && s.Ffree < spareInodes {
		return 0, nil
	}
	return int64(s.Bavail) * int64(s.Bsize), nil
}
