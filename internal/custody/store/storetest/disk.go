// Package storetest is a store.Disk in memory that can do what real disks do
// only when it is least wanted: lose unsynced writes, fill up, rot, give errors and die mid-step.
package storetest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/custody/store"
)

// A Disk is the medium. A process reaches it through a Mount.
type Disk struct {
	readTime atomic.Int64

	mu     sync.Mutex
	files  map[string]*inode // as a running system sees them
	synced map[string]*inode // as they would be found after a loss of power
	// taken are the files that a loss of power has changed or taken away.
	taken    map[string]bool
	capacity int64
	clock    int64
	mounts   int
	hook     func(op, path string)
	refusal  error // of every change
	// Calls on paths with hungPrefix wait for hung, if there is one, to be closed.
	hungPrefix string
	hung       chan struct{}
}

type inode struct {
	// badSectors are the offsets that give EIO until they are written.
	badSectors    []int64
	bytes, synced []byte // synced is never written in place
	modified      int64
	spoiled       error // what any look at the file gives
}

// New makes an empty Disk that holds so many bytes.
func New(capacity int64) *Disk {
	return &Disk{files: map[string]*inode{}, synced: map[string]*inode{}, taken: map[string]bool{}, capacity: capacity}
}

// Before sets a hook that is called, with no lock held, ahead of each change to the disk.
// It may block, or call Unmount or LosePower to end the process at just that step.
func (d *Disk) Before(hook func(op, path string)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// Mount starts a process's use of the disk, and ends the last one's.
func (d *Disk) Mount() store.Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mounts++
	return &mount{d, d.mounts}
}

// Unmount is the death of the process: all that it does from now on fails. What it wrote stays.
func (d *Disk) Unmount() { d.Mount() }

// LosePower is Unmount, and loses whatever was not synced. With keepNames, the folders' changes
// reached the disk though nobody asked, as they may: only the files' unsynced contents are lost.
func (d *Disk) LosePower(keepNames bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mounts++
	if keepNames {
		d.synced = d.files
	}
	for name, n := range d.files {
		if !d.isSyncedLocked(name, n) {
			d.taken[name] = true
		}
	}
	d.files = maps.Clone(d.synced)
	for _, n := range d.files {
		n.bytes = slices.Clone(n.synced)
	}
}

// Clone is a backup: another Disk with the same files, all synced.
func (d *Disk) Clone() *Disk {
	c := New(d.capacity)
	for name, contents := range d.Files("") {
		c.files[name] = &inode{bytes: slices.Clone(contents), synced: contents}
	}
	c.synced = maps.Clone(c.files)
	d.mu.Lock()
	defer d.mu.Unlock()
	c.taken = maps.Clone(d.taken)
	return c
}

// Files returns a copy of the files whose paths have the prefix.
func (d *Disk) Files(prefix string) map[string][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string][]byte{}
	for name, n := range d.files {
		if strings.HasPrefix(name, prefix) {
			files[name] = slices.Clone(n.bytes)
		}
	}
	return files
}

// Paths lists the files, in order.
func (d *Disk) Paths() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files))
}

// Durable returns the contents of a file with the prefix that would outlast a loss of power, by itself
// or by the log of small copies. Do not modify them.
func (d *Disk) Durable(prefix string) ([]byte, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var torn *inode
	for name, n := range d.files {
		if !strings.HasPrefix(name, prefix) || !n.isSound() || d.synced[name] != n {
			continue
		}
		if d.isSyncedLocked(name, n) && !d.taken[name] {
			return n.synced, true
		}
		torn = n
	}
	if contents, isLogged := d.loggedLocked(prefix); isLogged {
		return contents, true
	}
	if torn == nil {
		return nil, false
	}
	return torn.synced, true
}

func (n *inode) isSound() bool { return n.spoiled == nil && len(n.badSectors) == 0 }

func (d *Disk) isSyncedLocked(name string, n *inode) bool {
	return d.synced[name] == n && bytes.Equal(n.synced, n.bytes)
}

// loggedLocked finds a file in the synced part of the log of small copies. That counts only if the
// file is the same, or a loss of power has taken it: the log is soon emptied, and mends nothing else.
func (d *Disk) loggedLocked(prefix string) ([]byte, bool) {
	for segment, log := range d.files {
		if path.Dir(segment) != store.CopyLogDir || d.synced[segment] != log {
			continue
		}
		for name, contents := range store.LoggedCopies(segment, log.synced) {
			n := d.files[name]
			isSame := n != nil && n.isSound() && bytes.Equal(n.bytes, contents)
			if strings.HasPrefix(name, prefix) && (isSame || d.taken[name]) {
				return contents, true
			}
		}
	}
	return nil, false
}

func isLog(name string) bool {
	return slices.Contains([]string{store.SidecarDir, store.CopyLogDir, store.TrashIndexDir}, path.Dir(name))
}

// Used is the size of all the files that a budget is for, and so leaves out the logs.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usedLocked()
}

func (d *Disk) usedLocked() (used int64) {
	for name, n := range d.files {
		if !isLog(name) {
			used += int64(len(n.bytes))
		}
	}
	return used
}

// Rot flips one bit in each file with the prefix, as a decaying medium does: no timestamp changes.
func (d *Disk) Rot(prefix string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, n := range d.files {
		if strings.HasPrefix(name, prefix) && len(n.bytes) > 0 {
			n.bytes[offset%len(n.bytes)] ^= 1
			n.synced = slices.Clone(n.bytes)
		}
	}
}

// RotBlocks is Rot for the first byte of one block, and then of one in so many.
func (d *Disk) RotBlocks(prefix string, first, every int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, n := range d.files {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		for at := first * store.BlockBytes; at < len(n.bytes); at += every * store.BlockBytes {
			n.bytes[at] ^= 1
		}
		n.synced = slices.Clone(n.bytes)
	}
}

