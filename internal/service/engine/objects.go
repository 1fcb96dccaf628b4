package engine

import (
	"hash/fnv"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"

	"harborline.example/tidewater/internal/service/guest"
)

// objects is /objects as the guest sees it. No path reaches the machine's
// file system: each is a question to the box, which answers from one bucket.
type objects struct {
	wasi.UnimplementedFS
	ask func(guest.FileQuestion) guest.FileAnswer
}

func (o *objects) OpenFile(name string, flag wasi.Oflag, _ fs.FileMode) (wasi.File, wasi.Errno) {
	if flag&writeFlags != 0 {
		return nil, wasi.EROFS
	}
	if flag&wasi.O_DIRECTORY != 0 {
		return o.find(guest.Stat, name) // it wants no bytes
	}
	return o.find(guest.Open, name)
}

func (o *objects) Stat(name string) (sys.Stat_t, wasi.Errno) {
	found, errno := o.find(guest.Stat, name)
	if errno != 0 {
		return sys.Stat_t{}, errno
	}
	return found.Stat()
}

func (o *objects) Lstat(name string) (sys.Stat_t, wasi.Errno) { return o.Stat(name) }

// keyOf cleans a name. The engine gives one that is relative to an open top folder a leading slash.
func keyOf(name string) string { return path.Clean(strings.TrimLeft(name, "/")) }

func (o *objects) find(op guest.FileOp, name string) (wasi.File, wasi.Errno) {
	name = keyOf(name)
	if len(name) > guest.MaxPathBytes {
		return nil, wasi.ENAMETOOLONG
	}
	if name == "." {
		return &file{objects: o, about: guest.FileAnswer{Dir: true}}, 0
	}
	about := o.ask(guest.FileQuestion{Op: op, Path: name})
	switch {
	case about.Missing:
		return nil, wasi.ENOENT
	case about.Failed:
		return nil, wasi.EIO
	}
	return &file{objects: o, path: name, about: about, window: about.Window}, 0
}

// A file is a directory, or one version of an object for as long as it is open.
type file struct {
	wasi.UnimplementedFile
	objects *objects
	path    string
	about   guest.FileAnswer
	// offset counts bytes in an object, and entries in a directory.
	offset int64

	window   []byte
	windowAt int64
	entries  []string
}

func (f *file) IsDir() (bool, wasi.Errno) { return f.about.Dir, 0 }

// deviceOf puts each path on a device of its own, since all the files of a release have one version, and so one inode number.
func deviceOf(path string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(path))
	return hash.Sum64()
}

func (f *file) Stat() (sys.Stat_t, wasi.Errno) {
	device := deviceOf(f.path)
	if f.about.Dir {
		return sys.Stat_t{Dev: device, Mode: fs.ModeDir | 0o555, Nlink: 1}, 0
	}
	modified := f.about.ModifiedMs * int64(time.Millisecond)
	return sys.Stat_t{Dev: device, Ino: f.about.Version, Mode: 0o444, Nlink: 1, Size: f.about.Size, Mtim: modified, Ctim: modified}, 0
}

func (f *file) Read(p []byte) (int, wasi.Errno) {
	n, errno := f.Pread(p, f.offset)
	f.offset += int64(n)
	return n, errno
}

func (f *file) Pread(p []byte, offset int64) (int, wasi.Errno) {
	if f.about.Dir {
		return 0, wasi.EISDIR
	}
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	n := 0
	for n < len(p) && offset < f.about.Size {
		if offset < f.windowAt || offset >= f.windowAt+int64(len(f.window)) {
			answer := f.objects.ask(guest.FileQuestion{Op: guest.Read, Path: f.path, Version: f.about.Version, Offset: offset})
			if len(answer.Window) == 0 {
				return 0, wasi.EIO
			}
			f.window = answer.Window
			f.windowAt = offset
		}
		copied := copy(p[n:], f.window[offset-f.windowAt:])
		n += copied
		offset += int64(copied)
	}
	return n, 0
}

// seekOffset tells go vet that Seek is the engine's, and not a mistaken io.Seeker.
type seekOffset = int64

func (f *file) Seek(offset seekOffset, whence int) (int64, wasi.Errno) {
	return seek(&f.offset, f.about.Size, offset, whence)
}

// seek moves a position in a file of some size.
func seek(position *int64, size, offset int64, whence int) (int64, wasi.Errno) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += *position
	case io.SeekEnd:
		offset += size
	default:
		return 0, wasi.EINVAL
	}
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	*position = offset
	return offset, 0
}

func (f *file) Readdir(n int) ([]wasi.Dirent, wasi.Errno) {
	if !f.about.Dir {
		return nil, wasi.ENOTDIR
	}
	if f.offset == 0 {
		answer := f.objects.ask(guest.FileQuestion{Op: guest.List, Path: f.path})
		if answer.Failed {
			return nil, wasi.EIO
		}
		f.entries = answer.Entries
	}
	var found []wasi.Dirent
	for ; f.offset < int64(len(f.entries)) && (n <= 0 || len(found) < n); f.offset++ {
		// C libraries skip an entry whose inode is zero.
		entry := wasi.Dirent{Ino: uint64(f.offset) + 1, Name: f.entries[f.offset]}
		if name, dir := strings.CutSuffix(entry.Name, "/"); dir {
			entry.Name = name
			entry.Type = fs.ModeDir
		}
		found = append(found, entry)
	}
	return found, 0
}
