package ledger

import "harborline.example/tidewater/internal/object"

// PrivateChanges is the catalogue's. changed also covers the version of any 404 in the bucket.
func (l *Ledger) PrivateChanges(bucket string) (closed, changed object.Version) {
	closed, changed = l.catalog.PrivateChanges(bucket)
	return closed, max(changed, l.Forgotten(object.Name(bucket+"/")))
}
