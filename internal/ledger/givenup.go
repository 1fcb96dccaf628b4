package ledger

import "harborline.example/tidewater/internal/object"

// MayHaveGivenUp reports whether a version that this box once had may have left the catalogue without being erased.
func (l *Ledger) MayHaveGivenUp(upload object.UploadID) bool {
	return object.Epoch(l.Position()) > 0 || l.replica.IsDisputed(upload)
}
