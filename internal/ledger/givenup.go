package ledger

import "harborline.example/tidewater/internal/object"

// MayHaveGivenUp reports whether a version that this box once had may have left the catalogue without being erased.
func (e *Evidence) MayHaveGivenUp(upload object.UploadID) bool {
	return object.Epoch(e.view.Position()) > 0 || e.replica.IsDisputed(upload)
}
