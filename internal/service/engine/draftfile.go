package engine

import (
	"time"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"

	"harborline.example/tidewater/internal/service/guest"
)

// A draft is the bytes of a file that the guest is writing. All who have it open share it.
type draft struct {
	bytes []byte
	// source is the key of the object that it began as, if any.
	source   string
	isEdited bool
	// inode and modified are provisional, once it is edited.
	inode    uint64
	modified time.Time
}

func (d *drafts) newDraft() *draft {
	return &draft{inode: guest.ProvisionalInode(), modified: d.clock.now()}
}

func (d *draft) resize(all *drafts, size int64) {
	growth := min(size, guest.MaxWrittenBytes+1) - int64(len(d.bytes))
	all.charge(growth)
	d.modified = all.clock.now()
	if !d.isEdited {
		d.inode = guest.ProvisionalInode()
	}
	d.isEdited = true
	if size == 0 && growth < 0 {
		d.source = "" // none of its bytes are left for its headers to describe
	}
	d.bytes = append(d.bytes, make([]byte, max(growth, 0))...)[:size]
}

// A draftFile is a draft that is open.
type draftFile struct {
	wasi.UnimplementedFile
	*draft
	drafts                  *drafts
	path                    string
	offset                  int64
	isAppending, isReadOnly bool
}

func (f *draftFile) size() int64 { return int64(len(f.bytes)) }

func (f *draftFile) Stat() (sys.Stat_t, wasi.Errno) {
	modified := f.modified.Truncate(time.Millisecond).UnixNano()
	return sys.Stat_t{Dev: deviceOf(f.path), Ino: f.inode, Mode: 0o644, Nlink: 1, Size: f.size(), Mtim: modified, Ctim: modified}, 0
}

func (f *draftFile) IsAppend() bool { return f.isAppending }

func (f *draftFile) SetAppend(on bool) wasi.Errno {
	f.isAppending = on
	return 0
}

func (f *draftFile) Seek(offset seekOffset, whence int) (int64, wasi.Errno) {
	return seek(&f.offset, f.size(), offset, whence)
}

func (f *draftFile) Read(p []byte) (int, wasi.Errno) {
	n, errno := f.Pread(p, f.offset)
	f.offset += int64(n)
	return n, errno
}

func (f *draftFile) Pread(p []byte, offset int64) (int, wasi.Errno) {
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	return copy(p, f.bytes[min(offset, f.size()):]), 0
}

func (f *draftFile) Write(p []byte) (int, wasi.Errno) {
	if f.isAppending {
		f.offset = f.size()
	}
	n, errno := f.Pwrite(p, f.offset)
	f.offset += int64(n)
	return n, errno
}

func (f *draftFile) Pwrite(p []byte, offset int64) (int, wasi.Errno) {
	end := offset + int64(len(p))
	if offset < 0 || end < offset {
		return 0, wasi.EINVAL
	}
	if errno := f.Truncate(max(f.size(), end)); errno != 0 {
		return 0, errno
	}
	return copy(f.bytes[offset:], p), 0
}

func (f *draftFile) Truncate(size int64) wasi.Errno {
	switch {
	case f.isReadOnly:
		return wasi.EBADF
	case size < 0:
		return wasi.EINVAL
	}
	f.resize(f.drafts, size)
	return 0
}
