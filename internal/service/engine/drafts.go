package engine

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	wasi "github.com/tetratelabs/wazero/experimental/sys"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
)

const writeFlags = wasi.O_WRONLY | wasi.O_RDWR | wasi.O_APPEND | wasi.O_CREAT | wasi.O_TRUNC

var errWriteLimit = fmt.Errorf("it wrote more than the limit of %d files or %d MiB, so nothing was written", guest.MaxWrittenFiles, guest.MaxWrittenBytes>>20)

// drafts is /objects for a guest that may write there. Its writes stay in this process, where it can read them back, until it has exited with 0.
type drafts struct {
	objects
	askBox func(guest.FileQuestion) guest.FileAnswer
	powers *object.Powers
	clock  clock
	// files has nil for one that was removed. appends is by folder.
	files, appends map[string]*draft
	// folders were made by the guest. They outlast the call only if it leaves files in them.
	folders map[string]bool
	// removedFolders have nothing left of what the box has in them.
	removedFolders map[string]bool
	bytes          int64
}

func newDrafts(writable []string, date clock, ask func(guest.FileQuestion) guest.FileAnswer) *drafts {
	d := &drafts{askBox: ask, powers: &object.Powers{Writable: writable}, files: map[string]*draft{}, appends: map[string]*draft{}, folders: map[string]bool{}}
	d.removedFolders = map[string]bool{}
	d.clock = date
	d.ask = d.answer
	return d
}

// charge traps the guest at a limit. After an error it might exit with 0 all the same, and half of its work be saved.
func (d *drafts) charge(bytes int64) {
	d.bytes += bytes
	if d.bytes > guest.MaxWrittenBytes || max(len(d.files)+len(d.appends), len(d.folders)) > guest.MaxWrittenFiles {
		panic(errWriteLimit)
	}
}

// report gives the box what the guest has done.
func (d *drafts) report(done *guest.Done) {
	done.Files = map[string][]byte{}
	done.Appends = map[string][]byte{}
	done.Sources = map[string]string{}
	for key, file := range d.files {
		if file == nil {
			done.Removed = append(done.Removed, key)
		} else if file.isEdited || file.source != key { // and not merely opened for writing
			done.Files[key] = file.bytes
			done.Sources[key] = file.source
		}
	}
	for folder, file := range d.appends {
		if len(file.bytes) > 0 {
			done.Appends[folder] = file.bytes
		}
	}
}

// answer is the box's, under the guest's own writes.
func (d *drafts) answer(q guest.FileQuestion) guest.FileAnswer {
	file, isChanged := d.files[q.Path]
	switch {
	case q.Op == guest.Read:
		return d.askBox(q)
	case q.Op == guest.List:
		return d.list(q)
	case file != nil:
		return guest.FileAnswer{Version: file.inode, ModifiedMs: file.modified.UnixMilli(), Size: int64(len(file.bytes))}
	case d.folders[q.Path]:
		return guest.FileAnswer{Dir: true}
	}
	answer := guest.FileAnswer{Missing: true}
	if isChanged {
		q.Op = guest.StatFolder // which the file may have hidden
	}
	if !d.removedFolders[q.Path] {
		answer = d.askBox(q)
	}
	if answer.Missing && len(d.entriesIn(q.Path+"/")) > 0 {
		return guest.FileAnswer{Dir: true}
	}
	return answer
}

func (d *drafts) list(q guest.FileQuestion) guest.FileAnswer {
	answer := d.askBox(q)
	folder := strings.TrimPrefix(q.Path+"/", "/")
	entries := slices.DeleteFunc(answer.Entries, func(entry string) bool {
		_, isChanged := d.files[folder+entry]
		subfolder, isFolder := strings.CutSuffix(folder+entry, "/")
		return isChanged || isFolder && d.removedFolders[subfolder]
	})
	entries = slices.DeleteFunc(append(entries, d.entriesIn(folder)...), func(entry string) bool {
		subfolder, isFolder := strings.CutSuffix(folder+entry, "/")
		return isFolder && d.files[subfolder] != nil // an object hides a folder
	})
	slices.Sort(entries)
	answer.Entries = slices.Compact(entries)
	return answer
}

// entriesIn lists what the guest has put in a folder.
func (d *drafts) entriesIn(folder string) (entries []string) {
	add := func(key string) {
		if below, ok := strings.CutPrefix(key, folder); ok && below != "" {
			entry, _ := object.EntryOf(below)
			entries = append(entries, entry)
		}
	}
	for key, file := range d.files {
		if file != nil {
			add(key)
		}
	}
	for key := range d.folders {
		add(key + "/")
	}
	return entries
}

