package store

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// A start reads a folder listedAtOnce names at a time, and has sizersAtOnce such batches under way. Memory then never holds
	// all the names, and a cold disk has a queue to work on.
	listedAtOnce = 256
	sizersAtOnce = 8
)

// clearStaging does what it can. A disk that won't let it will refuse new copies too, but may still have good ones.
func (f *Floor) clearStaging() {
	f.faults.note(f.disk.MakeDir(stagingDir))
	names, err := ListAtStart(f.disk, stagingDir)
	f.faults.note(err)
	for _, name := range names {
		f.unstage(stagingDir+"/"+name, 0)
		number, _ := strconv.ParseUint(name, 10, 63)
		f.staged.Store(max(f.staged.Load(), number)) // so that no new stage has the name of one that stays
	}
}

// load takes in the copies in one folder.
func (f *Floor) load(dir string) error {
	if err := f.disk.MakeDir(dir); err != nil {
		return err
	}
	// The last process may have died between a rename and its sync, and this one will vouch for the file.
	unsynced := f.faults.note(f.disk.SyncDir(dir)) != nil
	err := f.disk.survey(dir, func(name string, found sighting) {
		label, ok := parseLabel(name)
		if ok && (file{upload: label.Upload}).dir() == dir { // or it is somebody else's file
			f.admit(label, found, unsynced)
		}
	})
	if err != nil && f.disk.isUnlistable(dir) {
		f.faults.note(err)
		return f.replaceFolder(dir)
	}
	return err
}

// isUnlistable reports whether a folder itself is damaged, on a disk that otherwise works.
func (w *Watchdog) isUnlistable(dir string) bool {
	d, isDir := w.Disk.(*Dir)
	list := func() error {
		_, err := d.List(dir)
		return err
	}
	return isDir && errors.Is(durable.Insist(d.path, list), durable.ErrCorrupt)
}

// replaceFolder sets a damaged folder aside, and moves the copies that were found in it to a new one. The rest stay where they are.
func (f *Floor) replaceFolder(dir string) error {
	aside, err := f.disk.renewFolder(dir)
	if err != nil {
		return err
	}
	for label := range f.All() {
		c := f.find(label.Upload)
		if c.dir() == dir && f.disk.Rename(aside+"/"+path.Base(c.path()), c.path()) != nil {
			f.forget(label.Upload)
		}
	}
	return f.disk.SyncDir(dir)
}

// renewFolder sets a folder aside, and makes an empty one in its place.
func (w *Watchdog) renewFolder(dir string) (aside string, _ error) {
	aside = asideName(dir)
	err := w.Rename(dir, aside)
	if err != nil {
		return "", err
	}
	return aside, w.MakeDir(dir)
}

// ListAtStart lists a folder. If the folder itself is damaged it is set aside, and the files that can be listed move to a new one.
func ListAtStart(disk Disk, dir string) ([]string, error) {
	w := Watch(disk)
	names, err := w.List(dir)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	if !w.isUnlistable(dir) {
		return w.List(dir)
	}
	aside, err := w.renewFolder(dir)
	if err != nil {
		return names, err
	}
	return slices.DeleteFunc(names, func(name string) bool { return w.Rename(aside+"/"+name, dir+"/"+name) != nil }), w.SyncDir(dir)
}

// admit takes in a file that was found at the start.
func (f *Floor) admit(label Label, found sighting, unsynced bool) {
	c := f.newFile(label, found.stamp, f.footprintOf(found))
	c.mark(unreadable, f.faults.note(found.err) != nil || unsynced)
	f.budget.addFloor(c.charged())
	if other := f.swap(c.upload, c); other.exists() {
		f.addTwin(other)
	}
}

// footprintOf is what a file that was found at the start is charged. One whose size can't be read may be as large as any, until Weigh.
func (f *Floor) footprintOf(found sighting) int64 {
	if found.err != nil {
		return f.budget.presumedBytes()
	}
	return f.budget.Footprint(found.stamp.Bytes)
}

// A sighting is what Stat gave for a file.
type sighting struct {
	stamp Stamp
	err   error
}

func (w *Watchdog) sight(path string) (s sighting) {
	s.stamp, s.err = w.Stat(path)
	return s
}

// Sizes gives the size of each file in a folder, or zero where it can't be read. It is far cheaper than a Stat for each.
func Sizes(disk Disk, dir string) (map[string]int64, error) {
	var mu sync.Mutex
	sizes := map[string]int64{}
	return sizes, Watch(disk).survey(dir, func(name string, found sighting) {
		mu.Lock()
		defer mu.Unlock()
		sizes[name] = found.stamp.Bytes
	})
}

// survey visits each name in a folder, perhaps from several goroutines at once.
func (w *Watchdog) survey(dir string, visit func(name string, found sighting)) error {
	visitSingly := func(names []string) {
		for _, name := range names {
			visit(name, w.sight(dir+"/"+name))
		}
	}
	d, isDir := w.Disk.(*Dir)
	if !isDir {
		names, err := w.List(dir)
		visitSingly(names)
		return err
	}
	folder, err := d.open(dir, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer folder.Close()
	var sizers errgroup.Group
	sizers.SetLimit(sizersAtOnce)
	for err == nil {
		var names []string
		names, err = folder.Readdirnames(listedAtOnce)
		sizers.Go(func() error {
			found, err := look(w, dir, func() ([]sighting, error) { return d.sightAll(dir, names) })
			if err != nil { // one file that hangs must not condemn the rest
				visitSingly(names)
			}
			for i := range found {
				visit(names[i], found[i])
			}
			return nil
		})
	}
	_ = sizers.Wait() // none fails
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// sightAll is Stat for some files of one folder, at one system call each.
func (d *Dir) sightAll(dir string, names []string) ([]sighting, error) {
	folder, err := d.open(dir, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	fd := int(folder.Fd())
	found := make([]sighting, len(names))
	for i, name := range names {
		var s unix.Stat_t
		if unix.Fstatat(fd, name, &s, 0) == nil {
			found[i].stamp = stampOf(&s)
		} else {
			found[i].stamp, found[i].err = d.Stat(dir + "/" + name) // which names the file in its error
		}
	}
	return found, nil
}
