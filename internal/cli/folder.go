package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/cli/foreign"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
)

// keepForAYear is the Cache-Control of a file whose name changes with its bytes.
const keepForAYear = "public, max-age=31536000, immutable"

// readersAtOnce hash a folder's files.
const readersAtOnce = 8

// A listing is a folder as it was at one time.
type listing struct {
	files []object.File // with no roots yet
	// entries has those, the rule files, and any hidden file of rules for another server.
	entries map[string]entry
	// hidden are the hidden files and folders, which are left out.
	hidden []string
}

// An entry is the file that a key leads to.
type entry struct {
	// path is within the folder, and has no link in it.
	path string
	info os.FileInfo
}

// confirmUnchanged fails if any file has changed, come or gone since the listing was made.
func (l listing) confirmUnchanged(folder *os.Root, bucket string) error {
	now, err := listFolder(folder, bucket)
	if err != nil {
		return err
	}
	for _, keys := range []map[string]entry{l.entries, now.entries} {
		for key := range keys {
			before := l.entries[key].info
			after := now.entries[key].info
			if before == nil || after == nil || !looksUnchanged(before, after) {
				return fmt.Errorf("%s: %w; try again when the folder is finished", key, errChanged)
			}
		}
	}
	return nil
}

// readFolder describes the listed files as a release.
func readFolder(folder *os.Root, listed listing, immutable []string, bar *progress) (files []object.File, err error) {
	defer bar.end()
	files = slices.Clone(listed.files)
	var total int64
	for i, file := range files {
		if slices.ContainsFunc(immutable, func(prefix string) bool { return isUnder(file.Key, prefix) }) {
			files[i].CacheControl = keepForAYear
		}
		total += file.Bytes
	}
	var next, done atomic.Int64
	readers, unfailed := errgroup.WithContext(context.Background())
	for range readersAtOnce {
		readers.Go(func() (err error) {
			chunk := make([]byte, object.ChunkBytes)
			for i := next.Add(1) - 1; i < int64(len(files)) && unfailed.Err() == nil; i = next.Add(1) - 1 {
				file := &files[i]
				file.Root, err = rootOf(folder, object.File{Key: listed.entries[file.Key].path, Bytes: file.Bytes}, chunk)
				if err != nil {
					return fmt.Errorf("reading %s: %w", file.Key, err)
				}
				bar.update(done.Add(file.Bytes), total)
			}
			return nil
		})
	}
	return files, readers.Wait()
}

// isUnder reports whether a key has a prefix, which may be spelt as a path is in _headers: "/assets/*".
func isUnder(key, prefix string) bool {
	prefix = strings.TrimPrefix(prefix, "./")
	return strings.HasPrefix(key, strings.TrimRight(strings.TrimPrefix(prefix, "/"), "*"))
}

// notes are what the publisher may not expect of a deploy.
func (l listing) notes(immutable []string) (notes []string) {
	const mostNamed = 10
	if len(l.hidden) > 0 {
		notes = append(notes, "left out, as hidden or another host's settings: "+diagnosis.List(l.hidden, mostNamed))
	}
	for _, prefix := range immutable {
		if !slices.ContainsFunc(l.files, func(file object.File) bool { return isUnder(file.Key, prefix) }) {
			notes = append(notes, fmt.Sprintf("--immutable %s matches no file; it takes the start of a path within the folder", prefix))
		}
	}
	for _, file := range l.files {
		if foreign.IsStrayRules(file.Key) {
			notes = append(notes, file.Key+" is served as a file, and has no effect: only _headers and _redirects at the folder's top are rules")
		}
	}
	return notes
}

// isHidden reports whether a file or folder is one of those, such as .env, .git and netlify.toml, that hold secrets and not pages.
// RFC 8615's folder is meant to be served.
func isHidden(key string) bool {
	name := path.Base(key)
	return strings.HasPrefix(name, ".") && name != ".well-known" || foreign.IsHostSettings(key)
}

func rootOf(folder *os.Root, file object.File, chunk []byte) (string, error) {
	in, err := folder.Open(file.Key)
	if err != nil {
		return "", err
	}
	defer in.Close()
	var sums object.ChunkHashes
	for left := file.Bytes; left > 0; left -= object.ChunkBytes {
		part := chunk[:min(left, object.ChunkBytes)]
		if _, err := io.ReadFull(in, part); err != nil {
			return "", err
		}
		sums = sums.Add(part)
	}
	if !endsAt(in, file.Bytes) {
		return "", errChanged
	}
	root := sums.Root()
	return hex.EncodeToString(root[:]), nil
}
