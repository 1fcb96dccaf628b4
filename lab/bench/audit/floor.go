package audit

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
)

// floorDir is where, on a box's disk, its floor copies are promised to be.
const floorDir = "floor"

// stampGrain is longer than the kernel's tick. A folder that changed more
// recently than this may change again and keep the same modification time.
const stampGrain = 20 * time.Millisecond

// A disk is what the audit knows of one box's floor copies.
type disk struct {
	*Auditor
	box  system.Box
	room int64

	mu sync.Mutex
	// scanned is when the round began in which the disk was last scanned.
	scanned time.Duration
	// folders are by path. One whose modification time stands still is not listed again.
	folders map[string]*folder
	// intact counts the files that have exactly each publish's bytes. was has the counts that the current scan changed.
	intact, was  map[content.Fingerprint]int
	files, bytes int64
}

type folder struct {
	modified time.Time
	children []string
	files    map[string]*file
	listings int
	// doubtful are the files that are not intact, which may be mended without touching the folder.
	doubtful map[string]os.FileInfo
}

type file struct {
	// content has the file's size, whether or not it is intact.
	content content.Fingerprint
	intact  bool
	// listing is the last of its folder's listings that had it.
	listing int
}

func (d *disk) scanLocked(roundBegan time.Duration, reread bool) {
	if d.Caches {
		return
	}
	d.was = map[content.Fingerprint]int{}
	unvisited := maps.Clone(d.folders)
	for queue := []string{filepath.Join(d.box.DataDir, floorDir)}; len(queue) > 0; queue = queue[1:] {
		delete(unvisited, queue[0])
		queue = append(queue, d.scanFolder(queue[0], reread)...)
	}
	for path := range unvisited {
		d.forgetFolder(path)
	}
	d.reportLocked(d.scanned, history.Gone)
	d.scanned = max(d.scanned, roundBegan)
}

// reportLocked records the changes since was was reset, calling any loss by the given name.
func (d *disk) reportLocked(after time.Duration, loss history.Change) {
	now := d.Clock()
	for f, before := range d.was {
		if held := d.intact[f] > 0; held && before == 0 {
			d.record(history.Sighting{After: after, By: now, Box: d.box.Name, Change: history.Found, Content: f})
		} else if !held && before > 0 {
			d.record(history.Sighting{After: after, By: now, Box: d.box.Name, Change: loss, Content: f})
		}
	}
	d.was = nil
}

func (d *disk) scanFolder(path string, reread bool) (children []string) {
	info, err := os.Stat(path)
	if err != nil {
		if os.IsNotExist(err) {
			d.forgetFolder(path)
		}
		return nil
	}
	f := d.folders[path]
	if f == nil {
		f = &folder{files: map[string]*file{}, doubtful: map[string]os.FileInfo{}}
		d.folders[path] = f
	}
	for name, before := range f.doubtful {
		now, err := os.Stat(filepath.Join(path, name))
		if err == nil && (before == nil || !os.SameFile(before, now) || !before.ModTime().Equal(now.ModTime())) {
			d.look(f, path, name)
		}
	}
	if !reread && info.ModTime().Equal(f.modified) {
		return f.children
	}
	settled := time.Since(info.ModTime()) > stampGrain
	names, err := list(path)
	if err != nil {
		return f.children // the lab's trouble, not a loss; the next scan tries again
	}
	f.children = nil
	f.modified = time.Time{}
	f.listings++
	for _, name := range names {
		if seen := f.files[name]; seen != nil && !reread {
			seen.listing = f.listings
		} else if info, err := os.Lstat(filepath.Join(path, name)); err == nil && info.IsDir() {
			f.children = append(f.children, filepath.Join(path, name))
		} else if err == nil && info.Mode().IsRegular() {
			d.look(f, path, name)
		}
	}
	for name, seen := range f.files {
		if seen.listing != f.listings {
			d.look(f, path, name) // a listing may miss a file that is being replaced
		}
	}
	if settled {
		f.modified = info.ModTime()
	}
	return f.children
}

// list gives only the names, unsorted: most of a scan's time goes here.
func list(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(-1)
}

// look reads one file, or finds it gone.
func (d *disk) look(f *folder, dir, name string) {
	handle, err := os.Open(filepath.Join(dir, name))
	if os.IsNotExist(err) {
		d.forget(f, name)
		return
	} else if err != nil {
		f.doubtful[name] = nil
		return
	}
	defer handle.Close()
	d.forget(f, name)
	info, err := handle.Stat()
	if err != nil {
		f.doubtful[name] = nil
		return
	}
	seen := d.inspect(handle, info.Size())
	seen.listing = f.listings
	f.files[name] = seen
	if !seen.intact {
		f.doubtful[name] = info
	}
	d.count(seen, +1)
}

// inspect finds whose bytes the file begins with, and compares the rest with them.
func (d *disk) inspect(handle *os.File, size int64) *file {
	seen := &file{content: content.Fingerprint{Size: size}}
	handle.ReadAt(seen.content.Head[:], 0) // a short or failed read identifies nothing
	publish, ok := d.Catalogue.Identify(seen.content)
	if !ok {
		return seen
	}
	expected := publish.From(0)
	buffer := make([]byte, min(size, 64<<10))
	for left := size; left > 0; left -= int64(len(buffer)) {
		buffer = buffer[:min(left, int64(len(buffer)))]
		if _, err := io.ReadFull(handle, buffer); err != nil || !expected.Consume(buffer) {
			return seen
		}
	}
	seen.intact = true
	return seen
}

func (d *disk) forget(f *folder, name string) {
	if seen, known := f.files[name]; known {
		d.count(seen, -1)
	}
	delete(f.files, name)
	delete(f.doubtful, name)
}

func (d *disk) forgetFolder(path string) {
	if f := d.folders[path]; f != nil {
		for name := range f.files {
			d.forget(f, name)
		}
		delete(d.folders, path)
	}
}

func (d *disk) count(seen *file, by int) {
	d.files += int64(by)
	d.bytes += int64(by) * seen.content.Size
	if !seen.intact {
		return
	}
	if _, noted := d.was[seen.content]; !noted {
		d.was[seen.content] = d.intact[seen.content]
	}
	d.intact[seen.content] += by
	if d.intact[seen.content] == 0 {
		delete(d.intact, seen.content)
	}
}
