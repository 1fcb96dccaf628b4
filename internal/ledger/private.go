package ledger

import "harborline.example/tidewater/internal/object"

// PrivateChanges is the catalogue's. changed also covers the version of any 404 in the bucket.
func (view *View) PrivateChanges(bucket string) (closed, changed object.Version) {
	closed, changed = view.catalog.PrivateChanges(bucket)
	return closed, max(changed, view.Forgotten(object.Name(bucket+"/")))
}
