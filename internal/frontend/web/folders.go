package web

import (
	"hash/maphash"
	"strings"
	"sync/atomic"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

// A box that is cut off tells a service that a deleted file is missing, unless its client knows that the name has become a folder.
// So a version is noted with the folders on its path whose names are known to have been files'.
// To note the others too would fill a cookie several times as fast, and then that box would refuse names that it owes.

// keptPaths is how many folders' lookups are remembered. Each would cost a read half as much again as all else that the frontend does.
const keptPaths = 1024

var pathSeed = maphash.MakeSeed()

// formerFiles has a slot for the latest path of each hash.
type formerFiles [keptPaths]atomic.Pointer[checkedPath]

// A checkedPath holds for every version up to a position. A box that has heard of a later file has heard of that version too.
type checkedPath struct {
	path    string
	asOf    object.Version
	folders []object.Name
}

// noteFolders enters in a cookie the folders that a version shows to exist. A release's link needs none, since it is noted for its whole bucket.
func (fe *Frontend) noteFolders(seen *session.Versions, rec *object.Record) {
	path := string(rec.Name[:strings.LastIndexByte(string(rec.Name), '/')+1])
	if rec.Stored != 0 || rec.Deleted || strings.Count(path, "/") < 2 {
		return
	}
	slot := &fe.formerFiles[maphash.String(pathSeed, path)%keptPaths]
	checked := slot.Load()
	if checked == nil || checked.path != path || checked.asOf < rec.Version {
		checked = fe.checkPath(strings.Clone(path))
		slot.Store(checked)
	}
	for _, folder := range checked.folders {
		seen.Note(folder, rec.Version)
	}
}

func (fe *Frontend) checkPath(path string) *checkedPath {
	checked := &checkedPath{path: path, asOf: fe.cfg.Catalog.Position()}
	for name := range session.Folders(path) {
		if _, known := fe.cfg.Catalog.Newest(name); known {
			checked.folders = append(checked.folders, session.Subfolder(string(name)+"/"))
		}
	}
	return checked
}
