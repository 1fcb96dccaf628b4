package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

// keepForAYear is the Cache-Control of a file whose name changes with its bytes.
const keepForAYear = "public, max-age=31536000, immutable"

// A listing is a folder as it was at one time.
type listing struct {
	files []object.File // with no roots yet
	// measured has the rule files too.
	measured map[string]os.FileInfo
}

// listFolder finds all that is wrong with a folder's names and sizes, and reads no file.
func listFolder(folder *os.Root, bucket string) (listing, error) {
	l := listing{measured: map[string]os.FileInfo{}}
	err := fs.WalkDir(folder.FS(), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && isHidden(key) {
			return fs.SkipDir
		}
		if entry.IsDir() || isHidden(key) {
			return nil
		}
		info, err := folder.Stat(key) // which follows a link, unless it leads out of the folder
		if err != nil {
			return err
		}
		l.measured[key] = info
		if object.IsRuleFile(key) {
			return nil
		}
		_, badName := object.ParseName(bucket + "/" + key)
		switch {
		case badName != nil:
			return fmt.Errorf("%q: %w", key, badName)
		case !info.Mode().IsRegular():
			return fmt.Errorf("%s is neither a file nor a link to one", key)
		case info.Size() > object.MaxBytes:
			return fmt.Errorf("%s has %s, and an object may have at most %s", key, size(info.Size()), size(object.MaxBytes))
		case len(l.files) == object.MaxReleaseFiles:
			return fmt.Errorf("%s has more than the %d files that a release may have (is it the build's output folder?)", folder.Name(), object.MaxReleaseFiles)
		}
		l.files = append(l.files, object.File{Key: key, Bytes: info.Size()})
		return nil
	})
	if err == nil && len(l.files) == 0 {
		err = fmt.Errorf("%s is empty, or has only hidden files, and a release must have a file", folder.Name())
	}
	return l, err
}

// confirmUnchanged fails if any file has changed, come or gone since the listing was made.
func (l listing) confirmUnchanged(folder *os.Root, bucket string) error {
	now, err := listFolder(folder, bucket)
	if err != nil {
		return err
	}
	for _, keys := range []map[string]os.FileInfo{l.measured, now.measured} {
		for key := range keys {
			before := l.measured[key]
			after := now.measured[key]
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
	var total, done int64
	for i, file := range files {
		if slices.ContainsFunc(immutable, func(prefix string) bool { return strings.HasPrefix(file.Key, prefix) }) {
			files[i].CacheControl = keepForAYear
		}
		total += file.Bytes
	}
	chunk := make([]byte, object.ChunkBytes)
	for i, file := range files {
		files[i].Root, err = rootOf(folder, file, chunk)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", file.Key, err)
		}
		done += file.Bytes
		bar.update(done, total)
	}
	return files, nil
}

// readRules reads the folder's _headers and _redirects, if it has them. The box will check them again, knowing the site's host names.
func readRules(folder *os.Root) (files object.RuleFiles, err error) {
	files.Headers, err = readRuleFile(folder, object.HeadersFile)
	if err != nil {
		return files, err
	}
	files.Redirects, err = readRuleFile(folder, object.RedirectsFile)
	if err != nil {
		return files, err
	}
	_, err = rules.Parse(files, nil)
	return files, err
}

// readRuleFile reads no more than it takes to tell that the file is too long.
func readRuleFile(folder *os.Root, key string) (string, error) {
	info, err := folder.Stat(key)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is neither a file nor a link to one", key)
	}
	in, err := folder.Open(key)
	if err != nil {
		return "", err
	}
	defer in.Close()
	text, err := io.ReadAll(io.LimitReader(in, object.MaxRuleBytes+1))
	return string(text), err
}

// isHidden reports whether a file or folder is one of those, such as .env and .git, that hold secrets and not pages.
// RFC 8615's folder is meant to be served.
func isHidden(key string) bool {
	name := path.Base(key)
	return strings.HasPrefix(name, ".") && name != "." && name != ".well-known"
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