// Delete removes each file with the prefix, behind the store's back.
func (d *Disk) Delete(prefix string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.files, func(name string, _ *inode) bool { return strings.HasPrefix(name, prefix) })
}

// Spoil has each file with the prefix give an error in place of its bytes, until it is replaced, or spoiled with nil.
func (d *Disk) Spoil(prefix string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, n := range d.files {
		if strings.HasPrefix(name, prefix) {
			n.spoiled = err
		}
	}
}

// SlowReads has each read take so long.
func (d *Disk) SlowReads(each time.Duration) { d.readTime.Store(int64(each)) }

// BreakSector has one offset of each file with the prefix fail its reads.
func (d *Disk) BreakSector(prefix string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, n := range d.files {
		if strings.HasPrefix(name, prefix) {
			n.badSectors = append(n.badSectors, int64(offset))
		}
	}
}

func within(offset int64, p []byte) func(int64) bool {
	return func(at int64) bool { return at >= offset && at < offset+int64(len(p)) }
}

// RefuseChanges has every change fail with an error, as on a file system that has gone read-only. nil ends that.
func (d *Disk) RefuseChanges(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refusal = err
}

// Hang has every call on a path with the prefix wait, with no error, until the disk is erased.
func (d *Disk) Hang(prefix string) (release func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	hung := make(chan struct{})
	d.hungPrefix = prefix
	d.hung = hung
	return sync.OnceFunc(func() { close(hung) })
}

type mount struct {
	*Disk
	number int
}

// do runs one operation. Those that change the disk have an op.
func (m *mount) do(op, path string, work func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if hung := m.hung; hung != nil && strings.HasPrefix(path, m.hungPrefix) {
		m.mu.Unlock()
		<-hung
		m.mu.Lock()
	}
	if hook := m.hook; hook != nil && op != "" && m.number == m.mounts {
		m.mu.Unlock()
		hook(op, path)
		m.mu.Lock()
	}
	if m.number != m.mounts {
		return fs.ErrClosed
	}
	if op != "" && m.refusal != nil {
		return m.refusal
	}
	return work()
}

// with runs an operation on a file that must exist.
func (m *mount) with(op, path string, work func(*inode)) error {
	return m.do(op, path, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		if err := m.files[path].spoiled; err != nil && op == "" {
			return err
		}
		work(m.files[path])
		return nil
	})
}

func (m *mount) MakeDir(dir string) error { return m.do("", dir, func() error { return nil }) }

func (m *mount) List(dir string) (names []string, err error) {
	err = m.do("", dir, func() error {
		for name := range m.files {
			if path.Dir(name) == dir {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	return names, err
}

func (m *mount) Walk(dir string, visit func(name string) bool) error {
	names, err := m.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if !visit(name) {
			break
		}
	}
	return err
}

func (m *mount) SyncDir(dir string) error {
	return m.do("syncdir", dir, func() error {
		maps.DeleteFunc(m.synced, func(name string, _ *inode) bool { return strings.HasPrefix(name, dir+"/") })
		for name, n := range m.files {
			if strings.HasPrefix(name, dir+"/") {
				m.synced[name] = n
			}
		}
		return nil
	})
}

func (m *mount) Create(path string) (store.File, error) {
	f := &file{mount: m, path: path, inode: &inode{}}
	return f, m.do("create", path, func() error {
		m.files[path] = f.inode
		return nil
	})
}

func (m *mount) Edit(path string) (store.File, error) { return m.Open(path) }

func (m *mount) Open(path string) (store.File, error) {
	f := &file{mount: m, path: path}
	return f, m.with("", path, func(n *inode) { f.inode = n })
}

func (m *mount) Stat(path string) (stamp store.Stamp, err error) {
	err = m.with("", path, func(n *inode) { stamp = store.Stamp{Bytes: int64(len(n.bytes)), ModifiedUnixNs: n.modified} })
	return stamp, err
}

func (m *mount) Rename(from, to string) error {
	return m.with("rename", from, func(n *inode) {
		m.files[to] = n
		delete(m.files, from)
	})
}

func (m *mount) Remove(path string) error {
	return m.with("remove", path, func(*inode) { delete(m.files, path) })
}

type file struct {
	mount *mount
	path  string
	inode *inode
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	time.Sleep(time.Duration(f.mount.readTime.Load()))
	err = f.mount.do("", f.path, func() error {
		if slices.ContainsFunc(f.inode.badSectors, within(offset, p)) {
			return syscall.EIO
		}
		n = copy(p, f.inode.bytes[min(int(offset), len(f.inode.bytes)):])
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.mount.do("write", f.path, func() error {
		f.inode.badSectors = slices.DeleteFunc(f.inode.badSectors, within(offset, p))
		more := max(0, int(offset)+len(p)-len(f.inode.bytes))
		if !isLog(f.path) && f.mount.usedLocked()+int64(more) > f.mount.capacity {
			return syscall.ENOSPC
		}
		f.inode.bytes = append(f.inode.bytes, make([]byte, more)...)
		n = copy(f.inode.bytes[offset:], p)
		f.mount.clock++
		f.inode.modified = f.mount.clock
		return nil
	})
	return n, err
}

func (f *file) Truncate(bytes int64) error {
	return f.mount.do("truncate", f.path, func() error {
		kept := f.inode.bytes[:min(int(bytes), len(f.inode.bytes))]
		f.inode.bytes = append(kept, make([]byte, int(bytes)-len(kept))...)
		return nil
	})
}

func (f *file) Sync() error {
	return f.mount.do("sync", f.path, func() error {
		f.inode.synced = slices.Clone(f.inode.bytes)
		return nil
	})
}

func (f *file) Close() error { return nil }
