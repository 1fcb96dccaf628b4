package tables

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables/boltfile"
	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/ledger/tables/segment"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// rootMagic begins the root file. The hash of the rest follows.
	rootMagic = "tidewater tables 1\n"
	// checkedAtStartBytes of the newest pages are read at a start, which is under a second of cheap flash.
	// Damage in the rest is found when it is read.
	checkedAtStartBytes = 64 << 20
)

// A root is the one file that is ever replaced. So a crash leaves one checkpoint or the next, whole.
type root struct {
	Manifest Manifest    `cbor:"1,keyasint"`
	Index    packs.Index `cbor:"2,keyasint"`
}

// commit makes a checkpoint the one on the disk.
func (s *Store) commit(c checkpoint) error {
	return s.disk.Packs.Commit(c.pages(), func(index packs.Index) error {
		body := wire.Encode(root{Manifest: c.manifest(), Index: index})
		sum := sha256.Sum256(body)
		if err := durable.WriteFile(s.path, slices.Concat([]byte(rootMagic), sum[:], body)); err != nil {
			return err
		}
		return s.anchor.Check() // or the root that counts is still the old one
	})
}

// load finds the checkpoint on the disk, or gives a new store an empty one.
func (s *Store) load() (checkpoint, error) {
	data, err := readRoot(s.path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && s.disk.Packs.HasStrays():
		return checkpoint{}, fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
	case errors.Is(err, fs.ErrNotExist):
		return checkpoint{}, s.commit(checkpoint{})
	case errors.Is(err, errNotARoot):
		return s.migrate()
	case err != nil:
		return checkpoint{}, err
	}
	r, err := decodeRoot(data)
	if err == nil {
		err = s.disk.Packs.Load(r.Index)
	}
	if err != nil {
		return checkpoint{}, err
	}
	c, err := s.open(r.Manifest)
	if err != nil {
		return checkpoint{}, err
	}
	return c, s.check(c)
}

func decodeRoot(data []byte) (root, error) {
	body := data[min(len(data), sha256.Size):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(data, sum[:]) {
		return root{}, durable.ErrCorrupt
	}
	return wire.DecodeRow[root](body)
}

// A Remnant is a store that is closed, and whose root is sound, whatever has become of its pages.
type Remnant struct {
	root
	path string
}

// RemnantAt reads a store's root.
func RemnantAt(path string) (Remnant, error) {
	data, err := readRoot(path)
	if err != nil {
		return Remnant{}, err
	}
	r, err := decodeRoot(data)
	return Remnant{root: r, path: path}, err
}

// Page gives nil for one that is damaged.
func (r Remnant) Page(page Hash) []byte { return r.Index.Read(PacksOf(r.path), page) }

var errNotARoot = errors.New("the file is not a root")

// readRoot gives what follows a file's rootMagic.
func readRoot(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(len(rootMagic))))
	if err == nil && string(data) != rootMagic {
		return nil, errNotARoot
	} else if err == nil {
		data, err = io.ReadAll(file)
	}
	return data, err
}

// open reads a checkpoint's lists.
func (s *Store) open(m Manifest) (checkpoint, error) {
	c := checkpoint{note: m.Note}
	for _, lists := range m.Segments {
		opened, err := s.disk.Open(lists)
		if err != nil {
			return checkpoint{}, err
		}
		c.segments = append(c.segments, opened)
	}
	return c, nil
}

// check reads the newest pages, or all if the last run was stopped by one.
func (s *Store) check(c checkpoint) error {
	_, err := os.Stat(suspectFile(s.path))
	isSuspect := err == nil
	checked := 0
	for _, page := range slices.Backward(c.pages()) {
		if checked >= checkedAtStartBytes && !isSuspect {
			break
		}
		data, err := s.disk.Packs.Read(page)
		if err != nil {
			return err
		}
		checked += len(data)
	}
	_ = os.Remove(suspectFile(s.path)) // if it stays, the next start is only slower
	return nil
}

// migrate copies the rows of an earlier build's file into a segment. The root then takes that file's place, in one rename.
func (s *Store) migrate() (c checkpoint, err error) {
	s.disk.Packs.Salvage() // what an earlier try wrote, so that no number of them fills the disk
	w := s.disk.NewWriter()
	err = boltfile.Read(s.path, w.Add)
	if err == nil {
		c.segments = make([]*segment.Segment, 1)
		c.segments[0], err = w.Finish()
	}
	if err == nil {
		err = s.commit(c)
	}
	if err != nil {
		s.disk.Packs.Retain(nil)
	}
	return c, err
}
