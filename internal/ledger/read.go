package ledger

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Everything in this file is answered from this box's own memory and disk.
// The slices and maps in a Record may be shared, and must not be modified.

// Position is the last entry that this box has. Whatever is read afterwards is at least that new.
func (l *Ledger) Position() object.Version { return l.catalog.Position() }

// Roster returns the members.
func (l *Ledger) Roster() *roster.Roster { return l.catalog.Roster() }

// Revoked reports whether a box's certificate is no longer to be believed.
func (l *Ledger) Revoked(box roster.Box) bool { return l.catalog.Revoked(box) }

// Voters lists the boxes that have a vote.
func (l *Ledger) Voters() []roster.Box { return l.catalog.Summary().VoterSet.Voters() }

// Unrevoked lists, in order, the boxes that have left the roster and were not revoked. Their certificates are still believed.
func (l *Ledger) Unrevoked() []roster.Box { return l.catalog.Unrevoked() }

// HasLeft reports whether a box was removed or revoked, and has no seat among the voters.
func (l *Ledger) HasLeft(box roster.Box) bool {
	_, seated := l.catalog.Summary().VoterSet.SeatOf(box)
	return l.catalog.Removed(box) && !seated
}

// Newest returns a name's newest record, which may be a deletion.
func (l *Ledger) Newest(name object.Name) (object.Record, bool) { return l.catalog.Newest(name) }

// Forgotten is the version to give with a 404 for a name that has no record. A retention rule may have dropped its deletion,
// and this is at least as high, so a client that is told it can't be taken back to the name's bytes by a box that is behind.
func (l *Ledger) Forgotten(name object.Name) object.Version {
	horizon := l.catalog.Forgotten(name.Bucket())
	// The name may have been published since the caller found no record, and a sweep have followed. A 404 must not outrank that publish.
	if newest, isKnown := l.catalog.Newest(name); isKnown {
		return min(horizon, newest.Version-1)
	}
	return horizon
}

// ForgottenSize is the catalogue's.
func (l *Ledger) ForgottenSize(name object.Name) int64 { return l.catalog.ForgottenSize(name) }

// Before returns a name's newest unreleased record strictly below a version.
func (l *Ledger) Before(name object.Name, v object.Version) (object.Record, bool) {
	return l.catalog.Before(name, v)
}

// At returns one of a name's unreleased records. Unlike Lookup, it finds a release's links, and nothing staged.
func (l *Ledger) At(name object.Name, v object.Version) (object.Record, bool) {
	return l.catalog.At(name, v)
}

// Lookup returns a version's record. If there is none, Outcomes says why.
func (l *Ledger) Lookup(v object.Version) (object.Record, bool) { return l.catalog.Lookup(v) }

// List returns the newest record, deletions included, of up to limit names
// that begin with prefix and come after the name after.
func (l *Ledger) List(prefix, after string, limit int) []object.Record {
	return l.catalog.List(prefix, after, limit)
}

// Names returns up to limit of the names that come after one, deleted ones included.
func (l *Ledger) Names(after object.Name, limit int) []object.Name {
	return l.catalog.Names(after, limit)
}

// Versions returns up to limit records, deletions included, of the names that begin with prefix: by name,
// and newest first. It resumes after a name's version, or after the whole name if afterVersion is zero.
func (l *Ledger) Versions(prefix string, afterName object.Name, afterVersion object.Version, limit int) []object.Record {
	return l.catalog.Versions(prefix, afterName, afterVersion, limit)
}

// Scan returns up to limit unreleased records after a version, in order.
func (l *Ledger) Scan(after object.Version, limit int) []object.Record {
	return l.catalog.Scan(after, limit)
}

// FindUploads returns the records after a version that some uploads became.
func (l *Ledger) FindUploads(uploads []object.UploadID, after object.Version) []object.Record {
	return l.catalog.FindUploads(uploads, after)
}

// Bucket returns a bucket's settings. It is cheap enough for every read.
func (l *Ledger) Bucket(name string) object.Bucket { return l.catalog.Bucket(name) }

// IsPrivate reports whether a name is read only with a token or a signature.
func (l *Ledger) IsPrivate(name object.Name) bool {
	settings := l.catalog.Bucket(name.Bucket())
	return settings.IsPrivate(name)
}

// BucketAt finds the bucket that has a host name, which must be in lower case and without a port.
func (l *Ledger) BucketAt(host string) (name string, ok bool) { return l.catalog.BucketAt(host) }

// HostFreed is a position since which a host name that is no bucket's has been so, or zero if it never was one's.
func (l *Ledger) HostFreed(host string) object.Version { return l.catalog.HostFreed(host) }

// SettingsStamp is equal to an earlier one only if no bucket's settings, release or host names have changed since.
func (l *Ledger) SettingsStamp() any { return l.catalog.SettingsStamp() }

// Buckets returns the settings of every bucket that has any.
func (l *Ledger) Buckets() map[string]object.Bucket { return l.catalog.Buckets() }

// Setting returns one setting.
func (l *Ledger) Setting(key string) ([]byte, bool) { return l.catalog.Setting(key) }

// Settings returns the settings whose keys begin with prefix, by their whole keys.
func (l *Ledger) Settings(prefix string) map[string][]byte { return l.catalog.Settings(prefix) }
