package faults

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// empty removes everything in dir, and leaves dir.
func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// copyTree copies folders and plain files with their modes and times, as an operator's backup would.
func copyTree(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		target := filepath.Join(to, path[len(from):])
		if entry.IsDir() {
			return os.MkdirAll(target, info.Mode().Perm())
		} else if !entry.Type().IsRegular() {
			return nil
		}
		return cmp.Or(copyFile(path, target, info.Mode().Perm()), os.Chtimes(target, info.ModTime(), info.ModTime()))
	})
}

func copyFile(from, to string, mode fs.FileMode) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return cmp.Or(err, target.Close())
}
