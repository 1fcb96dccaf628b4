package service

import (
	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

// A caller's cookies must cover all that its call has come across, and tell it nothing of the names that it may not read.
// So all of those are noted as one, at the position of the bucket's last change, whichever they were and whether or not they exist.

var errSawLost = object.Refuse(object.NotNow,
	"this client may have seen a version of a file that was given up when the ledger was recovered; it must forget its cookies")

// isHidden reports whether the caller must learn nothing of a name but what the service tells it.
func (f *files) isHidden(name object.Name) bool {
	return f.powers.IsWritable(name.Key()) || !f.mayReadAll && name != f.service && f.services.Gate.IsPrivate(name)
}

// mayLookAt comes before each look for a name. If that is hidden, a client that has seen what a recovery gave up is refused
// whatever its version is now, since anybody can make up such a cookie.
func (f *files) mayLookAt(name object.Name) bool {
	if !f.isHidden(name) {
		return true
	}
	f.hasUsedHidden = true
	for _, noted := range []object.Name{name, session.PrivateNames(f.bucket)} {
		bounds := api.Query{Name: noted}
		f.lost.Bound(&bounds)
		if bounds.SawLost {
			f.refusal = errSawLost
			return false
		}
	}
	return true
}

func (f *files) errUnreadable(name object.Name, err error) error {
	if f.isHidden(name) {
		return object.Refuse(object.NotNow, "the service needs a file that can't be read here now")
	}
	return object.Refuse(object.NotNow, "the service needs %s, which can't be read here now: %v", name, err)
}

func (f *files) note(name object.Name, version object.Version) {
	f.noteRecord(&object.Record{Name: name, Version: version})
}

func (f *files) noteRecord(record *object.Record) {
	f.jar.Shown.NoteRecord(record)
	f.newest = max(f.newest, record.Version)
	if f.isHidden(record.Name) {
		f.hasUsedHidden = true
	} else {
		f.told.NoteRecord(record)
	}
}

// noteBucket holds the client to a position for every name of the bucket, as a release does.
func (f *files) noteBucket(position object.Version) {
	names := object.Name(f.bucket + "/")
	f.jar.Shown.NoteRelease(names, position)
	f.told.NoteRelease(names, position)
	f.newest = max(f.newest, position)
}

// noteWritable follows a look at writable names, or a write of some.
func (f *files) noteWritable(version object.Version) {
	f.hasUsedHidden = true
	f.newest = max(f.newest, version)
}

// highest is at or above all that the client has seen, and is being shown.
func (f *files) highest() object.Version { return max(f.jar.Seen.Highest(), f.newest) }

// asOf is a position at or above all that the call has come across.
func (f *files) asOf() object.Version {
	if !f.hasUsedHidden {
		return f.newest
	}
	_, changed := f.services.Catalog.PrivateChanges(f.bucket)
	if f.newest <= f.basis.Position {
		changed = min(changed, f.basis.Position) // so that a kept answer will do for those who have had it
	}
	return max(f.newest, changed)
}

// shown is for the client's box, which will set the cookies and may not have got as far as this one.
func (f *files) shown() string {
	if f.hasUsedHidden {
		f.told.Note(session.PrivateNames(f.bucket), f.asOf())
		// A box that has yet to hear that the names are private would not look at that note. So it serves none of the bucket.
		closed, _ := f.services.Catalog.PrivateChanges(f.bucket)
		f.told.NoteRelease(f.service, closed)
		settings := f.services.Catalog.Bucket(f.bucket)
		if settings.Private && !f.stale { // the hidden names may have been a release's
			f.told.NoteRelease(f.service, settings.Release)
		}
	}
	f.services.Network.MarkOwn(&f.told)
	return f.told.Text()
}
