package store

import (
	"slices"

	"harborline.example/tidewater/internal/object"
)

// An upload may have several files at a start. One is the copy, and the others, its twins, stay until one has hashed right.
// They change only under the upload's lock.

func (f *Floor) twinsOf(upload object.UploadID) []file {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.twins[upload])
}

func (f *Floor) hasTwins(upload object.UploadID) bool { return len(f.twinsOf(upload)) > 0 }

func (f *Floor) addTwin(c file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.twins[c.upload] = append(f.twins[c.upload], c)
}

func (f *Floor) dropTwin(c file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.twins[c.upload] = slices.DeleteFunc(f.twins[c.upload], func(twin file) bool { return twin == c })
	if len(f.twins[c.upload]) == 0 {
		delete(f.twins, c.upload)
	}
}

func (f *Floor) removeTwins(upload object.UploadID) error {
	for _, twin := range f.twinsOf(upload) {
		if err := f.unlink(twin); err != nil {
			return err
		}
		f.dropTwin(twin)
	}
	return nil
}

// forget gives up an upload's file, which is no longer at its path. A twin takes its place, if there is one.
func (f *Floor) forget(upload object.UploadID) {
	var heir file
	if twins := f.twinsOf(upload); len(twins) > 0 {
		heir = twins[0]
		f.dropTwin(heir)
	}
	f.budget.ReleaseFloor(f.swap(upload, heir).charged())
}

// chooseAmongTwins follows the hashing of a copy. If that was good its twins go. If not, a twin
// that has yet to fail takes its place, and that is reported.
func (f *Floor) chooseAmongTwins(hashed file, isGood bool) (replaced bool) {
	defer f.locks.lock(hashed.upload)()
	c := f.find(hashed.upload)
	if c.generation != hashed.generation {
		return false
	}
	if isGood {
		_ = f.removeTwins(c.upload) // the next hashing tries again
		return false
	}
	for _, twin := range f.twinsOf(c.upload) {
		if c.condemned() && !twin.condemned() {
			f.addTwin(f.swap(c.upload, twin))
			f.dropTwin(twin)
			return true
		}
	}
	return false
}