// mayChange refuses a key that the guest may not write.
func (d *drafts) mayChange(key string) wasi.Errno {
	switch {
	case !d.powers.IsWritable(key):
		return wasi.EROFS
	case len(key) > object.MaxKeyBytes:
		return wasi.ENAMETOOLONG
	case !guest.IsKey(key):
		return wasi.EINVAL
	}
	return 0
}

func (d *drafts) OpenFile(name string, flag wasi.Oflag, mode fs.FileMode) (wasi.File, wasi.Errno) {
	key := keyOf(name)
	if flag&writeFlags == 0 && d.files[key] == nil {
		return d.objects.OpenFile(name, flag, mode)
	}
	if flag&wasi.O_DIRECTORY != 0 {
		return d.find(guest.Stat, name)
	}
	if strings.HasSuffix(name, "/") {
		return nil, wasi.EISDIR
	}
	file, errno := d.draftOf(key, flag)
	if errno != 0 {
		return nil, errno
	}
	return &draftFile{draft: file, drafts: d, path: key, isAppending: flag&wasi.O_APPEND != 0, isReadOnly: flag&writeFlags == 0}, 0
}

// draftOf gives the draft of a key, as some flags would have it. To replace a file is not to read it, so that conflicts with nothing.
func (d *drafts) draftOf(key string, flag wasi.Oflag) (*draft, wasi.Errno) {
	if errno := d.mayChange(key); errno != 0 {
		return nil, errno
	}
	const replace = wasi.O_CREAT | wasi.O_TRUNC
	const create = wasi.O_CREAT | wasi.O_EXCL
	var old wasi.File
	if flag&(replace|create) != replace {
		var errno wasi.Errno
		old, errno = d.findFile(key, flag&(wasi.O_TRUNC|wasi.O_EXCL) == 0)
		if errno == 0 && flag&create == create {
			return nil, wasi.EEXIST
		}
		if errno != 0 && (errno != wasi.ENOENT || flag&wasi.O_CREAT == 0) {
			return nil, errno
		}
	}
	file := d.files[key]
	if file == nil {
		file = d.newDraft()
		if old != nil && flag&wasi.O_TRUNC == 0 {
			file.source = key
			about, _ := old.Stat()
			file.resize(d, about.Size)
			if _, errno := old.Pread(file.bytes, 0); errno != 0 {
				return nil, errno
			}
			file.isEdited = false
			file.inode = about.Ino
			file.modified = time.Unix(0, about.Mtim)
		}
	}
	if flag&wasi.O_TRUNC != 0 {
		file.resize(d, 0)
	}
	d.set(key, file)
	return file, 0
}

func (d *drafts) set(key string, file *draft) {
	d.files[key] = file
	d.charge(0)
}

// findFile is find, for what must not be a folder.
func (d *drafts) findFile(key string, wantsBytes bool) (wasi.File, wasi.Errno) {
	op := guest.Stat
	if wantsBytes {
		op = guest.Open
	}
	found, errno := d.find(op, key)
	if errno != 0 {
		return nil, errno
	}
	if isDir, _ := found.IsDir(); isDir {
		return nil, wasi.EISDIR
	}
	return found, 0
}

func (d *drafts) Unlink(name string) wasi.Errno {
	key := keyOf(name)
	if errno := d.mayChange(key); errno != 0 {
		return errno
	}
	_, errno := d.findFile(key, false)
	if errno == 0 {
		d.set(key, nil)
	}
	return errno
}

// Rename is for files only.
func (d *drafts) Rename(from, to string) wasi.Errno {
	if errno := d.mayChange(keyOf(to)); errno != 0 {
		return errno
	}
	file, errno := d.draftOf(keyOf(from), wasi.O_RDWR)
	if errno == 0 {
		d.set(keyOf(from), nil)
		d.set(keyOf(to), file)
	}
	return errno
}

func (d *drafts) Mkdir(name string, _ fs.FileMode) wasi.Errno {
	key := keyOf(name)
	_, errno := d.find(guest.Stat, key)
	if errno == 0 {
		return wasi.EEXIST
	}
	if errno == wasi.ENOENT {
		errno = d.mayChange(key + "/")
	}
	if errno == 0 {
		d.folders[key] = true
		d.charge(0)
	}
	return errno
}

func (d *drafts) Rmdir(name string) wasi.Errno {
	key := keyOf(name)
	if errno := d.mayChange(key + "/"); errno != 0 {
		return errno
	}
	found, errno := d.find(guest.Stat, key)
	if errno != 0 {
		return errno
	}
	entries, errno := found.Readdir(1)
	if len(entries) > 0 {
		return wasi.ENOTEMPTY
	}
	if errno == 0 {
		delete(d.folders, key)
		d.removedFolders[key] = true
	}
	return errno
}
