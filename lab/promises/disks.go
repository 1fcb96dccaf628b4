//go:build linux

package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// disks follows every box's floor/ through one inotify queue, which orders the changes on all of them.
// Each file that appears is hashed. No box has to be stopped, and no dip below the floor is too short to be seen.
type disks struct {
	rec     *recorder
	library *library
	fd      int
	strays  string // a folder that gets a copy of each new floor file that is no upload's
	marks   string // a watched folder of the check's own: a file made there marks a place in the queue

	mu      sync.Mutex
	watches map[int]watch
	files   map[*box]map[string]int // contents by path
	places  map[int]map[place]bool  // the same, by content
	uploads map[string]int          // contents by the id in their files' names
	unread  map[string][]place      // likewise, the files of uploads whose content is not known yet
	waiting map[string]mark
	serial  int
}

type place struct {
	box  *box
	path string
}

type watch struct {
	box *box // nil for marks
	dir string
}

type mark struct {
	op      int
	reached chan struct{}
}

const watched = syscall.IN_CREATE | syscall.IN_MOVED_TO | syscall.IN_MOVED_FROM | syscall.IN_DELETE | syscall.IN_CLOSE_WRITE

func floorOf(b *box) string { return filepath.Join(b.DataDir, "floor") }

func watchDisks(boxes []*box, marks, strays string, rec *recorder, library *library) (*disks, error) {
	fd, err := syscall.InotifyInit1(syscall.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	d := &disks{rec: rec, library: library, fd: fd, marks: marks, strays: strays,
		watches: map[int]watch{}, files: map[*box]map[string]int{}, places: map[int]map[place]bool{}, uploads: map[string]int{}, unread: map[string][]place{}, waiting: map[string]mark{}}
	if err := os.MkdirAll(marks, 0o755); err != nil {
		return nil, err
	}
	d.watch(nil, marks)
	for _, b := range boxes {
		d.files[b] = map[string]int{}
		d.watch(b, b.DataDir)
		d.scan(b, floorOf(b), "made")
	}
	go d.follow()
	return d, nil
}

func (d *disks) watch(b *box, dir string) {
	wd, err := syscall.InotifyAddWatch(d.fd, dir, watched)
	if err == nil {
		d.watches[wd] = watch{b, dir}
	} else if err != syscall.ENOENT {
		abort(fmt.Errorf("watching %s: %w", dir, err))
	}
}

func (d *disks) scan(b *box, dir, what string) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			d.watch(b, path)
		} else if err == nil {
			d.look(b, path, what)
		}
		return nil
	})
}

// look hashes a file, and records it if it is new or has changed.
// One that has gone before it could be read is taken to have had what the other files of its upload have.
func (d *disks) look(b *box, path, what string) {
	upload, _, _ := strings.Cut(filepath.Base(path), ".")
	id := cmp.Or(d.files[b][path], d.uploads[upload])
	if file, err := os.ReadFile(path); err == nil {
		id = d.identify(file)
		if id != wrongBytes {
			d.learn(upload, id)
		} else if what == "made" && d.files[b][path] == 0 {
			os.WriteFile(filepath.Join(d.strays, b.Name+"-"+filepath.Base(path)), file, 0o644)
		}
	}
	if id == 0 {
		d.unread[upload] = append(d.unread[upload], place{b, path})
	} else if d.files[b][path] != id {
		d.forget(b, path, "deleted")
		d.set(b, path, id)
		d.note(what, b, path)
	}
}

// learn also records the upload's files that were made before any could be read, and whose deletion is yet to be seen.
func (d *disks) learn(upload string, id int) {
	d.uploads[upload] = id
	for _, at := range d.unread[upload] {
		d.set(at.box, at.path, id)
		d.note("made", at.box, at.path)
	}
	delete(d.unread, upload)
}

