package box

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
)

var (
	errEmptied   = errors.New("the ledger's files have gone from the data directory")
	errDisplaced = errors.New("the data directory is not the one that the box started on; put that back, or restart the box")
)

// A volume is the data directory that a box started on. Its path may come to lead elsewhere, as to a bare mount point.
// What was saved there would be hidden when the volume came back, so as a store.Disk it saves nothing meanwhile.
type volume struct {
	store.Dir
	root *os.Root
	self fs.FileInfo
}

func openVolume(path string) (*volume, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	self, err := root.Stat(".")
	if err != nil {
		root.Close()
		return nil, err
	}
	return &volume{Dir: store.Dir(path), root: root, self: self}, nil
}

func (v *volume) Close() error { return v.root.Close() }

// isEmptied reports whether the ledger's files have been deleted. It looks in the volume itself, wherever that now is.
func (v *volume) isEmptied() bool {
	_, err := v.root.Stat(filepath.Join(ledgerDirName, ledger.CatalogFile))
	return errors.Is(err, fs.ErrNotExist)
}

// checkInPlace fails while the path leads anywhere else.
func (v *volume) checkInPlace() error {
	now, err := os.Stat(string(v.Dir))
	if err != nil || !os.SameFile(now, v.self) {
		return errDisplaced
	}
	return nil
}

// MakeDir implements store.Disk.
func (v *volume) MakeDir(dir string) error {
	if err := v.checkInPlace(); err != nil {
		return err
	}
	return v.Dir.MakeDir(dir)
}

// Remove implements store.Disk. While the path leads elsewhere it goes to the volume itself, or a file that
// is only out of sight would pass for deleted, and take room for which nobody accounts.
func (v *volume) Remove(path string) error {
	if v.checkInPlace() == nil {
		err := v.Dir.Remove(path)
		if !errors.Is(err, fs.ErrNotExist) || v.checkInPlace() == nil {
			return err
		}
	}
	return v.root.Remove(path)
}

// What the path has told is believed only if it still leads to the volume afterwards. So these return errDisplaced
// in place of another folder's room, or of its lack of a file, which would pass for a deletion.

// SyncDir implements store.Disk. It is the last step of every save.
func (v *volume) SyncDir(dir string) error {
	err := v.Dir.SyncDir(dir)
	return cmp.Or(v.checkInPlace(), err)
}

// List implements store.Disk.
func (v *volume) List(dir string) ([]string, error) {
	names, err := v.Dir.List(dir)
	return names, cmp.Or(v.checkInPlace(), err)
}

// Stat implements store.Disk.
func (v *volume) Stat(path string) (store.Stamp, error) {
	stamp, err := v.Dir.Stat(path)
	if err != nil {
		return stamp, cmp.Or(v.checkInPlace(), err)
	}
	return stamp, nil
}

// Available implements store.Disk.
func (v *volume) Available() (int64, error) {
	bytes, err := v.Dir.Available()
	return bytes, cmp.Or(v.checkInPlace(), err)
}

// Rename implements store.Disk. One that has succeeded is reported so, since the caller must know where its file is.
func (v *volume) Rename(from, to string) error {
	if err := v.Dir.Rename(from, to); err != nil {
		return cmp.Or(v.checkInPlace(), err)
	}
	return nil
}
