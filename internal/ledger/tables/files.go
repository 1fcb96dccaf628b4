package tables

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/durable"
)

// PacksOf is the folder that has the pages of the store at a path.
func PacksOf(path string) string { return path + ".packs" }

// Remove deletes a store that is closed.
func Remove(path string) error { return errors.Join(os.Remove(path), os.RemoveAll(PacksOf(path))) }

// Salvage makes an empty store that need not fetch the pages which are still sound in a damaged one. That is left as it is.
func Salvage(damaged, path string) error {
	s, err := Open(path)
	if err != nil {
		return err
	}
	files, _ := os.ReadDir(PacksOf(damaged)) // whatever can't be listed or linked is fetched
	for _, file := range files {
		_ = os.Link(filepath.Join(PacksOf(damaged), file.Name()), filepath.Join(PacksOf(path), file.Name()))
	}
	return s.Close()
}

// Move puts one closed store in place of another. A crash leaves either of them there, whole.
func Move(from, to string) error {
	files, err := os.ReadDir(PacksOf(from))
	if err != nil {
		return err
	}
	if err := os.Mkdir(PacksOf(to), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, file := range files {
		if err := os.Rename(filepath.Join(PacksOf(from), file.Name()), filepath.Join(PacksOf(to), file.Name())); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(PacksOf(to)); err != nil {
		return err
	}
	return durable.Rename(from, to)
}
