// Package backup copies a network's ledger and versions to a folder or to S3, and back.
//
//	network              the network's ID
//	files/ab/abcd…-1024  a version's exact bytes, named for their root hash and their size
//	ledger/ab/abcd…      a page of the catalogue, or a run of later entries, named for its SHA-256
//	snapshots/…          one for each backup that was finished: which pages and runs make it up
//	epochs/3             one for each epoch that a restore has opened: the names of the snapshots that were there then
//
// Nothing is ever changed or deleted, and a snapshot is written last. So a backup can be interrupted at any moment, and the next sends only what is new.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
)

// A Store keeps named blobs. It is safe for concurrent use.
type Store interface {
	// Put durably saves all that r gives, or nothing if that ends in an error.
	Put(ctx context.Context, name string, r io.Reader) error
	// Get fails with fs.ErrNotExist if there is no such blob.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List gives the size of each blob under a folder, by its whole name.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// IsPublic reports whether anybody may read a blob, which must exist. An error is no answer.
	IsPublic(ctx context.Context, name string) (bool, error)
}

// Open finds the store at a folder's path, or at s3://BUCKET/PREFIX.
func Open(location string) (Store, error) {
	if rest, isS3 := strings.CutPrefix(location, "s3://"); isS3 {
		return openS3(rest)
	}
	if strings.Contains(location, "://") {
		return nil, fmt.Errorf("%s is neither a folder nor s3://BUCKET/PREFIX; give an S3 server's URL in AWS_ENDPOINT_URL", location)
	}
	return folder(location), nil
}

const (
	// partialDir has the files that are being written. One that has been left alone for abandonedAfter is of a process that died.
	partialDir     = "partial"
	abandonedAfter = time.Hour
)

// A folder is a Store that only its owner can read.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Put(_ context.Context, name string, r io.Reader) error {
	if err := errors.Join(makeDir(f.path(partialDir)), makeDir(filepath.Dir(f.path(name)))); err != nil {
		return err
	}
	file, err := os.CreateTemp(f.path(partialDir), "")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, r)
	if err == nil {
		err = file.Sync()
	}
	err = cmp.Or(err, file.Close())
	if err == nil {
		err = durable.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		os.Remove(file.Name())
	}
	return err
}

// makeDir durably makes a folder, and those above it.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDir(filepath.Dir(dir))
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) List(ctx context.Context, dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(string(f)), dir, func(name string, entry fs.DirEntry, err error) error {
		if name == dir && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := os.Stat(f.path(name))
		if err != nil {
			return err
		}
		sizes[name] = info.Size()
		return ctx.Err()
	})
	return sizes, err
}

func (folder) IsPublic(context.Context, string) (bool, error) { return false, nil }

// tidy removes what killed backups were writing. Whatever it can't remove only takes room.
func (f folder) tidy() {
	entries, _ := os.ReadDir(f.path(partialDir))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			os.Remove(f.path(partialDir + "/" + entry.Name()))
		}
	}
}

// spool copies all that r gives to a nameless file, which is then at its start.
func spool(r io.Reader) (*os.File, error) {
	file, err := os.CreateTemp("", "tidewater-backup-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(file, 0), r)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