// identify gives the content that a file is, and records it if that is a part which is new.
func (d *disks) identify(file []byte) int {
	id := d.library.ofDigest(sha256.Sum256(file))
	if id != wrongBytes {
		return id
	}
	part := d.library.addPart(file)
	if part == nil {
		return wrongBytes
	}
	d.rec.write(line{Part: part})
	return part.Content
}

func (d *disks) note(what string, b *box, path string) {
	if id := d.files[b][path]; id > 0 && !hasJudgedFloor(d.library.get(id).name) {
		return
	}
	d.rec.write(line{Copy: &Copy{What: what, T: d.rec.now(), Box: b.Name, File: path[len(floorOf(b))+1:], Content: d.files[b][path]}})
}

func (d *disks) forget(b *box, path, what string) {
	upload, _, _ := strings.Cut(filepath.Base(path), ".")
	if unread := d.unread[upload]; unread != nil {
		d.unread[upload] = slices.DeleteFunc(unread, func(at place) bool { return at == place{b, path} })
	}
	if _, known := d.files[b][path]; known {
		d.note(what, b, path)
		delete(d.places[d.files[b][path]], place{b, path})
		delete(d.files[b], path)
	}
}

func (d *disks) set(b *box, path string, id int) {
	delete(d.places[d.files[b][path]], place{b, path})
	d.files[b][path] = id
	if d.places[id] == nil {
		d.places[id] = map[place]bool{}
	}
	d.places[id][place{b, path}] = true
}

// drain empties the kernel's queue, which a large release would overflow while files are being hashed.
func (d *disks) drain(batches chan<- []byte) {
	buffer := make([]byte, 1<<16)
	for {
		n, err := syscall.Read(d.fd, buffer)
		if err == syscall.EINTR {
			continue
		} else if err != nil {
			abort(fmt.Errorf("following the disks: %w", err))
		}
		batches <- slices.Clone(buffer[:n])
	}
}

func (d *disks) follow() {
	batches := make(chan []byte, 1<<16)
	go d.drain(batches)
	for batch := range batches {
		d.mu.Lock()
		for rest := batch; len(rest) > 0; {
			wd := int(int32(binary.NativeEndian.Uint32(rest)))
			mask := binary.NativeEndian.Uint32(rest[4:])
			end := syscall.SizeofInotifyEvent + binary.NativeEndian.Uint32(rest[12:])
			if mask&syscall.IN_Q_OVERFLOW != 0 {
				abort(fmt.Errorf("the disks changed faster than they could be followed"))
			}
			if w, ok := d.watches[wd]; ok && mask&watched != 0 {
				d.changed(w, strings.TrimRight(string(rest[syscall.SizeofInotifyEvent:end]), "\x00"), mask)
			}
			rest = rest[end:]
		}
		d.mu.Unlock()
	}
}

func (d *disks) changed(w watch, name string, mask uint32) {
	path := filepath.Join(w.dir, name)
	gone := mask&(syscall.IN_DELETE|syscall.IN_MOVED_FROM) != 0
	switch {
	case w.box == nil:
		if m, ok := d.waiting[name]; ok {
			if m.op != 0 {
				d.rec.write(line{Copy: &Copy{What: "mark", T: d.rec.now(), Op: m.op}})
			}
			delete(d.waiting, name)
			close(m.reached)
		}
	case !strings.HasPrefix(path+"/", floorOf(w.box)+"/"):
	case gone && mask&syscall.IN_ISDIR != 0:
		for file := range d.files[w.box] {
			if strings.HasPrefix(file, path+"/") {
				d.forget(w.box, file, "deleted")
			}
		}
	case gone:
		d.forget(w.box, path, "deleted")
	case mask&syscall.IN_ISDIR != 0:
		d.scan(w.box, path, "made")
	default:
		d.look(w.box, path, "made")
	}
}

