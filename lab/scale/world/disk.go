package world

import (
	"bytes"
	"hash/maphash"
	"io"
	"io/fs"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/lab/scale/machine"
)

const floorFolder = "floor/"

// A disk is a store.Disk in memory that never fails. It tells the promises of each floor copy that comes or goes.
type disk struct {
	box      *box
	promises *promises
	contents *contents

	mu     sync.Mutex
	files  map[string]*file
	writes int64
}

func newDisk(b *box, p *promises, c *contents) *disk {
	return &disk{box: b, promises: p, contents: c, files: map[string]*file{}}
}

// preload puts a floor copy on the disk. It shares data's memory.
func (d *disk) preload(path string, data []byte) {
	d.files[path] = &file{disk: d, data: data, shared: true}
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
	return store.Stamp{Bytes: int64(len(f.data)), ModifiedUnixNs: f.modified}, nil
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
	disk     *disk
	data     []byte
	shared   bool // data is other files' too
	modified int64
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := copy(p, f.data[min(offset, int64(len(f.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.shared {
		f.data = bytes.Clone(f.data)
		f.shared = false
	}
	f.data = append(f.data, make([]byte, max(0, int(offset)+len(p)-len(f.data)))...)
	f.disk.writes++
	f.modified = f.disk.writes
	return copy(f.data[offset:], p), nil
}

func (*file) Sync() error { return nil }

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if !f.shared {
		f.data = f.disk.contents.share(f.data)
		f.shared = true
	}
	return nil
}

// contents keeps one copy of any bytes, however many disks have them.
type contents struct {
	seed   maphash.Seed
	byHash sync.Map
}

func (c *contents) share(data []byte) []byte {
	kept, _ := c.byHash.LoadOrStore(maphash.Bytes(c.seed, data), data)
	if !bytes.Equal(kept.([]byte), data) {
		return data
	}
	return kept.([]byte)
}

func (d *disk) Edit(path string) (store.File, error) { return d.Open(path) }
