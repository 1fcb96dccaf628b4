// Package durable makes changes to a directory survive a loss of power.
package durable

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/blocking"
)

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(blocking.Sync(d), d.Close())
}

// Rename durably puts a synced file in place of another.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SetAside frees a damaged file's or folder's name, and keeps it for whoever wants to look, beside any kept before.
func SetAside(path string) error {
	return Rename(path, fmt.Sprintf("%s.damaged-%016x", path, rand.Uint64()))
}

// WriteFile replaces a small file atomically and durably. Only its owner can read it.
func WriteFile(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	err = errors.Join(err, blocking.Sync(f), f.Close())
	if err == nil {
		err = Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
	}
	return err
}
