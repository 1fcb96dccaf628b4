package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/cli/foreign"
	"harborline.example/tidewater/internal/object"
)

// maxLinkedFolders is far more than a build has, and is walked in a second.
const maxLinkedFolders = 20_000

// A lister makes a listing.
type lister struct {
	listing
	folder *os.Root
	// top is the folder's absolute path, with no link in it.
	top, bucket string
	// linkedFolders bounds the walk, since links to folders of links multiply.
	linkedFolders int
}

// listFolder finds all that is wrong with a folder's names and sizes, and reads no file.
func listFolder(folder *os.Root, bucket string) (listing, error) {
	top, err := filepath.Abs(folder.Name())
	if err == nil {
		top, err = filepath.EvalSymlinks(top)
	}
	if err != nil {
		return listing{}, err
	}
	l := lister{listing: listing{entries: map[string]entry{}}, folder: folder, top: top, bucket: bucket}
	err = l.walk(".", []string{"."})
	if err == nil && len(l.files) == 0 {
		err = fmt.Errorf("%s is empty, or has only hidden files, and a release must have a file", folder.Name())
	}
	return l.listing, err
}

// walk lists the last of some folders, each of which was reached from the one before, under a prefix of keys.
func (l *lister) walk(prefix string, folders []string) error {
	within := folders[len(folders)-1]
	children, err := fs.ReadDir(l.folder.FS(), within)
	if err != nil {
		return err
	}
	for _, child := range children {
		key := path.Join(prefix, child.Name())
		if isHidden(key) {
			l.hidden = append(l.hidden, key)
		}
		if isHidden(key) && !foreign.MayGuard(key) {
			continue
		}
		e, err := l.resolve(key, path.Join(within, child.Name()), child)
		switch {
		case err != nil:
		case !e.info.IsDir():
			err = l.add(key, e)
		case isHidden(key): // a folder that only has the name of some settings
		case slices.Contains(folders, e.path) || l.linkedFolders > maxLinkedFolders:
			err = fmt.Errorf("%s is a link in a loop, or one of too many links to folders", key)
		default:
			err = l.walk(key, append(folders, e.path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resolve follows a link, however it is spelt, if it ends inside the folder.
func (l *lister) resolve(key, at string, child fs.DirEntry) (entry, error) {
	if child.Type() != fs.ModeSymlink {
		info, err := child.Info() // which, unlike Stat, doesn't open each folder on the way again
		return entry{path: at, info: info}, err
	}
	target, err := filepath.EvalSymlinks(filepath.Join(l.top, at))
	if err != nil {
		return entry{}, fmt.Errorf("%s is a link that leads nowhere: %w", key, err)
	}
	at, err = filepath.Rel(l.top, target)
	if err != nil || !filepath.IsLocal(at) {
		return entry{}, fmt.Errorf("%s is a link to %s, outside the folder; copy that in if it is meant to be served", key, target)
	}
	info, err := l.folder.Stat(at)
	if err == nil && info.IsDir() {
		l.linkedFolders++
	}
	return entry{path: filepath.ToSlash(at), info: info}, err
}

func (l *lister) add(key string, e entry) error {
	if !e.info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a file nor a link to one", key)
	}
	l.entries[key] = e
	if object.IsRuleFile(key) || isHidden(key) {
		return nil
	}
	_, badName := object.ParseName(l.bucket + "/" + key)
	switch {
	case badName != nil:
		return fmt.Errorf("%q: %w", key, badName)
	case e.info.Size() > object.MaxVersionBytes:
		return fmt.Errorf("%s has %s, and an object may have at most %s", key, size(e.info.Size()), size(object.MaxVersionBytes))
	case len(l.files) == object.MaxReleaseFiles:
		return fmt.Errorf("%s has more than the %d files that a release may have (is it the build's output folder?)", l.folder.Name(), object.MaxReleaseFiles)
	}
	l.files = append(l.files, object.File{Key: key, Bytes: e.info.Size()})
	return nil
}
