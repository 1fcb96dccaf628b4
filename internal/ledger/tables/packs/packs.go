// Package packs keeps immutable pages on disk, and finds each by its hash. Many pages share one file, a pack,
// so that a large catalogue takes few descriptors, and a flush few syncs.
package packs

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/pagecache"
)

const (
	// fullBytes is the size at which a pack takes no more pages.
	fullBytes = 64 << 20
	// lengthBytes come before each page, so that a pack can be read with no other file's help.
	lengthBytes = 4
	suffix      = ".pack"
	// lockTimeout lets a process that has just been killed finish dying.
	lockTimeout = 2 * time.Second
	lockGap     = 50 * time.Millisecond
)

// ErrAbsent means that no pack has a page.
var ErrAbsent = errors.New("no such page is kept")

// An UnreadableError is about a page that is kept, and whose bytes the disk did not give.
type UnreadableError struct {
	Page Hash
	Err  error
}

func (e *UnreadableError) Error() string { return fmt.Sprintf("read page %x: %v", e.Page[:8], e.Err) }
func (e *UnreadableError) Unwrap() error { return e.Err }

// A Hash names a page. It is the page's SHA-256.
type Hash = [sha256.Size]byte

// A Set is some pages.
type Set = map[Hash]bool

type pack struct {
	name  string
	file  *os.File
	bytes int64
	// indexed is set while an Index that may be on the disk names the pack.
	indexed bool
	synced  bool
}

type place struct {
	pack          *pack
	offset, bytes uint32
}

// A Folder is some packs. Reads never wait for a write.
type Folder struct {
	dir    *os.File // which is locked
	anchor durable.Anchor
	bytes  atomic.Int64
	reader *pagecache.Reader

	writing sync.Mutex // is taken before mu
	packs   []*pack
	filling *pack // takes the next page, if it isn't nil
	// strays are the files that the Index did not name at the start.
	strays []string

	mu     sync.RWMutex
	places map[Hash]place // changed under both locks; nil once the Folder is closed
}

// Open opens or creates a Folder, which has no pages until Load. It fails if another process has it open.
func Open(path string) (*Folder, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := lock(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s (is a box already using it?): %w", path, err), dir.Close())
	}
	files, err := os.ReadDir(path)
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	f := &Folder{dir: dir, anchor: durable.AnchorOf(filepath.Join(path, suffix)), reader: pagecache.NewReader(), places: map[Hash]place{}}
	for _, file := range files {
		if strings.HasSuffix(file.Name(), suffix) {
			f.strays = append(f.strays, file.Name())
		}
	}
	return f, nil
}

func lock(dir *os.File) error {
	for began := time.Now(); ; time.Sleep(lockGap) {
		err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil || time.Since(began) >= lockTimeout {
			return err
		}
	}
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir.Name(), name) }

// HasStrays reports whether there are packs that no Index has named.
func (f *Folder) HasStrays() bool {
	f.writing.Lock()
	defer f.writing.Unlock()
	return len(f.strays) > 0
}

// Bytes is the room that the packs take.
func (f *Folder) Bytes() int64 { return f.bytes.Load() }

func (f *Folder) find(page Hash) place {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.places[page]
}

// Has reports whether a page is kept.
func (f *Folder) Has(page Hash) bool { return f.find(page).pack != nil }

// ReadAt fills part from a page. The caller must check the bytes.
func (f *Folder) ReadAt(page Hash, part []byte, offset uint32) error {
	for {
		at := f.find(page)
		if at.pack == nil {
			return ErrAbsent
		}
		err := f.reader.ReadAt(at.pack.file, part, int64(at.offset)+int64(offset))
		switch {
		case err == nil:
			return nil
		case errors.Is(err, os.ErrClosed): // the page has just been moved, or dropped
		case err == io.EOF:
			return &UnreadableError{Page: page, Err: durable.ErrCorrupt}
		default:
			return &UnreadableError{Page: page, Err: err}
		}
	}
}

// Read returns a whole page, which it has checked.
func (f *Folder) Read(page Hash) ([]byte, error) {
	at := f.find(page)
	if at.pack == nil {
		return nil, ErrAbsent
	}
	data := make([]byte, at.bytes)
	if err := f.ReadAt(page, data, 0); err != nil {
		return nil, err
	}
	if sha256.Sum256(data) != page {
		return nil, &UnreadableError{Page: page, Err: durable.ErrCorrupt}
	}
	return data, nil
}

// Put keeps a page under its hash, unless it is kept already. It is not durable until a Commit names it.
func (f *Folder) Put(page Hash, data []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.Has(page) {
		return nil
	}
	return f.putLocked(page, data)
}

// Replace is Put for a page whose kept bytes are damaged.
func (f *Folder) Replace(page Hash, data []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.putLocked(page, data)
}

func (f *Folder) putLocked(page Hash, data []byte) error {
	at, err := f.appendLocked(data)
	if err == nil {
		f.noteLocked(page, at)
	}
	return err
}

func (f *Folder) noteLocked(page Hash, at place) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.places[page] = at
}

func (f *Folder) checkWritableLocked() error {
	if f.places == nil {
		return os.ErrClosed
	}
	return f.anchor.Check()
}

func (f *Folder) appendLocked(data []byte) (place, error) {
	if err := f.checkWritableLocked(); err != nil {
		return place{}, err
	}
	if f.filling == nil || f.filling.bytes >= fullBytes {
		name := fmt.Sprintf("%016x%s", rand.Uint64(), suffix) // random, so that the packs of two folders can be put together
		file, err := os.OpenFile(f.path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return place{}, err
		}
		f.filling = &pack{name: name, file: file}
		f.packs = append(f.packs, f.filling)
	}
	p := f.filling
	_, err := p.file.WriteAt(binary.BigEndian.AppendUint32(nil, uint32(len(data))), p.bytes)
	if err == nil {
		_, err = p.file.WriteAt(data, p.bytes+lengthBytes)
	}
	if err != nil {
		return place{}, err
	}
	at := place{pack: p, offset: uint32(p.bytes + lengthBytes), bytes: uint32(len(data))}
	p.bytes += int64(lengthBytes + len(data))
	f.bytes.Add(int64(lengthBytes + len(data)))
	return at, nil
}

// Close closes the files. Afterwards every page is absent.
func (f *Folder) Close() (err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.places == nil {
		return nil
	}
	f.mu.Lock()
	f.places = nil
	f.mu.Unlock()
	for _, p := range f.packs {
		err = errors.Join(err, p.file.Close())
	}
	f.packs = nil
	return errors.Join(err, f.dir.Close())
}
