package engine

import (
	"fmt"
	"io/fs"
	"strings"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"

	"harborline.example/tidewater/internal/service/guest"
)

var errRequestLimit = fmt.Errorf("it wrote a request of more than %d MiB to /fetch", guest.MaxFetchBytes>>20)

// root is "/" for a guest whose bucket has powers. The box says what is there, and has /secrets. This adds the two things that are written to.
type root struct {
	objects
	drafts *drafts
}

func newRoot(d *drafts) *root {
	r := &root{drafts: d}
	r.ask = func(q guest.FileQuestion) guest.FileAnswer {
		q.AtRoot = true
		return d.askBox(q)
	}
	return r
}

func (r *root) OpenFile(name string, flag wasi.Oflag, mode fs.FileMode) (wasi.File, wasi.Errno) {
	if key, ok := inObjects(name); ok {
		return r.drafts.OpenFile(key, flag, mode)
	}
	name = keyOf(name)
	if name == "fetch" {
		return &fetchFile{ask: r.ask}, 0
	}
	folder, isOutbox := strings.CutPrefix(name, "outbox/")
	if !isOutbox || flag&writeFlags == 0 {
		return r.objects.OpenFile(name, flag, mode)
	}
	folder += "/"
	d := r.drafts
	if errno := d.mayChange(folder); errno != 0 {
		return nil, errno
	}
	if d.appends[folder] == nil {
		d.appends[folder] = d.newDraft()
		d.charge(0)
	}
	return &draftFile{draft: d.appends[folder], drafts: d, path: "/" + name, isAppending: true}, 0
}

// inObjects gives a name's part below /objects. The engine crosses into no other mount from a folder that is open.
func inObjects(name string) (key string, ok bool) {
	name = keyOf(name)
	if name == "objects" {
		return ".", true
	}
	return strings.CutPrefix(name, "objects/")
}

func (r *root) Stat(name string) (sys.Stat_t, wasi.Errno) {
	if key, ok := inObjects(name); ok {
		return r.drafts.Stat(key)
	}
	return r.objects.Stat(name)
}

func (r *root) Lstat(name string) (sys.Stat_t, wasi.Errno) { return r.Stat(name) }

// Mkdir has nothing to do in /outbox, where a program may well make a file's folder first.
func (r *root) Mkdir(name string, mode fs.FileMode) wasi.Errno {
	if key, ok := inObjects(name); ok {
		return r.drafts.Mkdir(key, mode)
	}
	if strings.HasPrefix(keyOf(name), "outbox/") {
		return 0
	}
	return wasi.EROFS
}

func (r *root) Unlink(name string) wasi.Errno { return changeInObjects(name, r.drafts.Unlink) }

func (r *root) Rmdir(name string) wasi.Errno { return changeInObjects(name, r.drafts.Rmdir) }

func (r *root) Rename(from, to string) wasi.Errno {
	return changeInObjects(from, func(from string) wasi.Errno {
		return changeInObjects(to, func(to string) wasi.Errno { return r.drafts.Rename(from, to) })
	})
}

func changeInObjects(name string, change func(key string) wasi.Errno) wasi.Errno {
	key, ok := inObjects(name)
	if !ok {
		return wasi.EROFS
	}
	return change(key)
}

// A fetchFile is /fetch. The first read after a write sends what was written, and the reads then give the answer.
type fetchFile struct {
	wasi.UnimplementedFile
	ask             func(guest.FileQuestion) guest.FileAnswer
	request, answer []byte
}

func (f *fetchFile) Stat() (sys.Stat_t, wasi.Errno) {
	return sys.Stat_t{Dev: deviceOf("/fetch"), Mode: 0o666, Nlink: 1}, 0
}

func (f *fetchFile) SetAppend(bool) wasi.Errno { return 0 }

// Seek does nothing. C needs one between writing and reading.
func (f *fetchFile) Seek(seekOffset, int) (int64, wasi.Errno) { return 0, 0 }

func (f *fetchFile) Write(p []byte) (int, wasi.Errno) {
	if len(f.request)+len(p) > guest.MaxFetchBytes {
		panic(errRequestLimit)
	}
	f.request = append(f.request, p...)
	return len(p), 0
}

func (f *fetchFile) Read(p []byte) (int, wasi.Errno) {
	if len(f.request) > 0 {
		answer := f.ask(guest.FileQuestion{Op: guest.Fetch, Request: f.request})
		f.request = nil
		f.answer = answer.Window
		if answer.Failed {
			return 0, wasi.EIO
		}
	}
	n := copy(p, f.answer)
	f.answer = f.answer[n:]
	return n, 0
}
