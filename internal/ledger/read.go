package ledger

import (
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Everything in this file is answered from this box's own memory and disk.
// The slices and maps in a Record may be shared, and must not be modified.

// Position is the last entry that this box has. Whatever is read afterwards is at least that new.
func (view *View) Position() object.Version { return view.catalog.Position() }

// Roster returns the members.
func (view *View) Roster() *roster.Roster { return view.catalog.Roster() }

// Revoked reports whether a box's certificate is no longer to be believed.
func (view *View) Revoked(box roster.Box) bool { return view.catalog.Revoked(box) }

// Voters lists the boxes that have a vote.
func (view *View) Voters() []roster.Box { return view.catalog.Summary().VoterSet.Voters() }

// Unrevoked lists, in order, the boxes that have left the roster and were not revoked. Their certificates are still believed.
func (view *View) Unrevoked() []roster.Box { return view.catalog.Unrevoked() }

// HasLeft reports whether a box was removed or revoked, and has no seat among the voters.
func (view *View) HasLeft(box roster.Box) bool {
	_, seated := view.catalog.Summary().VoterSet.SeatOf(box)
	return view.catalog.Removed(box) && !seated
}

// Newest returns a name's newest record, which may be a deletion.
func (view *View) Newest(name object.Name) (object.Record, bool) {
	if view.follower != nil {
		view.follower.TakeName(name)
	}
	return view.catalog.Newest(name)
}

// under is the catalogue, once it has whatever is deferred of the names that begin with a prefix.
func (view *View) under(prefix string) *catalog.Catalog {
	if view.follower != nil {
		view.follower.TakePrefix(prefix)
	}
	return view.catalog
}

// Forgotten is the version to give with a 404 for a name that has no record. A retention rule may have dropped its deletion,
// and this is at least as high, so a client that is told it can't be taken back to the name's bytes by a box that is behind.
func (view *View) Forgotten(name object.Name) object.Version {
	horizon := view.catalog.Forgotten(name.Bucket())
	// The name may have been published since the caller found no record, and a sweep have followed. A 404 must not outrank that publish.
	if newest, isKnown := view.catalog.Newest(name); isKnown {
		return min(horizon, newest.Version-1)
	}
	return horizon
}

// ForgottenSize is the catalogue's.
func (view *View) ForgottenSize(name object.Name) int64 { return view.catalog.ForgottenSize(name) }

// Before returns a name's newest unreleased record strictly below a version.
func (view *View) Before(name object.Name, v object.Version) (object.Record, bool) {
	return view.catalog.Before(name, v)
}

// At returns one of a name's unreleased records. Unlike Lookup, it finds a release's links, and nothing staged.
func (view *View) At(name object.Name, v object.Version) (object.Record, bool) {
	return view.catalog.At(name, v)
}

// Lookup returns a version's record. If there is none, Outcomes says why.
func (view *View) Lookup(v object.Version) (object.Record, bool) { return view.catalog.Lookup(v) }

// List returns the newest record, deletions included, of up to limit names
// that begin with prefix and come after the name after.
func (view *View) List(prefix, after string, limit int) []object.Record {
	return view.under(prefix).List(prefix, after, limit)
}

// ListWithQueries is the catalogue's.
func (view *View) ListWithQueries(prefix, after string, limit int) []object.Record {
	return view.under(prefix).ListWithQueries(prefix, after, limit)
}

// Names returns up to limit of the names that come after one, deleted ones included.
func (view *View) Names(after object.Name, limit int) []object.Name {
	return view.catalog.Names(after, limit)
}

// Versions returns up to limit records, deletions included, of the names that begin with prefix: by name,
// and newest first. It resumes after a name's version, or after the whole name if afterVersion is zero.
func (view *View) Versions(prefix string, afterName object.Name, afterVersion object.Version, limit int) []object.Record {
	return view.under(prefix).Versions(prefix, afterName, afterVersion, limit)
}

// Scan returns up to limit unreleased records after a version, in order.
func (view *View) Scan(after object.Version, limit int) []object.Record {
	return view.catalog.Scan(after, limit)
}

// FindUploads returns the records after a version that some uploads became.
func (view *View) FindUploads(uploads []object.UploadID, after object.Version) []object.Record {
	return view.catalog.FindUploads(uploads, after)
}

// Bucket returns a bucket's settings. It is cheap enough for every read.
func (view *View) Bucket(name string) object.Bucket { return view.catalog.Bucket(name) }

// IsPrivate reports whether a name is read only with a token or a signature.
func (view *View) IsPrivate(name object.Name) bool {
	settings := view.catalog.Bucket(name.Bucket())
	return settings.IsPrivate(name)
}

// BucketAt finds the bucket that has a host name, which must be in lower case and without a port.
func (view *View) BucketAt(host string) (name string, ok bool) { return view.catalog.BucketAt(host) }

// HostFreed is a position since which a host name that is no bucket's has been so, or zero if it never was one's.
func (view *View) HostFreed(host string) object.Version { return view.catalog.HostFreed(host) }

// SettingsStamp is equal to an earlier one only if no bucket's settings, release or host names have changed since.
func (view *View) SettingsStamp() any { return view.catalog.SettingsStamp() }

// Buckets returns the settings of every bucket that has any.
func (view *View) Buckets() map[string]object.Bucket { return view.catalog.Buckets() }

// Setting returns one setting.
func (view *View) Setting(key string) ([]byte, bool) { return view.catalog.Setting(key) }

// Settings returns the settings whose keys begin with prefix, by their whole keys.
func (view *View) Settings(prefix string) map[string][]byte { return view.catalog.Settings(prefix) }

// Orders lists the audit trail from a date on, oldest first.
func (view *View) Orders(sinceUnixMs int64) []catalog.Order { return view.catalog.Orders(sinceUnixMs) }
