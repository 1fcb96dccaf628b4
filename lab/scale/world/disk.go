package world

import (
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"unique"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/lab/scale/machine"
)

const floorFolder = "floor/"

// A disk is a store.Disk in memory that never fails. It tells the promises of each floor copy that comes or goes.
type disk struct {
	box      *box
	promises *promises

	mu     sync.Mutex
	files  map[string]*file
	writes int64
}

func newDisk(b *box, p *promises) *disk {
	return &disk{box: b, promises: p, files: map[string]*file{}}
}

// preload puts a floor copy on the disk.
func (d *disk) preload(path string, data []byte) {
	d.files[path] = &file{disk: d}
	d.files[path].put(data, 0)
	d.promises.copyMade(d.box, path)
}

func (*disk) MakeDir(string) error { return nil }
func (*disk) SyncDir(string) error { return nil }

func (d *disk) List(dir string) (names []string, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path := range d.files {
		name, inside := strings.CutPrefix(path, dir+"/")
		if inside {
			names = append(names, name)
		}
	}
	return names, nil
}

func (d *disk) Walk(dir string, visit func(name string) bool) error {
	names, err := d.List(dir)
	_ = slices.ContainsFunc(names, func(name string) bool { return !visit(name) })
	return err
}

func (d *disk) Create(path string) (store.File, error) {
	d.box.machine.Charge(machine.FileCost)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[path] = &file{disk: d}
	return d.files[path], nil
}

func (d *disk) Open(path string) (store.File, error) {
	d.box.machine.Charge(machine.FileCost)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[path] == nil {
		return nil, fs.ErrNotExist
	}
	return d.files[path], nil
}

func (d *disk) Stat(path string) (store.Stamp, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[path]
	if f == nil {
		return store.Stamp{}, fs.ErrNotExist
	}
	return store.Stamp{Bytes: f.bytes, ModifiedUnixNs: f.modified}, nil
}

func (d *disk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[from] == nil {
		return fs.ErrNotExist
	}
	if d.files[to] == nil && strings.HasPrefix(to, floorFolder) {
		d.promises.copyMade(d.box, to)
	}
	d.files[to] = d.files[from]
	delete(d.files, from)
	return nil
}

func (d *disk) Remove(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[path] == nil {
		return fs.ErrNotExist
	}
	if strings.HasPrefix(path, floorFolder) {
		d.promises.copyRemoved(d.box, path)
	}
	delete(d.files, path)
	return nil
}

// A file's fields are guarded by its disk's lock.
type file struct {
	disk *disk
	// blocks are kept once, however many disks have them. What one lacks of blockBytes is zeros.
	blocks   []unique.Handle[string]
	bytes    int64
	modified int64
}

const blockBytes = store.BlockBytes

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := int(min(int64(len(p)), max(f.bytes-offset, 0)))
	clear(p[:n])
	for done := 0; done < n; {
		at := int(offset) + done
		block := f.blocks[at/blockBytes].Value()
		copy(p[done:n], block[min(at%blockBytes, len(block)):])
		done += blockBytes - at%blockBytes
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.put(p, offset)
	f.disk.writes++
	f.modified = f.disk.writes
	return len(p), nil
}

func (f *file) put(p []byte, offset int64) {
	f.resize(max(f.bytes, offset+int64(len(p))))
	for done := 0; done < len(p); {
		at := int(offset) + done
		var block [blockBytes]byte
		kept := copy(block[:], f.blocks[at/blockBytes].Value())
		n := copy(block[at%blockBytes:], p[done:])
		f.blocks[at/blockBytes] = unique.Make(string(block[:max(kept, at%blockBytes+n)]))
		done += n
	}
}

func (f *file) resize(length int64) {
	blocks := int((length + blockBytes - 1) / blockBytes)
	for len(f.blocks) < blocks {
		f.blocks = append(f.blocks, unique.Make(""))
	}
	f.blocks = f.blocks[:blocks]
	f.bytes = length
}

// Truncate is only ever given whole blocks.
func (f *file) Truncate(length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.resize(length)
	return nil
}

func (*file) Sync() error  { return nil }
func (*file) Close() error { return nil }

func (d *disk) Edit(path string) (store.File, error) { return d.Open(path) }
