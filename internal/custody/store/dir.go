package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/sys/blocking"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// BlockBytes is the unit in which ext4, XFS, Btrfs and tmpfs give a file room.
	BlockBytes = 4096
	// spareInodes covers the ledger's files. A file system with fewer left counts as full.
	spareInodes = 64
)

// ErrDisplaced means that a Dir's path has come to lead elsewhere, as to a bare mount point. It says nothing of any file.
var ErrDisplaced = errors.New("the data directory is not the one that the box started on; put that back, or restart the box")

// A Dir is the Disk in a folder of the operating system's. It holds that folder open, and finds every file from there,
// so nothing that comes to stand at the folder's path is ever read, written or believed.
//
// The path serves only to tell whether the next start would find this folder. While it would not, what
// is here must not count as kept, so every method of a Disk but Remove fails with ErrDisplaced.
type Dir struct {
	path string
	self fs.FileInfo
	// Both are the folder. A Root follows no link that leads out of it, so it serves only Lacks, and to clear things away.
	root *os.Root
	held *os.File
}

// OpenDir opens a folder that exists.
func OpenDir(path string) (*Dir, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	held, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	d := &Dir{path: path, root: root, held: held}
	d.self, err = held.Stat()
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close lets go of the folder. Files that are open stay so.
func (d *Dir) Close() error { return errors.Join(d.held.Close(), d.root.Close()) }

// CheckInPlace fails while the path leads anywhere else.
func (d *Dir) CheckInPlace() error {
	now, err := os.Stat(d.path)
	if err != nil || !os.SameFile(now, d.self) {
		return ErrDisplaced
	}
	return nil
}

// Lacks reports whether a file is surely not in the folder, wherever that now is. It is never sure of one behind
// a link that leads out of the folder, since that may be to another volume, which is only away.
func (d *Dir) Lacks(path string) bool {
	_, err := d.root.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// inPlace is anywhere, unless the folder is displaced.
func (d *Dir) inPlace(op, path string, call func(dir int) error) error {
	if err := d.CheckInPlace(); err != nil {
		return err
	}
	return d.anywhere(op, path, call)
}

// anywhere makes a system call with the folder's descriptor, which is not given to another file meanwhile, even by Close.
func (d *Dir) anywhere(op, path string, call func(dir int) error) error {
	var result error = unix.EINTR
	conn, err := d.held.SyscallConn()
	for err == nil && result == unix.EINTR {
		err = conn.Control(func(dir uintptr) { result = call(int(dir)) })
	}
	if err != nil {
		result = fs.ErrClosed
	}
	if result != nil {
		return &fs.PathError{Op: op, Path: filepath.Join(d.path, path), Err: result}
	}
	return nil
}

// MakeDir implements Disk.
func (d *Dir) MakeDir(dir string) error {
	err := d.mkdir(dir)
	if err != nil && !errors.Is(err, ErrDisplaced) {
		found := durable.Insist(d.path, func() error {
			_, err := d.Stat(dir + "/") // which fails for anything but a folder
			return err
		})
		if found == nil {
			err = nil
		} else if errors.Is(found, durable.ErrCorrupt) && d.Rename(dir, asideName(dir)) == nil {
			err = d.mkdir(dir)
		}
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

func (d *Dir) mkdir(path string) error {
	return d.inPlace("mkdir", path, func(dir int) error { return unix.Mkdirat(dir, path, 0o755) })
}

// asideName is where something damaged is kept, as by durable.SetAside.
func asideName(path string) string { return fmt.Sprintf("%s.damaged-%016x", path, rand.Uint64()) }

// List implements Disk.
func (d *Dir) List(dir string) ([]string, error) {
	f, err := d.open(dir, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Readdirnames(-1)
}

// Walk implements Disk.
func (d *Dir) Walk(dir string, visit func(name string) bool) error {
	const namesAtOnce = 1024
	f, err := d.open(dir, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	for err == nil {
		var names []string
		names, err = f.Readdirnames(namesAtOnce)
		for _, name := range names {
			if !visit(name) {
				return nil
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// SyncDir implements Disk.
func (d *Dir) SyncDir(dir string) error {
	f, err := d.open(dir, unix.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(blocking.Sync(f), f.Close())
}

// Create implements Disk.
func (d *Dir) Create(path string) (File, error) {
	return asFile(d.open(path, unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC))
}

// Edit implements Disk.
func (d *Dir) Edit(path string) (File, error) { return asFile(d.open(path, unix.O_RDWR)) }

// Open implements Disk.
func (d *Dir) Open(path string) (File, error) { return asFile(d.open(path, unix.O_RDONLY)) }

func asFile(f *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return dirFile{f}, nil
}

// A dirFile lets other goroutines run while it is synced.
type dirFile struct{ *os.File }

func (f dirFile) Sync() error { return blocking.Sync(f.File) }

func (d *Dir) open(path string, flags int) (*os.File, error) {
	var fd int
	err := d.inPlace("open", path, func(dir int) (err error) {
		// O_NONBLOCK, which a plain file ignores, keeps a pipe in a file's place from hanging the call.
		fd, err = unix.Openat(dir, path, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o644)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), filepath.Join(d.path, path)), nil
}

// Stat implements Disk.
func (d *Dir) Stat(path string) (Stamp, error) {
	var s unix.Stat_t
	err := d.inPlace("stat", path, func(dir int) error { return unix.Fstatat(dir, path, &s, 0) })
	if err != nil {
		return Stamp{}, err
	}
	return stampOf(&s), nil
}

func stampOf(s *unix.Stat_t) Stamp { return Stamp{Bytes: s.Size, ModifiedUnixNs: s.Mtim.Nano()} }

// Rename implements Disk.
func (d *Dir) Rename(from, to string) error {
	return d.inPlace("rename "+from+" to", to, func(dir int) error { return unix.Renameat(dir, from, dir, to) })
}

// Remove also takes away a folder that stands where a file should. It works while the Dir is displaced, or a
// erased file would be left to take room for which nobody accounts.
func (d *Dir) Remove(path string) error {
	err := d.anywhere("remove", path, func(dir int) error { return unix.Unlinkat(dir, path, 0) })
	if errors.Is(err, unix.EISDIR) {
		return d.root.RemoveAll(path)
	}
	return err
}

// Available is how many more bytes the file system would take from this process.
func (d *Dir) Available() (int64, error) {
	var s unix.Statfs_t
	if err := d.inPlace("statfs", ".", func(dir int) error { return unix.Fstatfs(dir, &s) }); err != nil {
		return 0, err
	}
	if s.Files > 0 && s.Ffree < spareInodes {
		return 0, nil
	}
	return int64(s.Bavail) * unitBytes(&s), nil
}
