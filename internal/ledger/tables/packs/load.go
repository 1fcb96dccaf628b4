package packs

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/sys/durable"
)

// An Index says where some pages are. Whoever uses the Folder keeps it.
type Index []packIndex

type packIndex struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Pages []pageIndex
}

type pageIndex struct {
	_             struct{} `cbor:",toarray"`
	Hash          Hash
	Offset, Bytes uint32
}

// Read gives one of the pages from a folder that is not open, or nil unless it is sound.
func (index Index) Read(dir string, page Hash) []byte {
	for _, listed := range index {
		if i := slices.IndexFunc(listed.Pages, func(p pageIndex) bool { return p.Hash == page }); i >= 0 {
			return listed.Pages[i].read(filepath.Join(dir, listed.Name))
		}
	}
	return nil
}

func (p pageIndex) read(pack string) []byte {
	file, err := os.Open(pack)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, p.Bytes)
	if _, err := file.ReadAt(data, int64(p.Offset)); err != nil || sha256.Sum256(data) != p.Hash {
		return nil
	}
	return data
}

// Load finds the pages of the last Index that was committed. After an error the Folder is fit only to be closed.
func (f *Folder) Load(index Index) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	for _, listed := range index {
		if err := f.loadLocked(listed); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) loadLocked(listed packIndex) error {
	p, err := f.openLocked(listed.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	p.indexed = true
	p.synced = true
	for _, page := range listed.Pages {
		if int64(page.Offset)+int64(page.Bytes) > p.bytes {
			return fmt.Errorf("%s is cut short: %w", p.name, durable.ErrCorrupt)
		}
		f.noteLocked(page.Hash, place{pack: p, offset: page.Offset, bytes: page.Bytes})
	}
	return nil
}

func (f *Folder) openLocked(name string) (*pack, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	p := &pack{name: name, file: file, bytes: info.Size()}
	f.packs = append(f.packs, p)
	f.bytes.Add(p.bytes)
	f.strays = slices.DeleteFunc(f.strays, func(stray string) bool { return stray == name })
	return p, nil
}

// Salvage reads the packs that no Index named at the start, as a crash or damage leaves them. Each page
// is named for the bytes that are found, so nobody will ask for one that is damaged.
func (f *Folder) Salvage() {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.places == nil {
		return
	}
	for _, name := range slices.Clone(f.strays) {
		p, err := f.openLocked(name)
		if err == nil { // otherwise its pages are fetched again
			f.scanLocked(p)
		}
	}
}

func (f *Folder) scanLocked(p *pack) {
	var length [lengthBytes]byte
	var data []byte
	for offset := int64(lengthBytes); ; offset += int64(len(data)) + lengthBytes {
		_, err := p.file.ReadAt(length[:], offset-lengthBytes)
		bytes := int64(binary.BigEndian.Uint32(length[:]))
		if err != nil || bytes == 0 || offset+bytes > p.bytes {
			return
		}
		data = slices.Grow(data[:0], int(bytes))[:bytes]
		if _, err := p.file.ReadAt(data, offset); err != nil {
			continue
		}
		if page := sha256.Sum256(data); !f.Has(page) {
			f.noteLocked(page, place{pack: p, offset: uint32(offset), bytes: uint32(bytes)})
		}
	}
}