// mark waits until every change so far is recorded. Unless op is 0, it records that the op was acknowledged here.
func (d *disks) mark(op int) {
	m := mark{op, make(chan struct{})}
	d.mu.Lock()
	d.serial++
	name := fmt.Sprint(d.serial)
	d.waiting[name] = m
	d.mu.Unlock()
	if err := os.Symlink("mark", filepath.Join(d.marks, name)); err != nil {
		abort(err)
	}
	<-m.reached
	os.Remove(filepath.Join(d.marks, name))
}

// holders gives the boxes that have an intact copy of each content.
func (d *disks) holders() map[int][]*box {
	d.mark(0)
	d.mu.Lock()
	defer d.mu.Unlock()
	holders := map[int][]*box{}
	for b, files := range d.files {
		for _, id := range files {
			if id != wrongBytes && !slices.Contains(holders[id], b) {
				holders[id] = append(holders[id], b)
			}
		}
	}
	return holders
}

// filesByUpload counts the intact files of each upload. A site's file may have been uploaded several times.
func (d *disks) filesByUpload() map[uploadID]int {
	d.mark(0)
	d.mu.Lock()
	defer d.mu.Unlock()
	counts := map[uploadID]int{}
	for _, files := range d.files {
		for path, id := range files {
			if id != wrongBytes {
				upload, _ := uploadOf(&Copy{Content: id, File: filepath.Base(path)})
				counts[upload]++
			}
		}
	}
	return counts
}

// filesOf gives the path of each box's intact copy of a content.
func (d *disks) filesOf(content int) map[*box]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	paths := map[*box]string{}
	for at := range d.places[content] {
		paths[at.box] = at.path
	}
	return paths
}

// replace empties a killed box's disk, and moves the files of an old one into it, if one is named.
func (d *disks) replace(b *box, old string) {
	d.mark(0)
	d.mu.Lock()
	for wd, w := range d.watches {
		if w.box == b {
			syscall.InotifyRmWatch(d.fd, uint32(wd))
			delete(d.watches, wd)
		}
	}
	for path := range d.files[b] {
		d.forget(b, path, "lost")
	}
	d.mu.Unlock()
	err := os.RemoveAll(b.DataDir)
	if err == nil && old != "" {
		err = os.Rename(old, b.DataDir)
	} else if err == nil {
		err = os.Mkdir(b.DataDir, 0o700)
	}
	if err != nil {
		abort(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watch(b, b.DataDir)
	d.scan(b, floorOf(b), "restored")
}

// retire takes a drained box's files, if it has any left, to have been deleted by it.
func (d *disks) retire(b *box) {
	if err := os.RemoveAll(floorOf(b)); err != nil {
		abort(err)
	}
	d.mark(0)
}

// rot flips a bit in the floor files of a box that choose picks, and returns their contents.
func (d *disks) rot(b *box, dice dice, choose func(id int) bool) (rotted []int) {
	d.mark(0)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(d.files[b])) {
		if id := d.files[b][path]; id != wrongBytes && choose(id) && flipBit(path, dice) {
			d.note("rotted", b, path)
			d.set(b, path, wrongBytes)
			rotted = append(rotted, id)
		}
	}
	return rotted
}

// flipBit spoils a file in place and, as rot does, leaves its time of modification as it was.
func flipBit(path string, dice dice) bool {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return false
	}
	if info.Mode()&0o200 == 0 {
		os.Chmod(path, info.Mode()|0o200)
		defer os.Chmod(path, info.Mode())
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	at := dice.Int64N(info.Size())
	b := []byte{0}
	file.ReadAt(b, at)
	b[0] ^= 1 << dice.IntN(8)
	_, err = file.WriteAt(b, at)
	os.Chtimes(path, info.ModTime(), info.ModTime())
	return err == nil
}

// rescan hashes every floor file again, in case a change was missed.
func (d *disks) rescan() {
	d.mark(0)
	d.mu.Lock()
	defer d.mu.Unlock()
	for b, files := range d.files {
		for path := range files {
			if _, err := os.Stat(path); err != nil {
				d.forget(b, path, "deleted")
			}
		}
		d.scan(b, floorOf(b), "made")
	}
}
