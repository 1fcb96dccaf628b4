package catalog

import (
	"slices"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A service that uses a folder as a queue leaves a day's deletions among its few files. An index of
// all the names that exist would cost every box a row for each. So a box indexes only the folders in which
// it has had to pass many deletions, in memory, a little further at each look. No entry goes by these.

const (
	// maxFolderIndexes, each with maxIndexedFiles names, take about 16 MB.
	maxFolderIndexes = 64
	maxIndexedFiles  = 4096
)

// A folderIndex lists the files among the first names under a prefix.
type folderIndex struct {
	prefix string
	// through is the last name that it covers. files are in order.
	through object.Name
	files   []object.Name
	// newestDeletion is at or above that of each other name that it covers.
	newestDeletion object.Version
}

// folderIndexes are changed with the catalogue's caching held: by an edit, or else by a reader that also holds looking.
type folderIndexes struct {
	looking sync.Mutex
	all     []*folderIndex // the least lately used first
}

// FirstFile is First, but passes over the deletions that the prefix's index covers, and extends that by a page if need be.
// So it may give a deletion too. passed is at or above the versions of those that it has passed over.
func (c *Catalog) FirstFile(prefix, after string) (r object.Record, ok bool, passed object.Version) {
	c.folders.looking.Lock()
	defer c.folders.looking.Unlock()
	c.caching.RLock() // so that the index and the view are of one position
	defer c.caching.RUnlock()
	c.store.View(func(v *tables.View) {
		index := c.folders.use(prefix)
		if index.fileAfter(after) == "" {
			index.extend(v)
		}
		passed = index.newestDeletion
		if file := index.fileAfter(after); file != "" {
			r, ok = before(v, file, anyVersion)
		} else {
			r, ok = newestIn{v}.First(prefix, max(after, string(index.through)))
		}
	})
	return r, ok, passed
}

// use finds a prefix's index, or begins one.
func (f *folderIndexes) use(prefix string) *folderIndex {
	index := &folderIndex{prefix: strings.Clone(prefix)}
	i := slices.IndexFunc(f.all, func(other *folderIndex) bool { return other.prefix == prefix })
	if i >= 0 {
		index = f.all[i]
		f.all = slices.Delete(f.all, i, i+1)
	} else if len(f.all) == maxFolderIndexes {
		f.all = slices.Delete(f.all, 0, 1)
	}
	f.all = append(f.all, index)
	return index
}

// follow comes at the end of an edit, given the names whose rows it has changed, of those that covers.
func (f *folderIndexes) follow(v *tables.View, changed []object.Name) {
	for _, name := range changed {
		newest, exists := before(v, name, anyVersion)
		for _, index := range f.all {
			if index.covers(name) {
				index.set(name, exists && !newest.Deleted, newest.Version)
			}
		}
	}
}

func (f *folderIndexes) covers(name object.Name) bool {
	return slices.ContainsFunc(f.all, func(index *folderIndex) bool { return index.covers(name) })
}

// forgetUnder is for names that change with no change of their rows, as at a switch.
func (f *folderIndexes) forgetUnder(prefix string) {
	f.all = slices.DeleteFunc(f.all, func(index *folderIndex) bool { return strings.HasPrefix(index.prefix, prefix) })
}

func (x *folderIndex) covers(name object.Name) bool {
	return name <= x.through && strings.HasPrefix(string(name), x.prefix) && !name.HasQuery()
}

// fileAfter gives the first file in the index that comes after a name, or "".
func (x *folderIndex) fileAfter(name string) object.Name {
	i, _ := slices.BinarySearch(x.files, object.Name(name+pastQueries))
	if i == len(x.files) {
		return ""
	}
	return x.files[i]
}

// extend has the index cover up to rowsPerView more names.
func (x *folderIndex) extend(v *tables.View) {
	for range min(rowsPerView, maxIndexedFiles-len(x.files)) {
		r, ok := newestIn{v}.First(x.prefix, string(x.through))
		if !ok {
			return
		}
		x.through = r.Name
		x.set(r.Name, !r.Deleted, r.Version)
	}
}

// set notes the newest version of a name that the index covers. An index that has too many files then covers fewer names.
func (x *folderIndex) set(name object.Name, isFile bool, version object.Version) {
	i, isListed := slices.BinarySearch(x.files, name)
	switch {
	case isFile && !isListed:
		x.files = slices.Insert(x.files, i, name)
	case !isFile && isListed:
		x.files = slices.Delete(x.files, i, i+1)
	}
	if !isFile {
		x.newestDeletion = max(x.newestDeletion, version)
	}
	if len(x.files) > maxIndexedFiles {
		x.files = x.files[:maxIndexedFiles]
		x.through = x.files[maxIndexedFiles-1]
	}
}
